"""An acknowledged INSERT must leave a row, although the same Java session sends concurrent UPDATEs of its columns.

No fault, default driver settings. CONTROL=1 sends the UPDATEs through another session.
"""
from clients_harness import run_agent, run_scenario


def check_rows(cluster):
    cluster.start_nodes("CREATE TABLE ks.members (player int PRIMARY KEY, status text)")
    return run_agent(cluster, cluster.get_java_command("InsertLosesRow.java") + [cluster.hosts[0], "25"], {})


run_scenario(check_rows)
