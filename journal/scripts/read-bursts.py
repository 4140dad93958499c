"""Usage: read-bursts.py HOST[,HOST...] STEP...

A step is `load`, which fills keyspace ks, or the name of a burst of concurrent unpaged reads. See ../read-memory.md.
"""

import socket
import struct
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

ERROR, STARTUP, QUERY = 0, 1, 7
CONNECTIONS_PER_HOST = 3
BURSTS = {
    "part": ("SELECT * FROM ks.t WHERE k = 1 AND c >= -{}", 300),
    "count": ("SELECT count(*) FROM ks.t WHERE k = 1 AND c >= -{}", 300),
    "scan": ("SELECT * FROM ks.t", 300),
    "point": ("SELECT * FROM ks.b WHERE k = 1", 6000),
    "in": ("SELECT * FROM ks.t WHERE k IN (2, 3)", 300),
    "mid": ("SELECT * FROM ks.t WHERE k = 1 AND c >= -{} LIMIT 5000", 12000),
}


def encode_frame(stream_id: int, opcode: int, body: bytes) -> bytes:
    return struct.pack(">BBhBi", 4, 0, stream_id, opcode, len(body)) + body


def run_queries(host: str, queries: list[str]) -> Counter[str]:
    """Sends all queries at once on one connection, and counts the responses by error message."""
    with socket.create_connection((host, 9042), timeout=100) as connection, connection.makefile("rb") as stream:

        def read_response() -> str:
            *_, opcode, length = struct.unpack(">BBhBi", stream.read(9))
            body = stream.read(length)
            return body[6:46].decode("latin1") if opcode == ERROR else "answered"

        connection.sendall(encode_frame(0, STARTUP, b"\0\1\0\x0bCQL_VERSION\0\x053.0.0"))
        read_response()
        bodies = (struct.pack(">i", len(query)) + query.encode() + b"\0\1\0" for query in queries)
        connection.sendall(b"".join(encode_frame(index, QUERY, body) for index, body in enumerate(bodies)))
        return Counter(read_response() for _ in queries)


def load_rows(host: str) -> Counter[str]:
    statements = [
        "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}",
        "CREATE TABLE ks.t (k int, c int, v text, PRIMARY KEY (k, c))",
        "CREATE TABLE ks.b (k int PRIMARY KEY, v text)",
        f"INSERT INTO ks.b (k, v) VALUES (1, '{'y' * 3_000_000}')",
    ]
    for key, row_count in ((1, 400_000), (2, 40_000), (3, 40_000)):
        for start in range(0, row_count, 2000):
            statements.append(f"UPDATE ks.t SET v = '{'x' * 60}' WHERE k = {key} AND c IN {tuple(range(start, start + 2000))}")
    return sum((run_queries(host, [statement]) for statement in statements), Counter())


def run_burst(hosts: list[str], template: str, read_count: int) -> Counter[str]:
    queries = [template.format(index) for index in range(read_count // CONNECTIONS_PER_HOST)]
    with ThreadPoolExecutor(len(hosts) * CONNECTIONS_PER_HOST) as executor:
        return sum(executor.map(lambda host: run_queries(host, queries), hosts * CONNECTIONS_PER_HOST), Counter())


if __name__ == "__main__":
    all_hosts = sys.argv[1].split(",")
    for step in sys.argv[2:]:
        start_time = time.monotonic()
        counts = load_rows(all_hosts[0]) if step == "load" else run_burst(all_hosts, *BURSTS[step])
        print(step, f"{time.monotonic() - start_time:.1f} s", dict(counts), flush=True)
