#!/usr/bin/env python3
"""Groups the seconds of a run of bin/benchmark by the nodes' background work, and prints each group's CAS latency.

Usage: bin/benchmark --jvm-option=-Xlog:gc:file=gc.log --profiler classify-seconds.py ...
"""
import json
import os
import re
import statistics
import time
from collections import Counter, defaultdict
from pathlib import Path

PIDS = os.environ["PIDS"].split()
PREFIX = os.environ["PREFIX"]
THREAD_KINDS = {"compaction": "rocksdb:low", "flush": "row-writer", "gc": "GC Thread", "jit": "C2 Compiler"}
MIN_MILLIS = {"compaction": 50, "flush": 50, "gc": 2, "jit": 50}


def read_thread_millis() -> Counter[str]:
    millis: Counter[str] = Counter()
    for task in (task for pid in PIDS for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name, nanos = (task / "comm").read_text(), int((task / "schedstat").read_text().split()[0])
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        millis.update({kind: nanos / 1e6 for kind, prefix in THREAD_KINDS.items() if name.startswith(prefix)})
    return millis


def wait_for_second(count: int) -> bool:
    """Returns False if the run ends before the generator has measured `count` seconds."""
    deadline = time.monotonic() + 2.5
    while len(re.findall("^measure", Path(PREFIX + ".log").read_text(), re.M)) < count:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def main() -> None:
    samples = []
    while wait_for_second(len(samples) + 1):
        samples.append(read_thread_millis())
    deadline = time.monotonic() + 120
    while not Path(PREFIX + ".json").read_text().endswith("\n}\n") and time.monotonic() < deadline:
        time.sleep(0.2)
    timeline = json.loads(Path(PREFIX + ".json").read_text())["timeline"]
    groups = defaultdict(list)
    for before, after, second in zip(samples, samples[1:], timeline[1:]):
        kinds = [kind for kind in THREAD_KINDS if after[kind] - before[kind] > MIN_MILLIS[kind]]
        groups["+".join(kinds) or "quiet"].append(second["conditionalLatency"])
    for name, seconds in sorted(groups.items()):
        p50, p99 = ([second[key] for second in seconds] for key in ("p50Millis", "p99Millis"))
        print(f"  {name}: {len(seconds)} s p50={statistics.median(p50):.1f} p99={statistics.median(p99):.1f} worst={max(p99):.0f}")
    print("  CPU ms:", " ".join(f"{kind}={samples[-1][kind] - samples[0][kind]:.0f}" for kind in THREAD_KINDS))
    log = Path(f"/proc/{PIDS[0]}/cwd/gc.log").read_text()
    print("  last pauses:", " ".join(re.findall(r"Pause.* (\d+)\.\d+ms", log)[-14:]))


main()
