#!/usr/bin/env python3
"""Alternates settings inside one run of bin/benchmark, and prints each setting's figures.

Usage: bin/benchmark --profiler 'alternate-settings.py TUNING_FILE SETTING...' ...

A SETTING is a comma-separated list of KEY=NUMBER. The keys of SCHEDULING apply to the nodes' threads, and need root.
All others go to TUNING_FILE, for the nodes of journal/patches/loop-experiments.patch. The first setting has the defaults.
With spinner=1 there, each node shares its CPUs with a busy process that stands in for a compaction.
"""
import ctypes
import itertools
import json
import os
import re
import statistics
import struct
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

SCHEDULING = {"loop_slice": 0, "journal_slice": 0, "nice": 0, "policy": 0, "slack": 50, "pin": 0, "spinner": 0}
BACKGROUND_THREAD = re.compile(r"row-|rocksdb|C[12] Compiler|Shenandoah GC|journal-segm")
SCHED_SETATTR = 314  # x86-64
PIDS = os.environ["PIDS"].split()
PREFIX = os.environ["PREFIX"]
spinners: list[subprocess.Popen[bytes]] = []


def set_scheduling(thread_id: int, policy: int = 0, nice: int = 0, slice_micros: int = 0) -> None:
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_micros * 1000, 0, 0)
    ctypes.CDLL(None).syscall(SCHED_SETATTR, thread_id, attributes, 0)


def configure_thread(task: Path, cpus: list[int], setting: dict[str, int]) -> None:
    name, thread_id = (task / "comm").read_text(), int(task.name)
    if name.startswith("loop-"):
        set_scheduling(thread_id, slice_micros=setting["loop_slice"])
        Path(f"/proc/{thread_id}/timerslack_ns").write_text(str(setting["slack"] * 1000))
        os.sched_setaffinity(thread_id, [cpus[int(name[5:]) % len(cpus)]] if setting["pin"] else cpus)
    elif name.startswith("journal-commit"):
        set_scheduling(thread_id, slice_micros=setting["journal_slice"])
    elif BACKGROUND_THREAD.match(name):
        set_scheduling(thread_id, setting["policy"], setting["nice"])


def apply_setting(setting: dict[str, int]) -> None:
    Path(sys.argv[1]).write_text("".join(f"{key}={value}\n" for key, value in setting.items() if key not in SCHEDULING))
    for spinner in spinners:
        set_scheduling(spinner.pid, setting.get("policy", 0), setting.get("nice", 0))
    for pid in PIDS if setting.keys() & SCHEDULING else []:
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                configure_thread(task, sorted(os.sched_getaffinity(int(pid))), SCHEDULING | setting)
            except (FileNotFoundError, ProcessLookupError):
                pass  # The thread has ended.


def read_busy_seconds() -> tuple[float, float]:
    """The CPU time of the nodes, and that of the last CPU, which must be reserved for the disk's interrupts."""
    ticks = sum(int(field) for pid in PIDS for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    fields = [line for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu")][-1].split()
    return ticks / 100, time.monotonic() - (int(fields[4]) + int(fields[5])) / 100


def wait_for_second(count: int) -> bool:
    """Waits until the generator has measured `count` seconds. Returns False if its run has ended."""
    deadline = time.monotonic() + 1.5
    while len(re.findall("^measure", Path(PREFIX + ".log").read_text(), re.M)) < count:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def main() -> None:
    settings = {text: {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", sys.argv[2] + "," + text)} for text in sys.argv[2:]}
    for pid in PIDS if "spinner=1" in sys.argv[2] else []:
        spinners.append(subprocess.Popen(["sh", "-c", f"while kill -0 {os.getpid()}; do :; done 2>/dev/null"]))
        os.sched_setaffinity(spinners[-1].pid, os.sched_getaffinity(int(pid)))
    samples = defaultdict(list)
    # The second in which a setting changes is discarded, and the next one is its sample.
    for index, text in zip(itertools.count(2, 2), itertools.cycle(settings)):
        apply_setting(settings[text])
        wait_for_second(index)
        before = read_busy_seconds()
        if not wait_for_second(index + 1):
            break
        samples[text].append((index, *(end - start for start, end in zip(before, read_busy_seconds()))))
    deadline = time.monotonic() + 60
    while not Path(PREFIX + ".json").read_text().endswith("\n}\n") and time.monotonic() < deadline:
        time.sleep(0.2)
    timeline = json.loads(Path(PREFIX + ".json").read_text())["timeline"]
    for text, rows in samples.items():
        seconds = [timeline[row[0]] for row in rows]
        rate = statistics.median(second["successCount"] for second in seconds)
        cpu = [statistics.median(1e6 * row[column] / max(1, timeline[row[0]]["successCount"]) for row in rows) for column in (1, 2)]
        latency = [" ".join(f"{second['conditionalLatency'][key]:.3g}" for second in seconds) for key in ("p50Millis", "p99Millis")]
        print(f"  {text}: {rate:.0f}/s cpu={cpu[0]:.1f}+{cpu[1]:.1f} cas_p50=[{latency[0]}] cas_p99=[{latency[1]}]")


main()
