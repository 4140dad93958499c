#!/usr/bin/env python3
"""Prints latencies by the popularity of the token. Reads the last 6 s of a `bench --request-log` file from standard input."""
import csv
import sys
from collections import Counter
from itertools import pairwise

requests = list(csv.DictReader(sys.stdin))
start_micros = max(int(request["due_epoch_micros"]) for request in requests) - 6_000_000
requests = [request for request in requests if int(request["due_epoch_micros"]) > start_micros]
ranks = {token: rank for rank, (token, _) in enumerate(Counter(request["token"] for request in requests).most_common())}
for start, end in pairwise((0, 1, 2, 5, 20, 100, 1000, len(ranks))):
    selected = [request for request in requests if start <= ranks[request["token"]] < end]
    for operation in ("cas", "read"):
        micros = sorted(int(request["latency_micros"]) for request in selected if request["operation"] == operation)
        print(f"ranks {start + 1}-{end} {operation}: count={len(micros)} p50={micros[len(micros) // 2]} p99={micros[len(micros) * 99 // 100]}")
