"""Controls an agent: a process with one session of a real driver.

An agent takes the arguments HOST PORT OPTIONS STATEMENTS_FILE. It runs its input lines
`TAG KIND IDEMPOTENT KEY VALUE COUNT` concurrently, each for COUNT keys from KEY on, and prints `@TAG OUTCOME`.
OPTIONS is a comma-separated list:

- `plugin`: use the exactly-once plug-in.
- `outcomes`: run the input lines of outcomes.py instead.
- `spec`, `quickspec`: speculative execution after 200 ms or 10 ms.
- `noretry`: a retry policy that never retries.
- `stockretry`: gocql's SimpleRetryPolicy.
- `version`: gocql with another CQL version.
- `unknown`: the proxy replaces the driver's name.
- `addresses`: the proxy uses another source address for each node.
"""

from __future__ import annotations

import asyncio
import itertools
import os
import re
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from resends.database import HOSTS, allocate_key
from resends.frames import Request
from resends.proxy import Connection, Handler, Proxy, start_task

DRIVERS = ("java", "python", "node", "gocql")

_SOURCE_DIRECTORY = Path(__file__).parent
_BUILD_DIRECTORY = Path(os.environ["RONDO_DRIVER_BUILD"])
_COMMANDS = {
    "java": [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx192m", "-XX:+UseSerialGC", "io.rondo.drivertests.Agent"],
    "python": [sys.executable, str(_SOURCE_DIRECTORY.parent / "python/agent.py")],
    "node": ["node", str(_BUILD_DIRECTORY / "node/agent.js")],
    "gocql": [str(_BUILD_DIRECTORY / "go-agent")],
}
_ports = itertools.count(19100)


class AgentProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process
        self.outcomes: dict[str, asyncio.Future[str]] = {"ready": asyncio.Future()}
        self._tags = itertools.count()

    async def read_outcomes(self) -> None:
        assert self.process.stdout
        async for line in self.process.stdout:
            if line.startswith(b"@"):
                tag, outcome = line[1:].decode().split()
                self.outcomes.pop(tag).set_result(outcome)
        for pending in self.outcomes.values():
            if not pending.done():
                pending.set_exception(RuntimeError(f"An agent has exited; see {_BUILD_DIRECTORY}/agents.log"))

    async def execute_statement(self, kind: str, key: int, value: int, *, is_idempotent: bool, count: int = 1) -> str:
        """Return `ok`, `not-applied`, or the name of the error."""
        return await self.execute_line(f"{kind} {int(is_idempotent)} {key} {value} {count}")

    async def execute_line(self, line: str) -> str:
        assert self.process.stdin
        tag = str(next(self._tags))
        outcome = self.outcomes[tag] = asyncio.Future[str]()
        self.process.stdin.write(f"{tag} {line}\n".encode())
        return await asyncio.wait_for(outcome, 120)


@asynccontextmanager
async def start_process(driver: str, port: int, options: list[str]) -> AsyncIterator[AgentProcess]:
    arguments = [HOSTS[0], str(port), ",".join(options), str(_SOURCE_DIRECTORY / "statements.txt")]
    with (_BUILD_DIRECTORY / "agents.log").open("a") as log:
        process = await asyncio.create_subprocess_exec(
            *_COMMANDS[driver], *arguments, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=log
        )
    try:
        agent = AgentProcess(process)
        start_task(agent.read_outcomes())
        await asyncio.wait_for(agent.outcomes["ready"], 90)
        yield agent
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


class Agent:
    """An agent behind its own proxy. Its `name` is DRIVER or DRIVER:OPTIONS."""

    process: AgentProcess

    def __init__(self, name: str, skew_micros: int, source_address: str) -> None:
        self.name = name
        self.driver, _, self.options = name.partition(":")
        self.restamp: Callable[[int], int] = lambda timestamp: timestamp + skew_micros
        self.faults_by_key: dict[int, Handler] = {}
        self.frame_counts: Counter[int] = Counter()
        # For each key, the values and the timestamp of every write frame.
        self.stamped_values_by_key: defaultdict[int, set[tuple[bytes, ...]]] = defaultdict(set)
        self.proxy = Proxy(
            HOSTS,
            next(_ports),
            self._handle_request,
            None if "addresses" in self.options else source_address,
            renames_driver="unknown" in self.options,
        )

    def get_plain_kinds(self) -> list[str]:
        """Return the forms in which this driver sends an unconditional write."""
        return ["plain", *{"java": ["text"], "gocql": ["map"]}.get(self.driver, [])]

    async def write_row(self, kind: str, key: int, value: int = 1, *, is_idempotent: bool = True) -> str:
        return await self.process.execute_statement(kind, key, value, is_idempotent=is_idempotent)

    async def wait_for_connections(self, send_request: Callable[[], Awaitable[str]], count: int) -> None:
        """Wait until the driver has `count` connections, and one to each node. Some connect only for a request."""
        for _ in range(40):
            hosts = [connection.host for connection in self.proxy.connections if not connection.client.is_closing()]
            if set(hosts) == set(HOSTS) and len(hosts) >= count:
                break
            await send_request()
            await asyncio.sleep(0.1)

    async def warm_up_connections(self) -> None:
        """Wait until the driver has a control connection and one to each node, then use them."""
        await self.wait_for_connections(lambda: self.write_row("plain", allocate_key()), len(HOSTS) + 1)
        for kind in ["plain", "cas", "counter", "batch", *(["map"] if self.driver == "gocql" else [])]:
            for _ in range(6):
                await self.write_row(kind, allocate_key(), is_idempotent=False)

    async def _handle_request(self, connection: Connection, request: Request) -> None:
        if request.has_timestamp:
            (timestamp,) = struct.unpack(">q", request.frame[-8:])
            request.frame = request.frame[:-8] + struct.pack(">q", self.restamp(timestamp))
        handler: Handler = Connection.forward_request
        if request.text.startswith(("UPDATE", "INSERT", "DELETE")):
            key = int.from_bytes(request.values[-1]) if request.values else int(re.findall(r"k=(\d+)", request.text)[0])
            self.frame_counts[key] += 1
            if request.has_timestamp:
                self.stamped_values_by_key[key].add((*request.values, request.frame[-8:]))
            handler = self.faults_by_key.get(key, handler)
        await handler(connection, request)


@asynccontextmanager
async def start_agent(
    name: str, skew_micros: int = 0, source_address: str = HOSTS[0], *, has_plugin: bool
) -> AsyncIterator[Agent]:
    agent = Agent(name, skew_micros, source_address)
    options = [agent.options, "plugin" if has_plugin else ""]
    try:
        await agent.proxy.start_listeners()
        async with start_process(agent.driver, agent.proxy.port, options) as agent.process:
            if "outcomes" not in agent.options:
                await agent.warm_up_connections()
            yield agent
    finally:
        agent.proxy.close_sockets()
