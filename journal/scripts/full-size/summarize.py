#!/usr/bin/env python3
"""Usage: summarize.py RESULTS_DIRECTORY START_EPOCH_SECOND LOST_MACHINE_INDEX [LOSS_SECOND]

Prints the figures of a run of run-machine. RESULTS_DIRECTORY has each machine's output directory, whose name ends with its index.
A triple is the median machine, the 90th percentile and the last one.
"""
import base64
import collections
import json
import re
import statistics
import struct
import sys
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path

Histogram = collections.Counter[int]
Sample = collections.Counter[str]
MACHINES = sorted(Path(sys.argv[1]).glob("*[0-9]"), key=lambda path: int(re.sub(r"\D", "", path.name)))
START_SECOND = int(sys.argv[2])
LOSS_SECOND = int(sys.argv[4]) if len(sys.argv) > 4 else 220


def decode_histogram(text: str) -> Histogram:
    """Reads HdrHistogram's compressed form with two significant digits. The keys are microseconds."""
    histogram: Histogram = collections.Counter()
    index = value = shift = 0
    for byte in zlib.decompress(base64.b64decode(text)[8:])[struct.calcsize("!4i2qd"):]:
        value |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            count = value >> 1 ^ -(value & 1)
            if count > 0:
                histogram[index if index < 256 else (index % 128 + 128) << index // 128 - 1] = count
            index += -count if count < 0 else 1
            value = shift = 0
    return histogram


def read_log(path: Path) -> dict[tuple[str, int], Histogram]:
    rows = (line.split(",") for line in path.read_text().splitlines(keepends=True) if line.startswith("Tag=") and line.endswith("\n"))
    return {(row[0][4:], int(float(row[1])) - START_SECOND): decode_histogram(row[4]) for row in rows}


def merge(logs: Iterable[dict[tuple[str, int], Histogram]], tag: str, seconds: range) -> Histogram:
    total: Histogram = collections.Counter()
    for log in logs:
        for second in seconds:
            total.update(log.get((tag, second), {}))
    return total


def get_percentile_millis(histogram: Histogram, fraction: float) -> float:
    remaining = histogram.total() * fraction
    for micros in sorted(histogram):
        remaining -= histogram[micros]
        if remaining <= 0:
            return micros / 1000
    return 0


def format_triple(values: Iterable[float], digits: int = 1) -> str:
    ordered = sorted(values) or [0]
    return " / ".join(f"{ordered[min(len(ordered) - 1, int(len(ordered) * share))]:.{digits}f}" for share in (0.5, 0.9, 1))


def format_load(logs: list[dict[tuple[str, int], Histogram]], seconds: range) -> str:
    everything, conditional, failed = (merge(logs, tag, seconds) for tag in ("all", "conditional", "failed"))
    percentiles = " / ".join(f"{get_percentile_millis(conditional, share):.1f}" for share in (0.5, 0.9, 0.99, 0.999))
    return f"{(everything.total() - failed.total()) / len(seconds):,.0f} ok/s, {failed.total():,} errors, CAS p50/90/99/99.9 {percentiles}"


def read_events(machine: Path) -> dict[str, float]:
    lines = (machine / "events").read_text().splitlines() if (machine / "events").exists() else []
    return {name: float(time) - START_SECOND for name, time in map(str.split, reversed(lines))}


def read_samples(machine: Path) -> list[dict]:
    return [json.loads(line) for line in (machine / "samples").read_text(errors="ignore").splitlines() if re.fullmatch(r'\{"time[^{]*\}', line)]


def sum_samples(samples: list[dict], seconds: range) -> Sample:
    """Returns rates for each second."""
    selected = [sample for sample in samples if seconds.start + 2 < sample["time"] - START_SECOND <= seconds.stop]
    total: Sample = collections.Counter()
    for sample in selected:
        total.update({name: value / 2.5 / len(selected) for name, value in sample.items() if name != "echoes"})
    echoes = sorted(echo for sample in selected for echo in sample["echoes"]) or [0]
    total.update({"echo_p50": echoes[len(echoes) // 2], "echo_p99": echoes[len(echoes) * 99 // 100]})
    return total


def sum_prefix(sample: Sample, prefix: str) -> float:
    return sum(value for name, value in sample.items() if name.startswith(prefix))


def divide(sample: Sample, numerator: str, denominator: str) -> float:
    return sample[numerator] / sample[denominator] if sample[denominator] else 0


MEASURES: dict[str, Callable[[Sample], float]] = {
    "mean write in the node, ms": lambda s: 1e3 * divide(s, "request_duration_seconds_sum:write", "request_duration_seconds_count:write"),
    "mean read in the node, ms": lambda s: 1e3 * divide(s, "request_duration_seconds_sum:read", "request_duration_seconds_count:read"),
    "requests a second": lambda s: sum_prefix(s, "request_duration_seconds_count"),
    "echo p50, ms": lambda s: s["echo_p50"],
    "echo p99, ms": lambda s: s["echo_p99"],
    "sync, ms": lambda s: divide(s, "journal_sync_micros", "journal_syncs") / 1e3,
    "syncs a second": lambda s: s["journal_syncs"],
    "cores: event loops": lambda s: s["run:loop"],
    "cores: other Java threads": lambda s: sum_prefix(s, "run:") - s["run:loop"],
    "cores: kernel and tunnel": lambda s: sum(s[f"cpu:{state}"] for state in ("user", "nice", "system", "irq", "softirq")) - sum_prefix(s, "run:"),
    "cores: stolen": lambda s: s["cpu:steal"],
    "cores: idle with disk I/O": lambda s: s["cpu:iowait"],
    "cores: idle": lambda s: s["cpu:idle"],
    "loops waiting for a core": lambda s: s["runnable:loop"],
    "collector pauses, ms a second": lambda s: 1e3 * sum_prefix(s, "jvm_gc"),
    "TCP segments a second": lambda s: s["tcp:OutSegs"],
    "retransmissions a second": lambda s: s["tcp:RetransSegs"],
    "transactions in memory": lambda s: 2.5 * s["transactions_in_memory"],
}


def print_machines(title: str, samples: dict[str, Sample], sort_name: str) -> None:
    sort_key = MEASURES[sort_name]
    slowest_names = sorted(samples, key=lambda name: -sort_key(samples[name]))[:max(1, len(samples) // 10)]
    print(f"  {title}; triple | mean of the slowest tenth | correlation with '{sort_name}'; slowest: {' '.join(slowest_names[:6])}")
    keys = [sort_key(sample) for sample in samples.values()]
    for name, measure in MEASURES.items():
        values = [measure(sample) for sample in samples.values()]
        if len(set(values)) > 1 and len(set(keys)) > 1:
            print(f"    {name:32} {format_triple(values, 2):28} | {statistics.mean(measure(samples[key]) for key in slowest_names):9.2f}"
                  f" | {statistics.correlation(values, keys):5.2f}")
    total: Sample = sum(samples.values(), collections.Counter())
    for prefix in ("run:", "transactions:", "refusals:", "resend_checks:", "events:"):
        rates = [f"{name[len(prefix):]}={rate:,.1f}" for name, rate in total.most_common() if name.startswith(prefix) and rate >= 0.5]
        if rates:
            print(f"    sum of {prefix}", *rates)


def print_reports(name: str) -> None:
    paths = [machine / f"{name}.json" for machine in MACHINES if (machine / f"{name}.json").exists()]
    reports = [json.loads(path.read_text()) for path in paths if path.stat().st_size]
    errors: collections.Counter[str] = sum((collections.Counter(report["errorsByKind"]) for report in reports), collections.Counter())
    lags = [report["generator"]["sendLag"]["p99Millis"] for report in reports if report["generator"].get("sendLag")]
    print(f"{name}: {len(reports)} of {len(paths)} reports, {sum(report['total']['successCount'] for report in reports):,} successes,"
          f" {sum(report['violationCount'] for report in reports)} wrong answers,"
          f" {sum(bool(report.get('incompleteCheck')) for report in reports)} incomplete checks, send lag p99 {format_triple(lags)}, errors {dict(errors)}")


def main() -> None:
    events = {machine.name: read_events(machine) for machine in MACHINES}
    samples = {machine.name: read_samples(machine) for machine in MACHINES}
    logs = {name: {machine.name: read_log(machine / f"{name}.hlog") for machine in MACHINES if (machine / f"{name}.hlog").exists()}
            for name in ("main", "hot", "default_policy", "trades", "drop", "market", "ramp")}
    node_names = [name for name in events if "node_started" in events[name]]
    founder_names = [name for name in node_names if events[name]["node_started"] < 0]

    for name in logs:
        print_reports(name)
    floors = [re.findall(r"(\d+) ops/s.*CAS p50=(\S+) p99=(\S+)", (machine / "floor").read_text()) for machine in MACHINES if machine.name in logs["main"]]
    for index, title in enumerate(("20,000 ops/s", "1,000 ops/s", "closed loop")):
        print(f"floor at {title}: ops/s, CAS p50, p99:", *(format_triple(float(rows[index][column]) for rows in floors if len(rows) > index) + ";" for column in range(3)),
              f"{sum(len(rows) > index for rows in floors)} replica sets")
    founded = min(machine["founded"] for machine in events.values() if "founded" in machine)
    print("founders healthy after init, s:", format_triple(events[name].get("node_healthy", 1e6) - founded for name in founder_names))
    print("preload, s:", format_triple(events[name]["preload_exited_0"] - events[name]["preload_started"] for name in logs["main"] if "preload_exited_0" in events[name]))
    print("joiners healthy, s:", format_triple(events[name].get("node_healthy", 1e6) - events[name]["node_started"] for name in node_names if name not in founder_names))
    print("GB of rows:", format_triple((2.5 * sum_samples(samples[name], range(50, 60))["row_disk_bytes"] / 1e9 for name in founder_names), 2))

    def get_measured_seconds(name: str) -> range:
        first_second = min(second for log in logs[name].values() for _, second in log)
        return range(first_second + 5, first_second + 25)

    last_second = min(max(second for _, second in log) for log in logs["main"].values())
    ramp_second = round(statistics.median([min(second for _, second in log) for log in logs["ramp"].values()] or [last_second]))
    phases = {"alone": range(55, 85), "with trades": range(110, 128), "drop": get_measured_seconds("drop"), "market": get_measured_seconds("market"),
              "node lost": range(LOSS_SECOND, LOSS_SECOND + 25), "node returns": range(LOSS_SECOND + 25, LOSS_SECOND + 50)}
    if logs["ramp"]:
        phases |= {"joins": range(275, last_second), "overload": range(ramp_second + 55, ramp_second + 85)}
    else:
        phases["after the return"] = range(LOSS_SECOND + 50, last_second)
    for title, seconds in phases.items():
        print(f"\n== {title}: {seconds}")
        for name, machine_logs in logs.items():
            if merge(machine_logs.values(), "all", seconds):
                print(f"  {name}: {format_load(list(machine_logs.values()), seconds)}")
        main_logs = logs["ramp" if title == "overload" else "main"]
        for share in (0.5, 0.99):
            latencies = {name: get_percentile_millis(merge([log], "conditional", seconds), share) for name, log in main_logs.items()}
            print(f"  CAS p{share * 100:.0f} of a generator: {format_triple(latencies.values())}; without and with request IDs:",
                  *(format_triple(list(latencies.values())[parity::2]) + ";" for parity in (0, 1)), "last:", *sorted(latencies, key=latencies.get)[-4:])
        error_counts = collections.Counter({name: merge([log], "failed", seconds).total() for name, log in main_logs.items()})
        print(f"  {len(+error_counts)} generators have errors; most:", *error_counts.most_common(5))
        print(f"  the lost node's generator: {format_load([list(main_logs.values())[int(sys.argv[3]) // 3]], seconds)}")
        print_machines("nodes", {name: sum_samples(samples[name], seconds) for name in founder_names}, "mean write in the node, ms")
        print_machines("generators", {name: sum_samples(samples[name], seconds) for name in main_logs}, "echo p50, ms")

    print("\n== timeline")
    for second in range(0, ramp_second + 95, 5):
        seconds = range(second, second + 5)
        for name in ("main", "ramp", "trades", "drop", "market"):
            if merge(logs[name].values(), "all", seconds):
                print(f"{second:4} {name:7} {format_load(list(logs[name].values()), seconds)}")


main()
