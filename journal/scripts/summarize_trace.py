#!/usr/bin/env python3
"""Usage: summarize_trace.py TRACE_LOG...

Prints the time in slow iterations and commits by cause and length, from the nodes of journal/patches/loop-tuning.patch.
"""
import sys
from collections import Counter

events = [(kind, *map(int, numbers)) for file in sys.argv[1:] for kind, *numbers in map(str.split, open(file))]
seconds = (max(event[1] for event in events) - min(event[1] for event in events)) / 1e6
loop_count = len({event[0] for event in events} - {"commit"})
shares: Counter[tuple[str, int]] = Counter()
for kind, _, micros, cpu_micros, wait_micros, _ in events:
    parts = {"running": cpu_micros, "runnable": wait_micros, "blocked or stolen": micros - cpu_micros - wait_micros}
    cause = "commit" if kind == "commit" else max(parts, key=parts.__getitem__)
    shares[cause, min(4, (micros // 1000).bit_length() - 1)] += micros // (1 if kind == "commit" else loop_count)
for cause in sorted({cause for cause, _ in shares}):
    print(cause, *(f">={1 << bucket}ms:{shares[cause, bucket] / seconds / 1e4 / len(sys.argv[1:]):.2f}%" for bucket in range(5)))
