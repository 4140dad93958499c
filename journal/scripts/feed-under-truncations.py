"""Usage: feed-under-truncations.py HOST LOCATION, from the repository's root, on a cluster that archives to LOCATION.

Writes to a table during ALTER and TRUNCATE statements, replays its change feed, and compares the result with the table.
"""
import collections
import json
import random
import subprocess
import sys
import threading
import time

from cassandra.cluster import Cluster

session = Cluster([sys.argv[1]]).connect()
session.execute("CREATE KEYSPACE k WITH replication = {'class': 'NetworkTopologyStrategy'}")
session.execute("CREATE TABLE k.t (p int, c int, v int, m map<text, int>, s text STATIC, PRIMARY KEY (p, c)) WITH cdc = true")
session.execute("CREATE INDEX by_v ON k.t (v)")
column_names = ["v"]
stop_event = threading.Event()


def write_rows() -> None:
    while not stop_event.is_set():
        p, c = random.randrange(30), random.randrange(5)
        row = f"WHERE p = {p} AND c = {c}"
        statements = {
            f"UPDATE k.t SET v = {random.randrange(99)}, m = m + {{'a{c}': {p}}} {row}": 40,
            f"DELETE FROM k.t {row}": 10,
            f"DELETE FROM k.t WHERE p = {p} AND c > {c}": 3,
            f"DELETE v FROM k.t {row}": 7,
            f"UPDATE k.t SET {column_names[-1]} = {c} {row}": 20,
            f"BEGIN BATCH UPDATE k.t SET v = 1 {row}; DELETE FROM k.t WHERE p = {p + 1} AND c = {c}; "
            f"UPDATE k.t SET s = 'é\"{c}' WHERE p = {p}; APPLY BATCH": 20,
        }
        session.execute(random.choices(list(statements), list(statements.values()))[0])


def remove_nulls(row: dict | None) -> dict | None:
    return row and {name: value for name, value in row.items() if value is not None}


threads = [threading.Thread(target=write_rows) for _ in range(12)]
for thread in threads:
    thread.start()
for index in range(12):
    time.sleep(0.4)
    session.execute(f"ALTER TABLE k.t ADD x{index} int")
    column_names.append(f"x{index}")
    time.sleep(0.4)
    session.execute("TRUNCATE k.t")
time.sleep(0.1)
stop_event.set()
for thread in threads:
    thread.join()
time.sleep(7)

replayed_rows: dict[tuple, dict | None] = {}
event_counts: collections.Counter = collections.Counter()
for line in subprocess.check_output(["bin/rondo", "changes", "--location", sys.argv[2], "--table", "k.t"], text=True).splitlines():
    event = json.loads(line)
    operation = "obsolete" if event.get("obsolete") else event["operation"]
    event_counts[operation] += 1
    if operation == "truncate":
        replayed_rows.clear()
    elif operation == "delete_range":
        for c in range(event["start"]["c"] + (not event["start_inclusive"]), 5):
            replayed_rows.pop((event["key"]["p"], c), None)
    elif operation in ("upsert", "delete"):
        key = (event["key"]["p"], event["key"].get("c"))
        assert replayed_rows.pop(key, None) == remove_nulls(event["before"]), line
        if event["after"] is not None:
            replayed_rows[key] = remove_nulls(event["after"])

stored_rows = {}
for (text,) in session.execute("SELECT JSON * FROM k.t"):
    row = json.loads(text)
    p, c, static_value = row.pop("p"), row.pop("c"), row.pop("s")
    if static_value is not None:
        stored_rows[p, None] = {"s": static_value}
    if c is not None:
        stored_rows[p, c] = remove_nulls(row)
assert stored_rows == replayed_rows
print(len(stored_rows), "rows are equal after", dict(event_counts))
