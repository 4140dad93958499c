"""An acknowledged write must be stored, although the previous write of its Java session had a timestamp in the future.

No fault and no concurrency. LEAD_MILLIS (default 1000) is the lead of that timestamp. CONTROL=1 sets no timestamp.
"""
import os
from clients_harness import run_agent, run_scenario


def check_writes(cluster):
    cluster.start_nodes("CREATE TABLE ks.items (item int PRIMARY KEY, owner text)")
    command = cluster.get_java_command("TimestampHidesWrite.java") + [cluster.hosts[0], os.environ.get("LEAD_MILLIS", "1000")]
    return run_agent(cluster, command, {})


run_scenario(check_writes)
