"""Clients read two partitions of 13 MB and 0.1 MB, while others read single rows of those partitions, and one writes to them.

Promise: a result of less than 16 MiB over named partitions is returned as one snapshot, and requests on healthy ranges are answered.
CONTROL=1 leaves out the readers of single rows.
"""
import collections, multiprocessing, os, struct, sys, time
from rows_harness import IS_CONTROL, Connection, CqlError, decode_integer, encode_bytes, run_scenario

ROW_COUNT, VALUE_BYTES, PIPELINE_DEPTH = 260, 50_000, 16


def repeat_statements(host, statements, pause_seconds):
    connection = Connection(host)
    connection.execute_query("SELECT key FROM system.local")
    bodies = [encode_bytes(text.encode()) + struct.pack(">HB", 1, 0) for text in statements]
    frames = b"".join(struct.pack(">BBhBi", 4, 0, stream, 7, len(body)) + body for stream, body in enumerate(bodies))
    connection.socket.sendall(frames)
    while True:
        _, _, stream, _, length = struct.unpack(">BBhBi", connection.read_bytes(9))
        connection.read_bytes(length)
        time.sleep(pause_seconds)
        connection.socket.sendall(struct.pack(">BBhBi", 4, 0, stream, 7, len(bodies[stream])) + bodies[stream])


def count_outcomes(connection, label, text, get_count, expected_count):
    outcomes, start_time = collections.Counter(), time.time()
    while time.time() < start_time + 8:
        try:
            count = get_count(connection.execute_query(text))
            outcomes["correct" if count == expected_count else f"WRONG: {count}"] += 1
        except CqlError as error:
            outcomes[str(error)[:110]] += 1
    print(label, dict(outcomes))
    return sum(outcomes.values()) - outcomes["correct"]


def run_test(cluster):
    connection = cluster.start_nodes(4, {"storage_memory_bytes": "256MiB"}, heap_size="1g")
    connection.execute_with_retries("CREATE TABLE IF NOT EXISTS ks.t (k int, c int, v blob, PRIMARY KEY (k, c))")
    for key in (1, 2):
        for row in range(ROW_COUNT):
            connection.execute_with_retries(f"INSERT INTO ks.t (k, c, v) VALUES ({key}, {row}, ?)", [os.urandom(VALUE_BYTES if key == 1 else 400)])
    host = cluster.get_host(1)
    reads = [f"SELECT c FROM ks.t WHERE k = {1 + row % 2} AND c = {row}" for row in range(PIPELINE_DEPTH)]
    writes = [f"UPDATE ks.t SET v = 0x01 WHERE k = 1 AND c = {row}" for row in range(8)]
    failure_count, processes = 0, []
    try:
        for phase, statements in (("readers", [] if IS_CONTROL else reads), ("readers and writers", writes)):
            if statements:
                processes.append(multiprocessing.Process(target=repeat_statements, args=(host, statements, 0), daemon=True))
                processes[-1].start()
            get_first = lambda rows: decode_integer(rows[0][0])
            failure_count += count_outcomes(connection, f"{phase}, count of two partitions:", "SELECT count(*) FROM ks.t WHERE k IN (1, 2)", get_first, 2 * ROW_COUNT)
            failure_count += count_outcomes(connection, f"{phase}, rows of one partition:", "SELECT c FROM ks.t WHERE k = 1", len, ROW_COUNT)
    finally:
        for process in processes:
            process.kill()
    return failure_count > 0, f"expected no failed or wrong query, saw {failure_count}"


run_scenario(run_test)
