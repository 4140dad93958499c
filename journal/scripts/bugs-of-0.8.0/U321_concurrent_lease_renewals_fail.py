"""Concurrent renewals of one lease must succeed. No fault, default Java driver. CONTROL=1 gives each thread its own row."""
from clients_harness import run_agent, run_scenario


def check_writes(cluster):
    cluster.start_nodes("CREATE TABLE ks.t (k int PRIMARY KEY, v int, w int, l list<int>)")
    command = cluster.get_java_command("EqualWritesFail.java") + [cluster.hosts[0], cluster.datacenter, "24", "UPDATE ks.t USING TTL 60 SET v = 1 WHERE k = ? IF w = null", "2"]
    return run_agent(cluster, command, {})


run_scenario(check_writes)
