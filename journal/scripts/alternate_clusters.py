#!/usr/bin/env python3
"""Compares the peaks of several clusters on the same CPUs. Their generators take short turns, so that all see the same noise.

A VARIANT is a launcher, followed by options of `rondo cluster start`. The first launcher also runs the generators.
"""
import argparse
import os
import re
import shutil
import signal
import statistics
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
parser.add_argument("variants", nargs="+", metavar="VARIANT")
parser.add_argument("--cores", default="2")
parser.add_argument("--first-cpu", default="0")
parser.add_argument("--generator-cpus", default="6-7")
parser.add_argument("--warm-up", type=int, default=35, help="seconds for each cluster")
parser.add_argument("--rounds", type=int, default=9)
parser.add_argument("--turn-seconds", type=float, default=0.25)
parser.add_argument("--turns-per-sample", type=int, default=10)
parser.add_argument("--network", default="127.36", help="the first two bytes of the addresses")
parser.add_argument("--first-subnet", type=int, default=1)
parser.add_argument("--bench-options", default="--direct --players 30000 --sessions 2 --concurrency 2000")
parser.add_argument("--generator-options", default="", help="JVM options of the generators")
arguments = parser.parse_args()


class Cluster:
    def __init__(self, index: int, variant: str, cleanup: ExitStack) -> None:
        launcher, *options = variant.split()
        directory = arguments.directory / str(index)
        self.variant = variant
        self.network = f"{arguments.network}.{arguments.first_subnet + index}"
        self.samples: list[tuple[float, ...]] = []
        cleanup.callback(shutil.rmtree, directory)
        cleanup.callback(subprocess.run, [launcher, "cluster", "kill", "--all", "--dir", directory], stdout=subprocess.DEVNULL)
        options += ["--cpus-per-node", arguments.cores, "--first-cpu", arguments.first_cpu, "--base-address", f"{self.network}.1"]
        subprocess.run([launcher, "cluster", "start", "--dir", directory, *options], check=True, capture_output=True)
        subprocess.run([launcher, "cluster", "delay", "--dir", directory, "--rtt-ms", "1"], check=True, capture_output=True)
        self.pids = [path.read_text().strip() for path in directory.glob("node*/pid")]
        bench = f"bench --hosts {self.network}.1 {arguments.bench_options} --duration 3600 --timeout-ms 600000"
        command = ["taskset", "-c", arguments.generator_cpus, arguments.variants[0].split()[0], *bench.split()]
        log = arguments.directory / f"bench-{index}.log"
        environment = {**os.environ, "RONDO_JAVA_OPTIONS": arguments.generator_options}
        self.generator = cleanup.enter_context(subprocess.Popen(command, env=environment, stderr=cleanup.enter_context(log.open("w"))))
        cleanup.callback(self.generator.kill)
        while "warm-up" not in log.read_text() and self.generator.poll() is None:
            time.sleep(0.2)
        time.sleep(arguments.warm_up)
        self.generator.send_signal(signal.SIGSTOP)
        self.counters = self.read_counters()

    def read_counters(self) -> tuple[float, float, float]:
        """The number of requests, and the CPU time of the event loops and of the whole processes."""
        metrics = "".join(urllib.request.urlopen(f"http://{self.network}.{node}:9180/metrics").read().decode() for node in (1, 2, 3))
        request_count = sum(map(float, re.findall(r"^rondo_request\w*_seconds_count\S* (\S+)", metrics, re.M)))
        loop_nanos = 0
        for task in (task for pid in self.pids for task in Path(f"/proc/{pid}/task").iterdir()):
            try:
                loop_nanos += int((task / "schedstat").read_text().split()[0]) if (task / "comm").read_text().startswith("loop-") else 0
            except (FileNotFoundError, ProcessLookupError):
                pass  # The thread has ended.
        ticks = sum(int(field) for pid in self.pids for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
        return request_count, loop_nanos / 1000, ticks * 1e6 / os.sysconf("SC_CLK_TCK")

    def run_turn(self) -> None:
        self.generator.send_signal(signal.SIGCONT)
        time.sleep(arguments.turn_seconds)
        self.generator.send_signal(signal.SIGSTOP)
        time.sleep(0.02)

    def record_sample(self) -> None:
        before, self.counters = self.counters, self.read_counters()
        request_count, *micros = (end - start for start, end in zip(before, self.counters))
        self.samples.append((request_count / arguments.turn_seconds / arguments.turns_per_sample, *(value / max(1, request_count) for value in micros)))


with ExitStack() as stack:
    clusters = [Cluster(index, variant, stack) for index, variant in enumerate(arguments.variants)]
    for _ in range(arguments.rounds):
        for cluster in clusters * arguments.turns_per_sample:
            cluster.run_turn()
        for cluster in clusters:
            cluster.record_sample()
    for cluster in clusters:
        del cluster.samples[0]  # It includes the idle time after the warm-up.
    for cluster in clusters:
        print(cluster.variant)
        for column, name in enumerate(("ops/s", "µs of the loops", "µs of the processes")):
            ratios = [sample[column] / first[column] for sample, first in zip(cluster.samples, clusters[0].samples)]
            print(f"   {statistics.median(sample[column] for sample in cluster.samples):.1f} {name}; quartiles of the ratio to the first:",
                  *(f"{ratio:.3f}" for ratio in statistics.quantiles(ratios)), flush=True)
