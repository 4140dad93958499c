"""An acknowledged UPDATE must have passed the unique index, and must be in the change feed.

No fault, default settings of the Java driver. VARIANT is unique (default) or feed. CONTROL=1 sends the concurrent UPDATEs through another session.
"""
import collections, json, os, subprocess, time
from clients_harness import run_agent, run_scenario


def check_unique_index(cluster):
    cluster.start_nodes("CREATE TABLE ks.players (player int PRIMARY KEY, name text)", "CREATE UNIQUE INDEX ON ks.players (name)")
    return run_agent(cluster, cluster.get_java_command("OvertakenWrite.java") + ["unique", cluster.hosts[0]], {})


def check_feed(cluster):
    cluster.start_nodes()
    rondo, location = cluster.checkout + "/bin/rondo", "file://" + cluster.directory + "/archive"
    os.mkdir(cluster.directory + "/archive")
    subprocess.run([rondo, "admin", "archive", "start", "--host", cluster.hosts[0], "--location", location], check=True, timeout=120)
    session = cluster.create_session()
    session.execute("CREATE TABLE ks.players (player int PRIMARY KEY, name text) WITH cdc = true", timeout=60)
    print(run_agent(cluster, cluster.get_java_command("OvertakenWrite.java") + ["feed", cluster.hosts[0]], {})[1])
    session.execute("UPDATE ks.players SET name = 'end' WHERE player = 0")
    for _ in range(10):
        time.sleep(5)
        output = subprocess.check_output([rondo, "changes", "--location", location, "--table", "ks.players"], text=True, timeout=120)
        counts = collections.Counter(event["after"]["name"] for event in map(json.loads, output.splitlines()) if event["operation"] == "upsert")
        if counts["end"]:
            missing_count = sum(2 - counts[f"name{player}"] for player in range(1, 151))
            return missing_count > 0, f"The feed lacks {missing_count} of 150 acknowledged repeated UPDATEs"
    raise RuntimeError("The feed did not reach the last write")


run_scenario(check_feed if os.environ.get("VARIANT") == "feed" else check_unique_index)
