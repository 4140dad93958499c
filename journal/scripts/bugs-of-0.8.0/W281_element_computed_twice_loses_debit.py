"""A statement that debits and credits one map element must be refused, or keep the total.

CONTROL=1 transfers between two different elements.
"""
import uuid

from cassandra import InvalidRequest

from core_harness import IS_CONTROL, fetch_rows, run_scenario

TARGET = "'bank'" if IS_CONTROL else "'purse'"
ASSIGNMENTS = [
    f"m['purse'] = m['purse'] - 10, m[{TARGET}] = m[{TARGET}] + 10",
    f"m = m + {{'purse': m['purse'] - 10}}, m[{TARGET}] = m[{TARGET}] + 10",
    f"m['purse'] = m['purse'] - 10, m = m + {{{TARGET}: m[{TARGET}] + 10}}",
    f"m = m + {{'purse': m['purse'] - 10}} + {{{TARGET}: m[{TARGET}] + 10}}",
    f"m = m + {{'purse': m['purse'] - 10, {TARGET}: m[{TARGET}] + 10}}",
]


def compute_totals(cluster):
    session = cluster.open_session()
    session.execute("CREATE TABLE wallets (player int PRIMARY KEY, m map<text, int>)")
    totals = []
    for player, assignment in enumerate(ASSIGNMENTS):
        session.execute(f"INSERT INTO wallets (player, m) VALUES ({player}, {{'purse': 100, 'bank': 0}})")
        try:
            session.execute(f"UPDATE wallets USING REQUEST_ID {uuid.uuid1()} SET {assignment} WHERE player = {player}")
        except InvalidRequest as error:
            print(assignment, "was refused:", error)
        totals.append(sum(fetch_rows(session, f"SELECT m FROM wallets WHERE player = {player}")[0][0].values()))
    return [100] * len(ASSIGNMENTS), totals


run_scenario(compute_totals, node_count=3, heap_size="512m")
