"""A small batch whose unique values belong to rows with long keys must get Invalid, and must not stop a node.

Each owner has a partition key and a clustering value of 60,000 bytes. CONTROL=1 stores those bytes in regular columns.
"""
import os
import time

from core_harness import IS_CONTROL, run_scenario

ROW_COUNT = int(os.environ.get("ROW_COUNT", 1000))
LONG_TEXT = "x" * 60_000
PRIMARY_KEY = "id" if IS_CONTROL else "(id, a), b"


def execute_with_retries(session, statement, values):
    for remaining_count in reversed(range(40)):
        try:
            return session.execute(statement, values)
        except Exception:
            if remaining_count == 0:
                raise
            time.sleep(0.5)


def check_nodes(cluster):
    session = cluster.open_session(0)
    session.execute(f"CREATE TABLE documents (id int, a text, b text, serial int, PRIMARY KEY ({PRIMARY_KEY}))")
    session.execute("CREATE UNIQUE INDEX ON documents (serial)")
    insert = session.prepare("INSERT INTO documents (id, a, b, serial) VALUES (?, ?, ?, ?)")
    for row_index in range(ROW_COUNT):
        execute_with_retries(session, insert, (row_index, LONG_TEXT, LONG_TEXT, row_index))
    if cluster.get_exited_nodes():
        raise RuntimeError(f"nodes {cluster.get_exited_nodes()} exited before the batch")
    statements = "".join(f"INSERT INTO documents (id, a, b, serial) VALUES ({-1 - index if IS_CONTROL else -1}, 'a', '{index}', {index});"
                         for index in range(ROW_COUNT))
    try:
        session.execute(f"BEGIN BATCH {statements} APPLY BATCH")
        print("batch: applied")
    except Exception as error:
        print("batch:", repr(error)[:200])
    time.sleep(20)
    exited_nodes = cluster.get_exited_nodes()
    if exited_nodes:
        print("log:", cluster.search_log(exited_nodes[0], "OutOfMemory")[:1])
        cluster.run_command("restart", "--all", "--no-wait", check=False)
        time.sleep(40)
        print("exited nodes 40 s after a restart of all:", cluster.get_exited_nodes())
    return "exited nodes []", f"exited nodes {exited_nodes}"


run_scenario(check_nodes)
