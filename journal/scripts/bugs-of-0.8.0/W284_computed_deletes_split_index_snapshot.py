"""An index query for a value that one row has must return one row, also after 1,200 small rows were deleted by a computed key.

The row moves atomically between the players with the lowest and the highest token. CONTROL=1 deletes by a constant key.
Both variants wait until the asynchronous deletion of entries has had time to finish.
"""
import collections
import threading
import time
import uuid

from cassandra.query import SimpleStatement

from core_harness import IS_CONTROL, fetch_rows, run_scenario

ROUND_COUNT = 4
DELETED_ROW_COUNT = 1200
CLEANUP_SECONDS = 6
QUERY_COUNT = 10


def count_wrong_results(cluster):
    session, writer_session = cluster.open_session(0), cluster.open_session(1)
    session.execute("CREATE TABLE inventory (player int, item int, kind text, PRIMARY KEY (player, item))")
    session.execute("CREATE INDEX ON inventory (kind)")
    for player in range(3):
        session.execute(f"INSERT INTO inventory (player, item, kind) VALUES ({player}, -1, 'shield')")
    first, collector, last = [row[0] for row in fetch_rows(session, "SELECT DISTINCT player FROM inventory")]
    session.execute(f"INSERT INTO inventory (player, item, kind) VALUES ({first}, 0, 'sword')")
    owners = [first, last]
    errors = []

    def trade_sword(stop_event):
        try:
            while not stop_event.wait(0.05):
                writer_session.execute(f"BEGIN BATCH USING REQUEST_ID {uuid.uuid1()} "
                                       f"DELETE FROM inventory WHERE player = {owners[0]} AND item = 0; "
                                       f"INSERT INTO inventory (player, item, kind) VALUES ({owners[1]}, 0, 'sword'); APPLY BATCH")
                owners.reverse()
        except Exception as error:
            errors.append(error)

    query = SimpleStatement("SELECT player FROM inventory WHERE kind = 'sword'", fetch_size=None)
    counts_by_row_count = collections.Counter()
    for _ in range(ROUND_COUNT):
        for start in range(0, DELETED_ROW_COUNT, 100):
            items = ",".join(map(str, range(start, start + 100)))
            session.execute(f"UPDATE inventory USING REQUEST_ID {uuid.uuid1()} SET kind = 'sword' WHERE player = {collector} AND item IN ({items})")
        session.execute(f"BEGIN TRANSACTION USING REQUEST_ID {uuid.uuid1()} "
                        f"LET oldest = (SELECT item FROM inventory WHERE player = {collector} LIMIT 1); "
                        f"DELETE FROM inventory WHERE player = {collector} AND item > {-1 if IS_CONTROL else 'oldest.item'}; COMMIT TRANSACTION")
        time.sleep(CLEANUP_SECONDS)
        stop_event = threading.Event()
        writer = threading.Thread(target=trade_sword, args=(stop_event,))
        writer.start()
        try:
            for _ in range(QUERY_COUNT):
                counts_by_row_count[len(fetch_rows(session, query))] += 1
        finally:
            stop_event.set()
            writer.join()
    if errors:
        raise errors[0]
    print("results by number of rows:", dict(counts_by_row_count))
    return "0 wrong results", f"{sum(counts_by_row_count.values()) - counts_by_row_count[1]} wrong results"


run_scenario(count_wrong_results, heap_size="512m")
