"""The partition key of a LET must have one value, whichever other selectors the transaction has, and agree with its condition.

The LET names an absent row in a partition with a static cell. CONTROL=1 omits that cell.
"""
from core_harness import IS_CONTROL, fetch_rows, run_scenario

PREFIX = "BEGIN TRANSACTION LET x = (SELECT * FROM guilds WHERE guild = 1 AND member = 9);"


def compare_results(cluster):
    session = cluster.open_session()
    session.execute("CREATE TABLE guilds (guild int, member int, leader text STATIC, rank int, PRIMARY KEY (guild, member))")
    session.execute("INSERT INTO guilds (guild, member, rank) VALUES (1, 1, 1)")
    if not IS_CONTROL:
        session.execute("UPDATE guilds SET leader = 'alice' WHERE guild = 1")
    computed_key = fetch_rows(session, f"{PREFIX} SELECT x.guild, x.rank + 0; COMMIT TRANSACTION")[0][0]
    is_null, plain_key = fetch_rows(session, f"{PREFIX} SELECT x.guild; IF x.guild IS NULL THEN "
                                             "UPDATE guilds SET rank = 1 WHERE guild = 2 AND member = 1; END IF COMMIT TRANSACTION")[0]
    return {"key": computed_key, "is_null": plain_key is None}, {"key": plain_key, "is_null": is_null}


run_scenario(compare_results, node_count=3, heap_size="512m")
