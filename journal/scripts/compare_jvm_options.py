#!/usr/bin/env python3
"""Usage: compare_jvm_options.py DISTRIBUTION CPU SECONDS OPTIONS...

Runs the engine benchmark in one JVM for each string of OPTIONS. They take turns on one CPU. Prints each one's CPU time, without
that of the collector's threads, relative to the first.
"""
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

PROGRAM = """void main() {
    var benchmark = new io.rondo.simulator.bench.EngineBenchmark();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
        IO.println(benchmark.apply(Integer.parseInt(line))[0]);
    }
}"""


def run_operations(process: subprocess.Popen[str], operation_count: int) -> float:
    assert process.stdout
    print(operation_count, file=process.stdin, flush=True)
    return float(process.stdout.readline())


def main(root: str, cpu: str, seconds: str, *variants: str) -> None:
    with tempfile.NamedTemporaryFile("w", prefix="Turns", suffix=".java") as source, ThreadPoolExecutor(len(variants)) as pool:
        print(PROGRAM, file=source, flush=True)
        java = [f"{root}/runtime/bin/java", f"@{root}/bin/node.options", "-Xmx1500m", "-XX:ActiveProcessorCount=2", "-cp", f"{root}/lib/*"]
        java += ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        processes = [subprocess.Popen([*java, *options.split(), source.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for options in variants]
        list(pool.map(lambda process: [run_operations(process, 10_000) for _ in range(250)], processes))
    for process in processes:
        subprocess.run(["taskset", "-apc", cpu, str(process.pid)], check=True, capture_output=True)
    rounds = []
    deadline = time.monotonic() + int(seconds)
    while time.monotonic() < deadline:
        rounds.append([run_operations(process, 10_000) for process in processes])
    for index, options in enumerate(variants):
        print(f"{statistics.median(row[index] for row in rounds):.0f} ns, ratio {statistics.median(row[index] / row[0] for row in rounds):.3f}", options)
        processes[index].communicate()


main(*sys.argv[1:])
