"""A batch of 700 rows with 1,400 unique values must apply once their former owners have expired. CONTROL=1 writes unused values."""
import time
import uuid

from cassandra import InvalidRequest

from core_harness import IS_CONTROL, run_scenario

ROW_COUNT = 700
TTL_SECONDS = 2


def claim_expired_values(cluster):
    session = cluster.open_session(0)
    session.execute("CREATE TABLE leases (holder int PRIMARY KEY, seat int, ticket int)")
    session.execute("CREATE UNIQUE INDEX ON leases (seat)")
    session.execute("CREATE UNIQUE INDEX ON leases (ticket)")

    def insert_leases(first_holder, first_value):
        inserts = "".join(f"INSERT INTO leases (holder, seat, ticket) VALUES ({first_holder + index}, {first_value + index}, "
                          f"{first_value + index}) USING TTL {TTL_SECONDS}; " for index in range(ROW_COUNT))
        session.execute(f"BEGIN BATCH USING REQUEST_ID {uuid.uuid1()} {inserts} APPLY BATCH")

    insert_leases(0, 0)
    time.sleep(2 * TTL_SECONDS)
    try:
        insert_leases(ROW_COUNT, ROW_COUNT if IS_CONTROL else 0)
    except InvalidRequest as error:
        return "applied", str(error)
    return "applied", "applied"


run_scenario(claim_expired_values, heap_size="512m")
