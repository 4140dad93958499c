#!/usr/bin/env python3
"""Usage: perf script -F cpu,time,event,trace | summarize_cpu_waits.py CPUS_PER_NODE FIRST_CPU

Reads the events sched_switch and sched_waking, and prints for whom the event loops and the journal's thread have waited for a CPU: the
percentage of a thread's time in all waits, in waits above 1 ms, and in those while another CPU of the node was idle.
"""
import re
import sys
from collections import Counter

LONG_WAIT_SECONDS = 0.001
SWITCH = re.compile(r"\[(\d+)\] +([\d.]+): +sched:sched_switch: prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKING = re.compile(r"([\d.]+): +sched:sched_waking: .* pid=(\d+)")


def get_group(name: str) -> str:
    return re.sub(r"[-#/:\d]+\w?$", "", name)


def main() -> None:
    cpus_per_node, first_cpu = map(int, sys.argv[1:])
    ready_times: dict[str, float] = {}
    idle_seconds: Counter[int] = Counter()
    idle_starts: dict[int, float] = {}
    idle_at_ready: dict[str, dict[int, float]] = {}
    totals: dict[tuple[str, str], Counter[str]] = {}
    threads: dict[str, set[str]] = {}
    times = []

    def read_idle_seconds(now: float) -> dict[int, float]:
        return {cpu: idle_seconds[cpu] + now - idle_starts.get(cpu, now) for cpu in {*idle_seconds, *idle_starts}}

    for line in sys.stdin:
        if waking := WAKING.search(line):
            ready_times[waking[2]] = float(waking[1])
            idle_at_ready[waking[2]] = read_idle_seconds(float(waking[1]))
        elif switch := SWITCH.search(line):
            cpu, now = int(switch[1]), float(switch[2])
            times.append(now)
            if switch[4] == "0":
                idle_seconds[cpu] += now - idle_starts.pop(cpu, now)
            elif switch[5].startswith("R"):
                ready_times[switch[4]] = now
                idle_at_ready[switch[4]] = read_idle_seconds(now)
            else:
                ready_times.pop(switch[4], None)
            if switch[7] == "0":
                idle_starts[cpu] = now
            elif switch[7] in ready_times and (group := get_group(switch[6])) in ("loop", "journal-commit"):
                seconds = now - ready_times.pop(switch[7])
                threads.setdefault(group, set()).add(switch[7])
                total = totals.setdefault((group, get_group(switch[3])), Counter())
                total["all"] += seconds  # type: ignore[assignment]
                if seconds > LONG_WAIT_SECONDS:
                    total["long"] += seconds  # type: ignore[assignment]
                    total["idle"] += max(  # type: ignore[assignment]
                        idle - idle_at_ready[switch[7]].get(other, 0) for other, idle in read_idle_seconds(now).items()
                        if (other - first_cpu) // cpus_per_node == (cpu - first_cpu) // cpus_per_node)
    for group, thread_ids in threads.items():
        scale = 100 / (times[-1] - times[0]) / len(thread_ids)
        print(f"   {group} waits for:", *(
            f"{other}=" + "/".join(f"{scale * total[key]:.1f}" for key in ("all", "long", "idle"))
            for (waiter, other), total in sorted(totals.items(), key=lambda item: -item[1]["all"]) if waiter == group and scale * total["all"] >= 0.1))


main()
