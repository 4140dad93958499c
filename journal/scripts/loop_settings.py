"""Alternates settings within one run of measure_loops.py, and computes each setting's figures from the generator's request log.

The keys of TUNING need the nodes of journal/patches/loop-tuning.patch. Those of SCHEDULING apply to any node's threads, and need root.
"""
import bisect
import ctypes
import itertools
import os
import re
import statistics
import struct
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

TUNING = {"pace": 300, "busy": 40, "late": 2, "early": 1, "grid": 0, "defer": 0, "gap": 0, "trace": 0, "a": 0, "b": 0, "c": 0}
SCHEDULING = {"slice": 0, "background_slice": 0, "nice": 0, "policy": 0, "pin": 0}
BACKGROUND_THREAD = re.compile(r"row-|rocksdb|C[12] Compiler|journal-segm|G1 Conc|G1 Refine|storage-scan")
SCHED_SETATTR = 314  # x86-64
SETTLING_SECONDS = 0.1
TURN_SECONDS = 0.4


@dataclass
class Turn:
    setting: str
    start_micros: float
    end_micros: float
    cpu_micros: float
    latencies: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    cold_cas_micros: list[int] = field(default_factory=list)


def set_scheduling(thread_id: int, policy: int, nice: int, slice_micros: int) -> None:
    ctypes.CDLL(None).syscall(SCHED_SETATTR, thread_id, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_micros * 1000, 0, 0), 0)


def apply_setting(text: str, pids: list[str]) -> None:
    setting = TUNING | SCHEDULING | {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", text)}
    with open(os.open("/dev/shm/rondo-tuning", os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(struct.pack(f"{len(TUNING)}i", *(setting[key] for key in TUNING)).ljust(64, b"\0"))
    for pid in pids:
        cpus = sorted(os.sched_getaffinity(int(pid)))
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, thread_id = (task / "comm").read_text(), int(task.name)
                if name.startswith("loop-"):
                    set_scheduling(thread_id, 0, 0, setting["slice"])
                    os.sched_setaffinity(thread_id, [cpus[int(name[5:]) % len(cpus)]] if setting["pin"] else cpus)
                elif BACKGROUND_THREAD.match(name):
                    set_scheduling(thread_id, setting["policy"], setting["nice"], setting["background_slice"])
            except (FileNotFoundError, ProcessLookupError):
                pass  # The thread has ended.


def read_cpu_micros(pids: list[str]) -> float:
    return 1e6 * sum(time.clock_gettime(~int(pid) << 3 | 2) for pid in pids)  # The ID that clock_getcpuclockid returns.


def alternate_settings(settings: list[str], pids: list[str], seconds: int) -> list[Turn]:
    turns = []
    changes_threads = any(f"{key}=" in setting for key in SCHEDULING for setting in settings)
    deadline = time.monotonic() + seconds
    for setting in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(settings)):
        apply_setting(setting, pids if changes_threads else [])
        time.sleep(SETTLING_SECONDS)
        start_micros, cpu_micros = time.time() * 1e6, read_cpu_micros(pids)
        time.sleep(TURN_SECONDS)
        turns.append(Turn(setting, start_micros, time.time() * 1e6, read_cpu_micros(pids) - cpu_micros))
    apply_setting("", pids if changes_threads else [])
    return turns


def get_percentile(micros: list[int], percent: float) -> float:
    return sorted(micros)[int(len(micros) * percent / 100)] / 1000


def print_results(turns: list[Turn], request_log: Path) -> None:
    """Prints medians over each setting's turns, and for the p99 of CAS, their quartiles."""
    starts = [turn.start_micros for turn in turns]
    with request_log.open() as lines:
        # These lines are of the warm-up.
        hot_tokens = dict(Counter(line.split(",")[2] for line in itertools.islice(lines, 50_000)).most_common(100))
        for line in lines:
            due_micros, operation, token, latency_micros, _ = line.split(",")
            turn = turns[bisect.bisect(starts, int(due_micros)) - 1]
            if turn.start_micros <= int(due_micros) < turn.end_micros:
                turn.latencies[operation].append(int(latency_micros))
                if operation == "cas" and token not in hot_tokens:
                    turn.cold_cas_micros.append(int(latency_micros))
    for setting in dict.fromkeys(turn.setting for turn in turns):
        rows = [
            (1e6 * (count := sum(map(len, turn.latencies.values()))) / (turn.end_micros - turn.start_micros), turn.cpu_micros / count,
             *(get_percentile(turn.cold_cas_micros, percent) for percent in (50, 99)),
             *(get_percentile(turn.latencies[operation], percent) for operation in ("read", "cas") for percent in (50, 99)))
            for turn in turns if turn.setting == setting and turn.cold_cas_micros and turn.latencies["read"]]
        cas_micros = [micros for turn in turns if turn.setting == setting for micros in turn.latencies["cas"]]
        print("     {:.0f}/s cpu={:.1f} cold_cas={:.2f}/{:.2f} read={:.2f}/{:.2f} cas={:.2f}/{:.2f}".format(*map(statistics.median, zip(*rows))),
              "({0:.1f} to {2:.1f})".format(*statistics.quantiles(row[-1] for row in rows)),
              f"all_turns={get_percentile(cas_micros, 99):.1f}/{get_percentile(cas_micros, 99.9):.1f}", setting, flush=True)
