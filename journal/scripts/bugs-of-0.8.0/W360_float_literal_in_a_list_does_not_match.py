"""`rate IN (0.1, other)` must hold whenever `rate = 0.1` does. CONTROL=1 makes `other` a float, like `rate`."""
import uuid

from core_harness import IS_CONTROL, fetch_rows, run_scenario


def test_conditions(cluster):
    session = cluster.open_session(0)
    session.execute(f"CREATE TABLE offers (id int PRIMARY KEY, rate float, other {'float' if IS_CONTROL else 'double'}, tag int)")
    session.execute("INSERT INTO offers (id, rate, other) VALUES (1, 0.1, 7)")
    return [True, True], [fetch_rows(session, f"UPDATE offers USING REQUEST_ID {uuid.uuid1()} SET tag = {tag} WHERE id = 1 IF {condition}")[0][0]
                          for tag, condition in enumerate(["rate = 0.1", "rate IN (0.1, other)"])]


run_scenario(test_conditions, heap_size="512m")
