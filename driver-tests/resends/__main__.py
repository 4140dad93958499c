"""Runs the resend scenarios. Prints ok, residue or FAILED for each, and exits with 1 after a FAILED."""

import argparse
import asyncio
import re
import sys
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from dataclasses import dataclass

from resends.agent import DRIVERS, start_agent
from resends.context import HOUR_MICROS, Context
from resends.database import Database
from resends.faults import run_faults, run_stalls
from resends.outages import run_outages
from resends.outcomes import run_outcomes
from resends.patterns import run_patterns, run_timestamps

_OVERWRITER_SKEWS_MICROS = {"other": 0, "slow": -HOUR_MICROS, "fast": HOUR_MICROS, "120 ms slow": -120_000}
_SHORT_SELECTION = r"(faults \w+(:spec)?|patterns \w+|outcomes .*)$"


@dataclass(frozen=True)
class Suite:
    name: str
    run_agent: Callable[[Context, str], Awaitable[None]]
    agent_names: list[str]
    concurrency: int = 1


def list_suites(*, has_plugin: bool) -> list[Suite]:
    # Stock gocql resends nothing by default.
    fault_agents = [driver for driver in DRIVERS if has_plugin or driver != "gocql"]
    fault_agents += [f"{driver}:spec" for driver in DRIVERS]
    fault_agents += ["gocql:spec,version", "gocql:spec,addresses", "gocql:stockretry"]
    fault_agents += ["java:spec,unknown", "node:spec,unknown"]
    outcome_agents = [f"{driver}:outcomes{options}" for options in ("", ",spec") for driver in DRIVERS]
    return [
        Suite("outcomes", run_outcomes, outcome_agents if has_plugin else [], concurrency=8),
        Suite("faults", run_faults, fault_agents, concurrency=6),
        Suite("stalls", run_stalls, [*(f"{driver}:quickspec" for driver in DRIVERS), "gocql:quickspec,addresses"]),
        Suite("patterns", run_patterns, [*DRIVERS, "java:noretry", "python:noretry", "node:noretry"]),
        Suite("timestamps", run_timestamps, ["java", "node", "gocql"]),
        Suite("outages", run_outages, list(DRIVERS) if has_plugin else []),
    ]


async def run_suite(context: Context, suite: Suite, selection: re.Pattern[str]) -> None:
    semaphore = asyncio.Semaphore(suite.concurrency)

    async def run_agent(name: str) -> None:
        async with semaphore:
            await suite.run_agent(context, name)

    await asyncio.gather(*(run_agent(name) for name in suite.agent_names if selection.search(f"{suite.name} {name}")))


async def run_suites(context: Context, selection: re.Pattern[str]) -> None:
    async with AsyncExitStack() as stack:
        for name, skew_micros in _OVERWRITER_SKEWS_MICROS.items():
            overwriter = start_agent("python", skew_micros, has_plugin=context.has_plugin)
            context.overwriters[name] = await stack.enter_async_context(overwriter)
        for suite in list_suites(has_plugin=context.has_plugin):
            await run_suite(context, suite, selection)


def main() -> int:
    parser = argparse.ArgumentParser(prog="driver-tests/run scenarios", description=__doc__)
    parser.add_argument("--plugins", action="store_true", help="use the plug-ins, and allow no error and no residue")
    group = parser.add_mutually_exclusive_group()
    group.add_argument("--only", type=re.compile, default="", help="a regular expression for 'SUITE DRIVER:OPTIONS'")
    group.add_argument("--short", action="store_true", help=f"the same as --only '{_SHORT_SELECTION}'")
    arguments = parser.parse_args()

    context = Context(Database(), arguments.plugins)
    asyncio.run(run_suites(context, re.compile(_SHORT_SELECTION) if arguments.short else arguments.only))
    if not context.verdict_counts:
        parser.error(f"--only '{arguments.only.pattern}' selects no scenario")
    print("total", dict(context.verdict_counts))
    return 1 if context.verdict_counts["FAILED"] else 0


sys.exit(main())
