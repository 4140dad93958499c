"""The next page of a read must be empty after a TRUNCATE, as in Cassandra. CONTROL=1 deletes the partition instead."""
from cassandra import InvalidRequest
from cassandra.query import SimpleStatement
from clients_harness import IS_CONTROL, run_scenario


def check_next_page(cluster):
    cluster.start_nodes("CREATE TABLE ks.scores (board int, player int, score int, PRIMARY KEY (board, player))",
                        "UPDATE ks.scores SET score = 1 WHERE board = 1 AND player IN (1, 2, 3, 4)")
    session = cluster.create_session()
    first_page = session.execute(SimpleStatement("SELECT * FROM ks.scores WHERE board = 1", fetch_size=2))
    session.execute("DELETE FROM ks.scores WHERE board = 1" if IS_CONTROL else "TRUNCATE ks.scores")
    try:
        return False, f"The read returned {len(list(first_page))} rows"
    except InvalidRequest as error:
        return True, str(error)


run_scenario(check_next_page)
