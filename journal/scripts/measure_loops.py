#!/usr/bin/env python3
"""Starts three pinned nodes, runs the main job once for each STEP, and prints throughput, latency and the threads' scheduling.

A STEP is a string of options of `rondo bench`. These words in it are handled here: `cpu`, `alloc` and `jfr` write a profile of node 2 to
DIRECTORY/STEP_INDEX.KIND, `ranks` prints latencies by the token's popularity, `stalls` prints the
threads and traces of the slowest seconds, and pool=N sets the connections of a session.
Words of the form @KEY=NUMBER,... are settings that alternate within the step; see loop_settings.py.
"""
import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

import loop_settings

SCRIPTS = Path(__file__).parent
PROFILES = {"cpu": "event=cpu,interval=1ms", "alloc": "alloc=128k,total", "jfr": "event=cpu,interval=500us,jfr"}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("directory", type=Path)
parser.add_argument("steps", nargs="+", metavar="STEP")
parser.add_argument("--generator", help="another launcher for the generator")
parser.add_argument("--address", default="127.36.0.1")
parser.add_argument("--cores", type=int, default=2)
parser.add_argument("--first-cpu", type=int, default=0)
parser.add_argument("--generator-cpus", default="6-7")
parser.add_argument("--players", default="30000")
parser.add_argument("--rtt-ms", default="1")
parser.add_argument("--start", default="", help="options of `rondo cluster start`")
parser.add_argument("--profiler", default=str(SCRIPTS / "libasyncProfiler.so"))
arguments = parser.parse_args()
cluster_directory = arguments.directory / "cluster"


def run_cluster_command(*options: str) -> None:
    subprocess.run([arguments.launcher, "cluster", *options, "--dir", cluster_directory], check=True, stdout=subprocess.DEVNULL)


def read_thread_counters(pids: list[str]) -> Counter[tuple[str, str]]:
    counters: Counter[tuple[str, str]] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (task / "comm").read_text().strip()
            group = name if name.startswith("loop-") and arguments.cores <= 4 and "--loops" not in arguments.start else re.sub(r"[-#]?\d+$", "", name)
            for key, value in zip(("run", "wait", "slices"), (task / "schedstat").read_text().split()):
                counters[group, key] += int(value)
        except (FileNotFoundError, ProcessLookupError):
            pass  # The thread has ended.
    counters["host", "steal"] = int(Path("/proc/stat").read_text().split()[8])
    return counters


def sample_seconds(pids: list[str], seconds: int) -> dict[int, Counter[tuple[str, str]]]:
    """Returns the threads' counters by the index of the generator's second. Call at the start of second 1."""
    start = time.monotonic()
    loop_settings.apply_setting("trace=3000", [])
    totals = [read_thread_counters(pids)]
    for index in range(1, seconds + 1):
        time.sleep(max(0.0, start + index - time.monotonic()))
        totals.append(read_thread_counters(pids))
    return {index: totals[index] - totals[index - 1] for index in range(1, seconds + 1)}


def print_slowest_seconds(report: dict[str, Any], samples: dict[int, Counter[tuple[str, str]]]) -> None:
    events = [(path.parent.name, *line.split()) for path in cluster_directory.glob("node*/trace.log") for line in path.open()]
    p99s = {index: report["timeline"][index]["conditionalLatency"]["p99Millis"] for index in samples}
    for index in sorted(sorted(samples, key=p99s.__getitem__)[-25:]):
        start_micros = 1000 * (report["startEpochMillis"] + 1000 * index)
        overlapping = [event for event in events if -1e5 < int(event[2]) + int(event[3]) - start_micros < 1e6]
        print(f"   {index}: p99={p99s[index]:.0f} steal={samples[index]['host', 'steal']}",
              *(f"{group}={nanos / 1e7:.0f}" for (group, key), nanos in samples[index].items() if key == "run" and nanos > 5e7 and "loop" not in group),
              *(f"| {event[0]} {event[1]} " + "/".join(str(int(micros) // 1000) for micros in event[3:6])
                for event in sorted(overlapping, key=lambda event: -int(event[3]))[:3]))


def run_step(index: int, step: str, pids: list[str], login_options: list[str]) -> None:
    words = step.split()
    prefix = arguments.directory / str(index)
    options = [word for word in words if word not in (*PROFILES, "ranks", "stalls") and not word.startswith(("pool=", "@"))]
    settings = [word[1:] for word in words if word.startswith("@")]
    request_log = Path("/dev/shm/rondo-requests.csv")
    for option, default in (("--warm-up", "6"), ("--duration", "15"), ("--sessions", "2")):
        options += [] if option in options else [option, default]
    options += ["--skip-preload", "--read-versions"] if index else []
    options += ["--request-log", str(request_log)] if "ranks" in words or settings else []
    seconds = int(options[options.index("--duration") + 1]) - 2
    pool_size = next((word[5:] for word in words if word.startswith("pool=")), "1")
    environment = os.environ | {"RONDO_JAVA_OPTIONS": f"-Ddatastax-java-driver.advanced.connection.pool.local.size={pool_size}"}
    command = ["taskset", "-c", arguments.generator_cpus, arguments.generator or arguments.launcher, "bench", "--json", "--hosts", arguments.address]
    command += ["--players", arguments.players, "--server-pids", ",".join(pids), *login_options, *options]
    with open(f"{prefix}.json", "w") as output, open(f"{prefix}.log", "w") as log:
        with subprocess.Popen(command, stdout=output, stderr=log, env=environment) as generator:
            while "\nmeasure" not in Path(f"{prefix}.log").read_text() and generator.poll() is None:
                time.sleep(0.1)
            for kind in PROFILES.keys() & words:
                request = f'"start,collapsed,timeout={seconds - 1},{PROFILES[kind]},file={prefix}.{kind}"'
                jcmd = ["taskset", "-c", arguments.generator_cpus, os.environ["JAVA_HOME"] + "/bin/jcmd"]
                subprocess.run([*jcmd, pids[1], "JVMTI.agent_load", arguments.profiler, request], check=True, capture_output=True)
            before = read_thread_counters(pids)
            samples = sample_seconds(pids, seconds) if "stalls" in words else {}
            turns = [] if samples else loop_settings.alternate_settings(settings or [""], pids, seconds)
            counters = read_thread_counters(pids) - before
    report = json.loads(Path(f"{prefix}.json").read_text())
    latencies = " ".join(
        f"{operation['name']}={'/'.join(f'{millis:.3g}' for millis in operation['latency'].values())}"
        for operation in report["operations"] if operation["name"] in ("read", "cas"))
    second_p99s = [second["conditionalLatency"]["p99Millis"] for second in report["timeline"]]
    print(
        f"[{step.strip()}] {report['total']['throughputPerSecond']:.0f}/s cpu={report['server']['cpuMicrosPerOperation']:.1f} {latencies}",
        f"median_second_p99={statistics.median(second_p99s):.3g} generator_cpu={report['generator']['cpuMicrosPerOperation']:.1f}",
        f"lag_p99={(report['generator']['sendLag'] or {}).get('p99Millis')} steal={counters['host', 'steal'] / seconds:.0f}%",
        f"errors={report['errorsByKind']} wrong={report['violationCount']}")
    groups = sorted(group for group, key in counters if key == "run" and counters[group, key] > 3e7 * seconds)
    print("   run%/wait%/switches:", *(
        f"{group}={counters[group, 'run'] / 3e7 / seconds:.0f}/{counters[group, 'wait'] / 3e7 / seconds:.0f}/{counters[group, 'slices'] / 3 / seconds:.0f}"
        for group in groups), flush=True)
    if samples:
        print_slowest_seconds(report, samples)
    if settings:
        loop_settings.print_results(turns, request_log)
    if "ranks" in words:
        with open(request_log) as requests:
            subprocess.run(["python3", SCRIPTS / "latency-by-rank.py"], stdin=requests, check=True)


def configure_login() -> list[str]:
    os.environ["RONDO_PASSWORD"] = password = os.urandom(12).hex()
    tls_directory = cluster_directory / "tls/admin"
    command = [arguments.launcher, "admin", "superuser", "--host", arguments.address, "--tls-directory", tls_directory, "--user", "bench"]
    subprocess.run([*command, "--password-file", "/dev/stdin"], input=password.encode(), check=True, stdout=subprocess.DEVNULL)
    return ["--tls-ca", str(tls_directory / "ca.crt"), "--user", "bench"]


def main() -> None:
    arguments.directory.mkdir(parents=True, exist_ok=True)
    loop_settings.apply_setting("", [])
    pinning = ["--cpus-per-node", str(arguments.cores), "--first-cpu", str(arguments.first_cpu)]
    try:
        run_cluster_command("start", "--base-address", arguments.address, *pinning, *arguments.start.split())
        run_cluster_command("delay", "--rtt-ms", arguments.rtt_ms)
        login_options = configure_login() if "--tls" in arguments.start else []
        pids = [path.read_text().strip() for path in sorted(cluster_directory.glob("node*/pid"))]
        for index, step in enumerate(arguments.steps):
            run_step(index, step, pids, login_options)
    finally:
        run_cluster_command("kill", "--all")
        for log in cluster_directory.glob("node*/*.log"):
            shutil.copy(log, arguments.directory / f"{log.parent.name}-{log.name}")
        shutil.rmtree(cluster_directory)


main()
