"""Measures the CPU time for each request in the driver's process and in the nodes, with and without its plug-in."""

import asyncio
import os
import statistics
import sys
from collections import defaultdict

import psutil

from resends.agent import DRIVERS, AgentProcess, start_process
from resends.database import Database
from resends.proxy import NODE_PORT

_THREAD_COUNT = 32
_REQUESTS_PER_THREAD = 400
_WARM_UP_ROUND_COUNT = 3
_ROUND_COUNT = 5


def get_cpu_micros(processes: list[psutil.Process]) -> float:
    return 1e6 * sum(sum(process.cpu_times()[:2]) for process in processes)


async def measure_round(agent: AgentProcess, nodes: list[psutil.Process], kind: str, value: int) -> list[float]:
    """Return the CPU microseconds for each request in `agent` and in `nodes`."""
    groups = [[psutil.Process(agent.process.pid)], nodes]
    start_micros = [get_cpu_micros(group) for group in groups]
    outcomes = await asyncio.gather(
        *(
            agent.execute_statement(
                kind, index * _REQUESTS_PER_THREAD, value, is_idempotent=False, count=_REQUESTS_PER_THREAD
            )
            for index in range(_THREAD_COUNT)
        )
    )
    assert set(outcomes) == {"ok"}, outcomes
    request_count = _THREAD_COUNT * _REQUESTS_PER_THREAD
    return [(get_cpu_micros(group) - start) / request_count for group, start in zip(groups, start_micros, strict=True)]


async def measure_driver(driver: str, nodes: list[psutil.Process]) -> None:
    async with start_process(driver, NODE_PORT, []) as stock, start_process(driver, NODE_PORT, ["plugin"]) as plugin:
        samples: defaultdict[str, list[list[float]]] = defaultdict(list)
        for round_index in range(_WARM_UP_ROUND_COUNT + _ROUND_COUNT):
            for operation, kind in (("write", "column"), ("read", "read")):
                for name, agent in (("stock", stock), ("plug-in", plugin)):
                    # No write repeats an earlier one, which a node could take for a copy.
                    value = agent.process.pid * 100 + round_index
                    samples[f"{operation:6}{name:8}"].append(await measure_round(agent, nodes, kind, value))
    for label, rounds in samples.items():
        client, server = (
            f"{statistics.median(micros):5.1f} us ({min(micros):.1f} to {max(micros):.1f})"
            for micros in zip(*rounds[_WARM_UP_ROUND_COUNT:], strict=True)
        )
        print(f"{driver:7}{label} client {client}  nodes {server}", flush=True)


def main() -> None:
    Database()
    cluster_directory = os.environ["RONDO_CLUSTER"]
    nodes = [
        process
        for process in psutil.process_iter(["cmdline"])
        if any(cluster_directory in argument for argument in process.info["cmdline"] or [])
    ]
    for driver in sys.argv[1:] or DRIVERS:
        asyncio.run(measure_driver(driver, nodes))


if __name__ == "__main__":
    main()
