"""After an INSERT of static columns with an expression, deleting those columns must leave no row.

CONTROL=1 inserts the same value as a constant.
"""
from core_harness import IS_CONTROL, fetch_rows, run_scenario


def read_after_release(cluster):
    session = cluster.open_session()
    session.execute("CREATE TABLE guilds (guild int, member int, leader text STATIC, rank int, PRIMARY KEY (guild, member))")
    value = "'alice'" if IS_CONTROL else "coalesce(leader, 'alice')"
    session.execute(f"INSERT INTO guilds (guild, leader) VALUES (1, {value})")
    session.execute("DELETE leader FROM guilds WHERE guild = 1")
    actual = {
        "rows": fetch_rows(session, "SELECT * FROM guilds WHERE guild = 1"),
        "count": fetch_rows(session, "SELECT count(*) FROM guilds")[0][0],
        "if_exists": fetch_rows(session, "UPDATE guilds SET leader = null WHERE guild = 1 IF EXISTS")[0][0],
        "if_not_exists": fetch_rows(session, "INSERT INTO guilds (guild, leader) VALUES (1, 'bob') IF NOT EXISTS")[0][0],
    }
    return {"rows": [], "count": 0, "if_exists": False, "if_not_exists": True}, actual


run_scenario(read_after_release, heap_size="512m")
