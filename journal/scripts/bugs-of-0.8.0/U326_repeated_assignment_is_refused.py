"""Two arithmetic assignments of one int column must apply, also if an operand is a bigint. CONTROL=1 makes that operand an int."""
import uuid

from cassandra.protocol import SyntaxException

from core_harness import IS_CONTROL, fetch_rows, run_scenario


def assign_twice(cluster):
    session = cluster.open_session(0)
    session.execute(f"CREATE TABLE wallets (player int PRIMARY KEY, coins int, debt {'int' if IS_CONTROL else 'bigint'})")
    session.execute("INSERT INTO wallets (player, coins, debt) VALUES (1, 100, 30)")
    try:
        session.execute(f"UPDATE wallets USING REQUEST_ID {uuid.uuid1()} SET coins -= debt, coins += 5 WHERE player = 1")
    except SyntaxException as error:
        return [(75,)], str(error)
    return [(75,)], fetch_rows(session, "SELECT coins FROM wallets")


run_scenario(assign_twice, heap_size="512m")
