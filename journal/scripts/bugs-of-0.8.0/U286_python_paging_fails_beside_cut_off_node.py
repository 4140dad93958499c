"""Paged reads of the Python driver, with default settings, must succeed while one of three nodes is cut off from its peers.

CONTROL=1 leaves the partition out. PLUGIN=1 enables the plug-in.
"""
import collections, os, time
from clients_harness import IS_CONTROL, run_scenario

PLAYER_COUNT, ITEM_COUNT = 6, 5200


def check_paged_reads(cluster):
    cluster.start_nodes("CREATE TABLE ks.inventory (player int, item int, kind int, PRIMARY KEY (player, item))")
    session = cluster.create_session()
    if os.environ.get("PLUGIN") == "1":
        cluster.import_python_plugin().enable_exactly_once(session)
    insert = session.prepare("UPDATE ks.inventory SET kind = 1 WHERE player = ? AND item IN ?")
    for player in range(PLAYER_COUNT):
        for first_item in range(0, ITEM_COUNT, 1300):
            session.execute(insert, [player, list(range(first_item, first_item + 1300))], timeout=60)
    select = "SELECT item FROM ks.inventory"
    queries = {"one page": (session.prepare(select + " WHERE player = ? LIMIT 5000"), 5000),
               "two pages": (session.prepare(select + " WHERE player = ?"), ITEM_COUNT)}
    if not IS_CONTROL:
        cluster.run_command("partition", "--node", 1)
    time.sleep(8)
    outcomes = collections.Counter()

    def read_rows(name, statement, parameters, expected_count):
        try:
            row_count = len(list(session.execute(statement, parameters)))
        except Exception as error:
            outcomes[name, type(error).__name__] += 1
            return
        if row_count != expected_count:
            raise RuntimeError(f"{name}: expected {expected_count} rows, got {row_count}")
        outcomes[name, "success"] += 1

    for _ in range(10):
        for name, (statement, expected_count) in queries.items():
            for player in range(PLAYER_COUNT):
                read_rows(name, statement, [player], expected_count)
        read_rows("scan of seven pages", select, None, PLAYER_COUNT * ITEM_COUNT)
    return any(outcome != "success" for _, outcome in outcomes), str(sorted(outcomes.items()))


run_scenario(check_paged_reads)
