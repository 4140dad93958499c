#!/usr/bin/env python3
"""Usage: count-unserved.py HISTORY...
Counts the unserved requests of `rondo verify --keep` by reason, and prints the p90 of requests over several partitions for each 2 s.
Unlike AvailabilityChecker, it skips all requests during which two zones were impaired.
"""
import collections
import json
import re
import sys

RECOVERY_MICROS = 3_000_000
INTERVAL_MICROS = 2_000_000


def must_be_served(attempt, header):
    impaired_nodes = {
        node
        for fault in header["faults"]
        if fault["effect"] != "NONE"
        and fault["startMicros"] <= attempt["endMicros"]
        and attempt["startMicros"] - RECOVERY_MICROS <= fault["endMicros"]
        for node in fault["nodes"]
    }
    is_routed_by_driver = str(attempt["node"]) not in header["zones"] and attempt["type"] == "DRIVER"
    if attempt["node"] in impaired_nodes or (is_routed_by_driver and impaired_nodes):
        return False
    return len({header["zones"][str(node)] for node in impaired_nodes}) <= 1


for path in sys.argv[1:]:
    with open(path) as file:
        _, header, *requests = map(json.loads, file)
    seconds_by_reason = collections.defaultdict(list)
    latencies_by_interval = collections.defaultdict(list)
    for request in requests:
        attempt = next((attempt for attempt in request["attempts"] if attempt["type"] != "STATUS"), None)
        if request["phase"] != "LOAD" or not attempt or attempt["result"] == "NOT_SENT" or not must_be_served(attempt, header):
            continue
        if len(request["partitions"]) > 1:
            latencies_by_interval[attempt["startMicros"] // INTERVAL_MICROS].append(attempt["endMicros"] - attempt["startMicros"])
        if attempt["result"] not in ("READ", "APPLIED", "NOT_APPLIED", "ABORTED"):
            match = re.search(r"overloaded \((\w+)\)", attempt["error"]) or re.search(r"(\w+)Exception", attempt["error"])
            scope = "several partitions" if len(request["partitions"]) > 1 else "one partition"
            seconds_by_reason[f"{match[1] if match else attempt['result']}, {scope}"].append(attempt["startMicros"] / 1e6)
    print(path)
    print("  p90, ms:", *(sorted(values)[len(values) * 9 // 10] // 1000 for _, values in sorted(latencies_by_interval.items())))
    for reason, seconds in sorted(seconds_by_reason.items()):
        print(f"  {len(seconds)} {reason}, sent at {min(seconds):.1f} to {max(seconds):.1f} s")
