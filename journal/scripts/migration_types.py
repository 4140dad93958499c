"""Migrates a keyspace with every kind of column from Cassandra, and compares both stores through the Python driver.

Usage: migration_types.py load CASSANDRA KEYSPACE, then `rondo migrate start`, then migration_types.py compare CASSANDRA KEYSPACE RONDO
"""
import random
import sys

from cassandra import ConsistencyLevel
from cassandra.cluster import Cluster
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import tuple_factory

LITERALS_BY_TYPE = {
    "ascii": ["'a'", "'Z z'", "''"],
    "bigint": ["-9223372036854775808", "0", "9223372036854775807"],
    "blob": ["0x00", "0x00ff00", "0xff", "0x"],
    "boolean": ["true", "false"],
    "date": ["'1970-01-01'", "0", "4294967295"],
    "decimal": ["1.50", "-0.001", "1E+40"],
    "double": ["-0.0", "0.0", "NaN", "Infinity", "1e-300"],
    "duration": ["1mo2d3ns", "-5h"],
    "float": ["-0.0", "NaN", "-Infinity", "1.5"],
    "inet": ["'10.0.0.1'", "'::1'", "'255.0.0.0'"],
    "int": ["-2147483648", "0", "7"],
    "smallint": ["-32768", "5"],
    "text": ["'é😀'", "'a'", "'a''b'", "''"],
    "time": ["'00:00:00'", "'23:59:59.999999999'"],
    "timestamp": ["0", "-1", "1700000000123"],
    "timeuuid": ["50554d6e-29bb-11e5-b345-feff819cdc9f", "50554d6e-29bb-11e5-7345-feff819cdc9f", "00000000-0000-1000-8080-808080808080"],
    "tinyint": ["-128", "127"],
    "uuid": ["50554d6e-29bb-11e5-b345-feff819cdc9f", "ffffffff-ffff-4fff-bfff-ffffffffffff", "00000000-0000-0000-0000-000000000000"],
    "varint": ["0", "-129", "123456789012345678901234567890"],
    "tuple<int, text>": ["(1, 'a')", "(null, 'a')", "(2)", "(3, null)"],
    "frozen<stats>": ["{power: 1}", "{name: 'x'}", "{power: 2, name: 'y', tags: {'b', 'a'}}"],
    "frozen<list<int>>": ["[]", "[2, 1]", "[-1]"],
    "frozen<set<text>>": ["{}", "{'b', 'a'}"],
    "frozen<map<int, frozen<list<text>>>>": ["{0: []}", "{2: ['a'], -1: []}"],
}
MULTI_CELL_LITERALS_BY_TYPE = {
    "list<text>": ["['b', 'a', 'b', '']"],
    "set<timeuuid>": ["{%s}" % ", ".join(LITERALS_BY_TYPE["timeuuid"])],
    "set<frozen<stats>>": ["{{power: 1}, {name: 'x'}}"],
    "map<decimal, duration>": ["{1.50: 3d, -2: 1h}"],
    "stats": ["{name: 'x'}", "{power: 2, tags: {'a'}}"],
}


def load_types(session):
    session.execute("CREATE TYPE stats (power int, name text, tags frozen<set<text>>)")
    columns = list({**LITERALS_BY_TYPE, **MULTI_CELL_LITERALS_BY_TYPE}.items())
    definitions = ", ".join(f"v{index} {name}, s{index} {name} STATIC" for index, (name, _) in enumerate(columns))
    session.execute(f'CREATE TABLE cells (p int, c int, {definitions}, "Quoted ""Name" int, PRIMARY KEY (p, c))')
    for partition in range(60):
        for _ in range(10):
            index = random.randrange(len(columns))
            value, ttl = random.choice(columns[index][1]), random.choice([0, 0, 50000])
            session.execute(f"UPDATE cells USING TTL {ttl} SET s{index} = {value} WHERE p = {partition}")
        for row in range(partition % 3):
            assignments = ", ".join(f"v{index} = {random.choice(values + ['null'])}" for index, (_, values) in enumerate(columns))
            session.execute(f"UPDATE cells USING TTL {row * 90000} SET {assignments} WHERE p = {partition} AND c = {row}")
    session.execute("ALTER TYPE stats ADD added int")
    keys = [(name, values) for name, values in LITERALS_BY_TYPE.items() if name != "duration"]
    for index, (name, values) in enumerate(keys):
        session.execute(f"CREATE TABLE key{index} (p {name}, a {name}, d {name}, v int, PRIMARY KEY (p, a, d)) WITH CLUSTERING ORDER BY (a ASC, d DESC)")
        for partition in [value for value in values if value not in ("''", "0x")]:
            for first in values:
                for second in values:
                    session.execute(f"INSERT INTO key{index} (p, a, d, v) VALUES ({partition}, {first}, {second}, 1)")


def load_special_tables(session):
    for statement in """
            CREATE TABLE counters (p text, q int, c int, s counter STATIC, n counter, m counter, PRIMARY KEY ((p, q), c));
            UPDATE counters SET n = n - 9223372036854775807, s = s + 2 WHERE p = '' AND q = 1 AND c = 1;
            UPDATE counters SET m = m + 0 WHERE p = 'a' AND q = 1 AND c IN (1, 2, 3);
            UPDATE counters SET s = s + 5 WHERE p = 'b' AND q = 1;
            DELETE FROM counters WHERE p = 'a' AND q = 1 AND c = 2;
            CREATE TABLE expiring (p int PRIMARY KEY, v int, l list<int>, m map<int, int>, u stats) WITH default_time_to_live = 80000;
            INSERT INTO expiring (p, v) VALUES (1, 1) USING TTL 0;
            INSERT INTO expiring (p, v) VALUES (2, 1);
            INSERT INTO expiring (p) VALUES (3) USING TTL 0;
            INSERT INTO expiring (p, v, l, m, u) VALUES (4, 1, [1], {5: 5}, {name: 'kept'});
            CREATE TABLE "Members" (p int, c int, PRIMARY KEY (p, c));
            INSERT INTO "Members" (p, c) VALUES (1, 1);
            CREATE TABLE large (p int, c int, v blob, PRIMARY KEY (p, c));
            CREATE INDEX ON cells (v10);
            CREATE INDEX ON cells (v12) USING 'sai'""".split(";"):
        session.execute(statement)
    insert = session.prepare("INSERT INTO large (p, c, v) VALUES (?, ?, ?)")
    execute_concurrent_with_args(session, insert, [(1, row, random.randbytes(200)) for row in range(150_000)])
    execute_concurrent_with_args(session, insert, [(2, row, random.randbytes(1 << 20)) for row in range(40)], concurrency=2)
    session.execute("DELETE FROM large WHERE p = 1 AND c > 1000 AND c < 2000")
    session.execute("UPDATE expiring USING TTL 240 SET l = l + [2], m[1] = 1, u.power = 1 WHERE p = 4")


def compare_tables(cassandra, rondo, keyspace):
    for (table,) in cassandra.execute("SELECT table_name FROM system_schema.tables WHERE keyspace_name = %s", [keyspace]):
        columns = cassandra.execute("SELECT column_name, kind, type FROM system_schema.columns WHERE keyspace_name = %s AND table_name = %s", [keyspace, table])
        cells = [name for name, kind, type_name in columns if kind in ("regular", "static") and type_name in LITERALS_BY_TYPE and " " not in name]
        selections = ["*"] + ([", ".join(f"ttl({name}) / 10000" for name in cells)] if cells else [])
        for selection in selections:
            expected, actual = ([repr(row) for row in session.execute(f'SELECT {selection} FROM "{table}"')] for session in (cassandra, rondo))
            difference = next(((left[:300], right[:300]) for left, right in zip(expected, actual) if left != right), None)
            print(table, len(expected), "equal" if expected == actual else f"DIFFERENT: {len(actual)} rows, {difference}")


def connect(host):
    session = Cluster([host], protocol_version=4, schema_metadata_enabled=False).connect()
    session.default_consistency_level = ConsistencyLevel.QUORUM
    session.default_timeout = 60
    session.default_fetch_size = 500
    session.row_factory = tuple_factory
    return session


def main(action, cassandra_host, keyspace, rondo_host=None):
    cassandra = connect(cassandra_host)
    if action == "load":
        cassandra.execute(f"CREATE KEYSPACE {keyspace} WITH replication = {{'class': 'NetworkTopologyStrategy', 'dc1': 3}}")
        cassandra.set_keyspace(keyspace)
        load_types(cassandra)
        load_special_tables(cassandra)
    else:
        rondo = connect(rondo_host)
        for session in (cassandra, rondo):
            session.set_keyspace(keyspace)
        compare_tables(cassandra, rondo, keyspace)


main(*sys.argv[1:])
