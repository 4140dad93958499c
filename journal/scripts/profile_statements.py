#!/usr/bin/env python3
"""Profiles a running local cluster under `rondo bench`, and prints CPU time and allocation per operation by stage.

Usage: profile_statements.py LAUNCHER LIBASYNCPROFILER CLUSTER_DIRECTORY OUTPUT_PREFIX BENCH_OPTION...
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from os import environ
from pathlib import Path

WARM_UP_SECONDS = 15
CPU_SECONDS = 10
ALLOCATION_SECONDS = 4
CPU_INTERVAL_MICROS = 4000

# A sample belongs to the stage of its innermost frame that matches.
STAGES = {
    "commands": r"cql/command/\w+\.(execute|decode)\b(?<!Result\.decode)",
    "statements": r"cql/(request|select|write)/",
    "client sockets": r"ClientConnection\.(flush|writeOutput)",
    "frames": r"server/client/",
    "routing": r"server/routing/(?!EngineGroup)",
    "engine and storage": r"rondo/(protocol/(?!row/|ring/|bytes/)|storage|server/peer)",
    "TLS": r"handler/ssl/",
    "loop and reads of sockets": r"EventLoop\.runIterations",
}


def find_stage(stack: str) -> str:
    for frame in reversed(stack.replace("io.rondo.", "io/rondo/").split(";")):
        for stage, pattern in STAGES.items():
            if not frame.endswith("]") and re.search(pattern, frame):
                return stage
    return "other"


def record_profile(library: str, pids: list[str], options: str, seconds: int, output: Path) -> Counter[str]:
    def send_command(command: str) -> None:
        jcmd = f"{environ['JAVA_HOME']}/bin/jcmd"
        arguments = [[jcmd, pid, "JVMTI.agent_load", library, f'"{command},file={output}.{pid}"'] for pid in pids]
        for process in [subprocess.Popen(each, stdout=subprocess.DEVNULL) for each in arguments]:
            process.wait()

    send_command(f"start,collapsed,timeout={seconds},{options}")
    time.sleep(seconds + 1)
    parts = [Path(f"{output}.{pid}") for pid in pids]
    output.write_text("".join(part.read_text() for part in parts))
    for part in parts:
        part.unlink()
    totals: Counter[str] = Counter()
    for line in output.read_text().splitlines():
        stack, count = line.rsplit(" ", 1)
        totals[stack] += int(count)
    return totals


def sum_by_stage(stacks: Counter[str]) -> Counter[str]:
    totals: Counter[str] = Counter(total=stacks.total())
    for stack, count in stacks.items():
        totals[find_stage(stack)] += count
    return totals


def main() -> None:
    launcher, library, cluster_directory, prefix, *options = sys.argv[1:]
    pids = [path.read_text().strip() for path in Path(cluster_directory).glob("node*/pid")]
    duration = CPU_SECONDS + ALLOCATION_SECONDS + 8
    command = [launcher, "bench", "--json", "--warm-up", str(WARM_UP_SECONDS), "--duration", str(duration), *options]
    with open(f"{prefix}.json", "w") as report, subprocess.Popen(command, stdout=report, stderr=subprocess.DEVNULL):
        time.sleep(WARM_UP_SECONDS + 4)
        cpu_options = f"event=ctimer,interval={CPU_INTERVAL_MICROS}us"
        cpu_stacks = record_profile(library, pids, cpu_options, CPU_SECONDS, Path(f"{prefix}.cpu"))
        byte_stacks = record_profile(library, pids, "alloc=256k,total", ALLOCATION_SECONDS, Path(f"{prefix}.alloc"))
    rate = json.loads(Path(f"{prefix}.json").read_text())["total"]["throughputPerSecond"]
    samples, byte_counts = sum_by_stage(cpu_stacks), sum_by_stage(byte_stacks)
    print(f"{rate:,.0f} operations a second")
    for stage in [*STAGES, "other", "total"]:
        micros = samples[stage] * CPU_INTERVAL_MICROS / CPU_SECONDS / rate
        print(f"{stage:28}{micros:8.2f} µs{byte_counts[stage] / ALLOCATION_SECONDS / rate:9,.0f} bytes")


if __name__ == "__main__":
    main()
