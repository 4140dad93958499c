"""An index query over 21 rows must be one snapshot, also with PER PARTITION LIMIT and LIMIT.

One sword moves atomically between the players with the lowest and the highest token. A third player has 20 swords, so every
snapshot has exactly two owners. CONTROL=1 omits LIMIT 10, which no result reaches.
"""
import collections
import threading
import time
import uuid

from cassandra.query import SimpleStatement

from core_harness import IS_CONTROL, fetch_rows, run_scenario

DURATION_SECONDS = 12


def count_wrong_results(cluster):
    session, writer_session = cluster.open_session(0), cluster.open_session(1)
    session.execute("CREATE TABLE inventory (player int, item int, kind text, PRIMARY KEY (player, item))")
    session.execute("CREATE INDEX ON inventory (kind)")
    for player in range(3):
        session.execute(f"INSERT INTO inventory (player, item, kind) VALUES ({player}, -1, 'shield')")
    first, collector, last = [row[0] for row in fetch_rows(session, "SELECT DISTINCT player FROM inventory")]
    for player, item in [(first, 100)] + [(collector, item) for item in range(20)]:
        session.execute(f"INSERT INTO inventory (player, item, kind) VALUES ({player}, {item}, 'sword')")
    end_time = time.monotonic() + DURATION_SECONDS
    errors = []

    def trade_sword():
        seller, buyer = first, last
        try:
            while time.monotonic() < end_time:
                writer_session.execute(f"BEGIN BATCH USING REQUEST_ID {uuid.uuid1()} "
                                       f"DELETE FROM inventory WHERE player = {seller} AND item = 100; "
                                       f"INSERT INTO inventory (player, item, kind) VALUES ({buyer}, 100, 'sword'); APPLY BATCH")
                seller, buyer = buyer, seller
                time.sleep(0.02)
        except Exception as error:
            errors.append(error)

    writer = threading.Thread(target=trade_sword)
    writer.start()
    query = SimpleStatement("SELECT player FROM inventory WHERE kind = 'sword' PER PARTITION LIMIT 1" + ("" if IS_CONTROL else " LIMIT 10"),
                            fetch_size=None)
    counts_by_owner_count = collections.Counter()
    while time.monotonic() < end_time:
        counts_by_owner_count[len(fetch_rows(session, query))] += 1
    writer.join()
    if errors:
        raise errors[0]
    print("results by number of owners:", dict(counts_by_owner_count))
    return "0 wrong results", f"{sum(counts_by_owner_count.values()) - counts_by_owner_count[2]} wrong results"


run_scenario(count_wrong_results, heap_size="512m")
