#!/usr/bin/env python3
"""Usage: sample_machine.py OWN_ADDRESS PEER_ADDRESS

Prints a line of JSON every 2.5 s, for at most 30 minutes: the increase of each counter of the kernel, of the Java threads and
of the local node, the node's gauges, and the round trips of ICMP echoes to PEER_ADDRESS.
"""
import collections
import contextlib
import http.client
import json
import re
import socket
import struct
import sys
import threading
import time
from pathlib import Path

INTERVAL_SECONDS = 2.5
SAMPLE_COUNT = 720
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
COUNTERS = re.compile(r"(rondo_(transactions_total|request_duration_seconds_(sum|count)|refusals_total|events_total|resend_checks_total"
                      r"|journal_(syncs|sync_micros|written_bytes)_total|row_file_reads_total)|jvm_gc_collection_seconds_sum)")
GAUGES = re.compile(r"rondo_(transactions_in_memory|lagging_ranges|remaining_moves|row_disk_bytes|healthy|row_pending_compaction_bytes) ")
round_trips: collections.deque[float] = collections.deque()


def send_echoes(connection: socket.socket) -> None:
    for _ in range(SAMPLE_COUNT * 50):
        payload = struct.pack("!Hxxd", 1, time.monotonic())
        total = 0x0800 + sum(struct.unpack("!6H", payload))
        total = (total & 0xFFFF) + (total >> 16)
        with contextlib.suppress(OSError):
            connection.sendto(struct.pack("!BBH", 8, 0, ~(total + (total >> 16)) & 0xFFFF) + payload, (sys.argv[2], 0))
        time.sleep(0.05)


def receive_echoes(connection: socket.socket) -> None:
    while True:
        packet = connection.recv(64)
        if packet[20] == 0 and len(packet) == 36:
            round_trips.append(round(1000 * (time.monotonic() - struct.unpack("!d", packet[28:])[0]), 1))


def read_kernel_counters() -> dict[str, float]:
    counters = {f"cpu:{state}": int(ticks) / 100 for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:])}
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    counters |= {f"tcp:{name}": int(value) for name, value in zip(*tcp) if name in ("OutSegs", "RetransSegs")}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process or thread has ended.
            for task in (process / "task").iterdir() if (process / "comm").read_text() == "java\n" else ():
                kind = re.sub(r"[-#:\d]+", "", (task / "comm").read_text().strip())[:8]
                run_nanos, wait_nanos, _ = map(int, (task / "schedstat").read_text().split())
                counters |= {f"run:{kind}@{task.name}": run_nanos / 1e9, f"runnable:{kind}@{task.name}": wait_nanos / 1e9}
    return counters


def read_metrics() -> tuple[dict[str, float], dict[str, float]]:
    try:
        with contextlib.closing(http.client.HTTPConnection(sys.argv[1], 9180, timeout=2)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}, {}
    counters, gauges = ({re.sub(r'rondo_|_total|\w+="|["}]', "", name).replace("{", ":"): float(value)
                         for name, value in (line.rsplit(" ", 1) for line in lines if pattern.match(line))} for pattern in (COUNTERS, GAUGES))
    return counters, gauges


def main() -> None:
    connection = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    for target in (send_echoes, receive_echoes):
        threading.Thread(target=target, args=(connection,), daemon=True).start()
    previous = read_kernel_counters()
    for _ in range(SAMPLE_COUNT):
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        now = time.time()
        counters, gauges = read_metrics()
        counters |= read_kernel_counters()
        increases: dict[str, float] = collections.defaultdict(float)
        for name, value in counters.items():
            increases[name.split("@")[0]] += value - previous.get(name, 0)
        previous |= counters
        sample = {name: round(value, 3) for name, value in (increases | gauges).items() if value >= 0.002}
        echoes = [round_trips.popleft() for _ in range(len(round_trips))]
        print(json.dumps({"time": round(now, 2), "echoes": echoes} | sample, separators=(",", ":")), flush=True)


main()
