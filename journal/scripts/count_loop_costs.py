#!/usr/bin/env python3
"""Usage: count_loop_costs.py SECONDS PID...

Prints the system calls, context switches, timers and TCP segments of running nodes, per node and second. Needs root, perf and ss.
"""
import re
import subprocess
import sys
from collections import Counter

CALLS = "sendto write writev recvfrom read epoll_wait epoll_pwait2 timerfd_settime futex io_submit io_getevents clock_nanosleep".split()
EVENTS = ["task-clock", "raw_syscalls:sys_enter", *(f"syscalls:sys_enter_{call}" for call in CALLS),
          "context-switches", "cpu-migrations", "timer:hrtimer_start"]
SOCKET = re.compile(r":(\d+) +\S+:\d+ +users:\(\(\"java\",pid=(\d+),.*\n.* segs_out:(\d+) segs_in:(\d+) data_segs_out:(\d+) data_segs_in:(\d+)")


def count_segments(pids: list[str]) -> Counter[str]:
    counts: Counter[str] = Counter()
    sockets = subprocess.run(["ss", "-tinpH"], check=True, capture_output=True, text=True).stdout
    for port, pid, sent, received, sent_data, received_data in SOCKET.findall(sockets):
        if pid in pids:
            kind = "client" if port == "9042" else "peer"
            counts[f"{kind}_data"] += int(sent_data)
            counts[f"{kind}_acks"] += int(sent) - int(sent_data)
            if kind == "client":
                counts["from_client"] += int(received_data)
                counts["from_client_acks"] += int(received) - int(received_data)
    return counts


def main() -> None:
    seconds, *pids = sys.argv[1:]
    divisor = float(seconds) * len(pids)
    before = count_segments(pids)
    command = ["perf", "stat", "--per-thread", "-x,", "-e", ",".join(EVENTS), "-p", ",".join(pids), "sleep", seconds]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stderr.splitlines()
    segments = count_segments(pids) - before
    groups: dict[str, Counter[str]] = {}
    for thread, value, _, event, *_ in (line.split(",") for line in lines if line.count(",") > 3):
        if value[0].isdigit():
            groups.setdefault(re.sub(r"[-#\d]+$", "", thread), Counter())[re.sub(r".*:(sys_enter_)?", "", event)] += round(float(value))
    for group, counts in groups.items():
        if counts["task-clock"] > 20 * divisor:
            print(f"   {group}:", *(f"{event}={count / divisor:.0f}" for event, count in counts.items() if count > 20 * divisor))
    print("   segments:", *(f"{kind}={count / divisor:.0f}" for kind, count in segments.items()))


main()
