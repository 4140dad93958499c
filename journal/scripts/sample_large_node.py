#!/usr/bin/env python3
"""Observes a node that has a machine and a disk of its own. See ../large-data.md.

sample_large_node.py record DATA_DIRECTORY PID DEVICE HOST >SAMPLES
    Until PID exits, evicts the table files from the page cache twice a second, and prints a sample every 5 s.
sample_large_node.py report SAMPLES FIRST_UNIX_TIME LAST_UNIX_TIME
    Prints the rates and the maxima of that interval. A time of at most 0 is relative to now.
"""

import contextlib
import glob
import json
import os
import sys
import time
import urllib.request
from pathlib import Path

SECTOR_BYTES = 512
METRICS = {
    "rondo_row_file_reads_total": "misses",
    "rondo_row_cache_reads_total": "hits",
    "rondo_journal_written_bytes_total": "journal_bytes",
    "rondo_journal_syncs_total": "syncs",
    "rondo_journal_sync_micros_total": "sync_micros",
}


def evict_table_files(data_directory: str) -> int:
    """Returns their total size."""
    byte_count = 0
    for name in glob.glob(data_directory + "/rows/*.sst"):
        with contextlib.suppress(FileNotFoundError), open(name, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            byte_count += os.fstat(file.fileno()).st_size
    return byte_count


def read_counters(device: str, host: str) -> dict[str, float]:
    disk = [int(field) for field in Path(f"/sys/block/{device}/stat").read_text().split()]
    cpu = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters: dict[str, float] = {
        "cpu_percent": sum(cpu[:3] + cpu[5:7]),
        "steal_percent": cpu[7],
        "reads": disk[0],
        "read_bytes": disk[2] * SECTOR_BYTES,
        "writes": disk[4],
        "written_bytes": disk[6] * SECTOR_BYTES,
    }
    for line in urllib.request.urlopen(f"http://{host}:9180/metrics", timeout=2).read().decode().splitlines():
        name, _, value = line.partition(" ")
        if name in METRICS:
            counters[METRICS[name]] = float(value)
    return counters


def record_samples(data_directory: str, pid: str, device: str, host: str) -> None:
    while os.path.exists(f"/proc/{pid}/exe"):
        for _ in range(10):
            time.sleep(0.5)
            table_bytes = evict_table_files(data_directory)
        with contextlib.suppress(OSError):
            resident_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            gauges = {"table_mb": table_bytes / 1e6, "resident_mib": resident_bytes >> 20}
            print(json.dumps({"time": time.time(), "counters": read_counters(device, host), "gauges": gauges}), flush=True)


def report_samples(samples_file: str, *interval: str) -> None:
    first_time, last_time = (int(bound) + (time.time() if int(bound) <= 0 else 0) for bound in interval)
    samples = [json.loads(line) for line in Path(samples_file).read_text().splitlines()]
    samples = [sample for sample in samples if first_time <= sample["time"] <= last_time]
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    rates = (f"{name}={(value - first['counters'][name]) / seconds:,.0f}" for name, value in last["counters"].items())
    maxima = (f"{name}={max(sample['gauges'][name] for sample in samples):,.0f}" for name in last["gauges"])
    print(*rates, *maxima)


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record_samples(*sys.argv[2:])
    else:
        report_samples(*sys.argv[2:])
