#!/usr/bin/env python3
"""Usage: unserved-timeline.py HISTORY
Prints the faults of a run of `rondo verify --keep`. For each 2 s, it then prints the requests and attempts that started, the median and p90
of the slowest actions in ms, and the unserved requests by action and reason.
"""
import collections
import json
import pathlib
import re
import runpy
import sys

path = sys.argv.pop()
helpers = runpy.run_path(str(pathlib.Path(__file__).with_name("count-unserved.py")))
with open(path) as file:
    _, header, *requests = map(json.loads, file)
for fault in header["faults"]:
    print(f"{fault['startMicros'] / 1e6:.1f} to {fault['endMicros'] / 1e6:.1f} s: {fault['description']} {fault['nodes']}")

attempt_counts = collections.Counter()
latencies_by_interval = collections.defaultdict(lambda: collections.defaultdict(list))
errors_by_interval = collections.defaultdict(collections.Counter)
for request in (request for request in requests if request["phase"] == "LOAD"):
    attempt_counts.update(attempt["startMicros"] // helpers["INTERVAL_MICROS"] for attempt in request["attempts"])
    attempt = next((attempt for attempt in request["attempts"] if attempt["type"] != "STATUS"), None)
    if not attempt:
        continue
    interval = attempt["startMicros"] // helpers["INTERVAL_MICROS"]
    latencies_by_interval[interval][request["action"]].append((attempt["endMicros"] - attempt["startMicros"]) // 1000)
    if attempt["result"] not in ("NOT_SENT", "READ", "APPLIED", "NOT_APPLIED", "ABORTED") and helpers["must_be_served"](attempt, header):
        match = re.search(r"overloaded \((\w+)\)", attempt["error"]) or re.search(r"(\w+)Exception", attempt["error"])
        errors_by_interval[interval][f"{request['action']}:{match[1] if match else attempt['result']}"] += 1

for interval, latencies_by_action in sorted(latencies_by_interval.items()):
    percentiles = [(sorted(values)[len(values) * 9 // 10], sorted(values)[len(values) // 2], action) for action, values in latencies_by_action.items()]
    print(
        f"{2 * interval} s: {sum(map(len, latencies_by_action.values()))} requests, {attempt_counts[interval]} attempts;",
        *(f"{action}={median}/{p90}" for p90, median, action in sorted(percentiles, reverse=True)[:3]),
        *(f"{reason}={count}" for reason, count in errors_by_interval[interval].most_common(4)),
    )
