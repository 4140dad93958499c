"""An acknowledged DELETE of sequence < 256 must delete its rows, although the same Java session concurrently deletes sequence < 31.

No fault, default driver settings. CONTROL=1 uses the bound 32 in place of 31.
"""
from clients_harness import run_agent, run_scenario


def check_rows(cluster):
    cluster.start_nodes("CREATE TABLE ks.mail (player int, sequence int, item text, PRIMARY KEY (player, sequence))")
    return run_agent(cluster, cluster.get_java_command("DeleteKeepsRows.java") + [cluster.hosts[0]], {})


run_scenario(check_rows)
