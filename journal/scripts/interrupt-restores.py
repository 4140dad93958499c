#!/usr/bin/env python3
"""Interrupts and resumes restores from an archive, and compares the rows that each node returns with those of the source.

Usage: interrupt-restores.py RONDO NEW_DIRECTORY SUBNET FIRST_SEED SEED_COUNT

Each seed chooses the size of a new cluster, and up to four faults: SIGKILL of the command, of one node or of all processes. The
cluster restore is followed by a table restore with the same kinds of faults. Exits with 1 at the first difference.
"""
import hashlib
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.policies import WhiteListRoundRobinPolicy
from cassandra.query import tuple_factory

RONDO, DIRECTORY, SUBNET = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
CLUSTER = DIRECTORY / "cluster"
HOST = f"{SUBNET}.1"
LOCATION = f"file://{DIRECTORY}/archive"
TABLES = ["bench.wallets", "bench.inventory"]
MAX_FAULT_COUNT = 4


def run_rondo(*arguments: object) -> None:
    subprocess.run([RONDO, *map(str, arguments)], check=True, stdout=log_file, stderr=log_file)


def start_cluster(node_count: int, range_count: int) -> None:
    run_rondo("cluster", "start", "--dir", CLUSTER, "--base-address", HOST, "--nodes", node_count, "--ranges", range_count,
              "--loops", 1, "--jvm-option=-Xmx512m", "--set", "storage_memory_bytes=64MiB")


def delete_cluster() -> None:
    run_rondo("cluster", "kill", "--all", "--dir", CLUSTER)
    shutil.rmtree(CLUSTER)


def compute_digest(host: str, table: str) -> str:
    profile = ExecutionProfile(WhiteListRoundRobinPolicy([host]), request_timeout=60, row_factory=tuple_factory)
    with Cluster([host], execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as cluster:
        rows = [repr(row) for row in cluster.connect().execute(f"SELECT * FROM {table}")]
    return f"{len(rows)} rows, {hashlib.sha256(''.join(rows).encode()).hexdigest()}"


def restore_with_faults(generator: random.Random, node_count: int, *options: str) -> list[str]:
    """Repeats the command until it succeeds, and returns the faults. Each follows the first write by up to 3 s."""
    faults: list[str] = []
    for attempt in range(2 * MAX_FAULT_COUNT):
        output_file = DIRECTORY / "restore.log"
        with output_file.open("w") as output:
            command = subprocess.Popen([RONDO, "admin", "restore", "--host", HOST, "--location", LOCATION, *options], stdout=output, stderr=output)
        if attempt < MAX_FAULT_COUNT:
            while command.poll() is None and not any(text in output_file.read_text() for text in ("Verifying objects", "Resuming")):
                time.sleep(0.05)
            time.sleep(generator.uniform(0, 3))
            if command.poll() is None:
                faults.append(generator.choice(["command", "node", "all"]))
                if faults[-1] != "node":
                    command.kill()
                if faults[-1] != "command":
                    selection = ["--all"] if faults[-1] == "all" else ["--node", str(generator.randint(1, node_count))]
                    run_rondo("cluster", "restart", "--dir", CLUSTER, *selection)
        exit_code = command.wait()
        log_file.write(output_file.read_text())
        # A command that is killed after its last step leaves nothing to resume.
        if exit_code == 0 or (faults and any(text in output_file.read_text() for text in ("has or had a schema", "already exists"))):
            return faults
    raise SystemExit(f"the restore still fails after the faults {faults}")


def check_table(node_count: int, table: str, expected: str) -> None:
    for node in range(1, node_count + 1):
        actual = compute_digest(f"{SUBNET}.{node}", table)
        if actual != expected:
            raise SystemExit(f"{table} through node {node} has {actual}; expected {expected}")


def main() -> None:
    start_cluster(3, 64)
    run_rondo("bench", "--hosts", HOST, "--players", 8000, "--duration", 0)
    run_rondo("admin", "archive", "start", "--host", HOST, "--location", LOCATION)
    run_rondo("bench", "--hosts", HOST, "--players", 8000, "--skip-preload", "--read-versions", "--warm-up", 0, "--duration", 15, "--rate", 3000)
    run_rondo("admin", "archive", "stop", "--host", HOST)
    digests = {table: compute_digest(HOST, table) for table in TABLES}
    print(digests, flush=True)
    for seed in range(int(sys.argv[4]), int(sys.argv[4]) + int(sys.argv[5])):
        generator = random.Random(seed)
        node_count, range_count = generator.choice([3, 3, 4]), generator.choice([16, 64, 256])
        delete_cluster()
        start_cluster(node_count, range_count)
        cluster_faults = restore_with_faults(generator, node_count)
        for table in TABLES:
            check_table(node_count, table, digests[table])
        table_faults = restore_with_faults(generator, node_count, "--table", "bench.inventory", "--into", "restored.inventory")
        check_table(1, "restored.inventory", digests["bench.inventory"])
        print(f"seed {seed}: equal; {node_count} nodes, {range_count} ranges, cluster {cluster_faults}, table {table_faults}", flush=True)


DIRECTORY.mkdir()
with (DIRECTORY / "commands.log").open("a", buffering=1) as log_file:
    try:
        main()
    finally:
        run_rondo("cluster", "kill", "--all", "--dir", CLUSTER)
