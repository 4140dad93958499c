"""A scenario for the plug-ins in which real nodes are paused and killed."""

import asyncio
import os
from collections import Counter
from pathlib import Path

from resends.agent import Agent, start_agent
from resends.context import Context
from resends.database import allocate_key
from resends.proxy import start_task

_RONDO = Path(__file__).parents[2] / "bin/rondo"
_THREAD_COUNT = 8

# Longer than the default request timeout of every driver.
_PAUSE_SECONDS = 13


async def control_node(action: str, node_number: int) -> None:
    arguments = ["cluster", action, "--dir", os.environ["RONDO_CLUSTER"], "--node", str(node_number)]
    process = await asyncio.create_subprocess_exec(_RONDO, *arguments, stdout=asyncio.subprocess.DEVNULL)
    assert await process.wait() == 0, f"rondo {' '.join(arguments)} has failed"


async def inject_outages() -> None:
    await control_node("pause", 2)
    await asyncio.sleep(_PAUSE_SECONDS)
    await control_node("resume", 2)
    await control_node("kill", 2)
    await control_node("restart", 2)


async def check_increments(context: Context, agent: Agent) -> None:
    """Every increment of a counter must succeed, and must be applied once."""
    first_key = allocate_key()
    keys = range(first_key, first_key + _THREAD_COUNT)
    outcomes: Counter[str] = Counter()
    outages = start_task(inject_outages())

    async def increment_counter(key: int) -> None:
        while not outages.done():
            outcomes[await agent.write_row("counter", key, is_idempotent=False)] += 1

    await asyncio.gather(outages, *map(increment_counter, keys))
    total = sum([await context.database.read_value(key, "counter") or 0 for key in keys])
    details = f"{dict(outcomes)} total={total}"
    context.report_verdict(agent, "a node is paused, then killed", details, is_correct=outcomes == Counter(ok=total))


async def run_outages(context: Context, name: str) -> None:
    async with start_agent(name, has_plugin=True) as agent:
        await check_increments(context, agent)
