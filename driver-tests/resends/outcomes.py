"""The cases that every plug-in must pass: whatever it reports about a write agrees with the data.

With the option `outcomes`, an agent has a resend timeout of 300 ms, and runs the input lines
`TAG COMMAND FORM IDEMPOTENT KEY STATEMENTS`. FORM is `prepared`, or `other` for the driver's second way to bind values.
The last of the statements has one marker, for a mutable buffer with the 4 bytes of KEY.

- `write` prints `ok`, `unknown` or the name of another error. Several statements, separated by `;`, are a batch.
- `overwrite` adds 1 to the last byte of the buffer of that write.
- `inspect` prints the status of that write after `unknown`, and otherwise how many rows the application has received.
- `read` prints the first column of all rows, which it fetches in pages of two.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

from resends import frames
from resends.agent import Agent, start_agent
from resends.context import Context
from resends.database import HOSTS, allocate_key
from resends.frames import ErrorCode, Request
from resends.proxy import Connection

_CREDIT = "UPDATE resends.wallets SET coins = coalesce(coins, 0) + 1 WHERE k = ?"
_RETURNING_CREDIT = f"{_CREDIT} RETURNING coins"
_BATCH = f"INSERT INTO resends.flags (k) VALUES (-1);{_CREDIT}"
_TABLE_BATCH = f"INSERT INTO {{table}} (k, note) VALUES (7, 'gift');{_CREDIT}"
_FORMS = ("prepared", "other")
_ROW_COUNT = 7

# A driver may wait for a held response until its own timeout.
_MAX_HOLD_SECONDS = 1

_table_numbers = itertools.count(allocate_key())

type Action = Callable[[Execution, Connection, Request], Awaitable[None]]


@dataclass(frozen=True)
class Case:
    """`actions` handle the copies of a write in turn, and the last also handles all further ones."""

    name: str
    actions: tuple[Action, ...]
    statements: str = _RETURNING_CREDIT
    form: str = "prepared"
    is_idempotent: bool = False
    expected_outcomes: tuple[str, ...] = ("ok", "unknown")
    initial_coins: int = 0
    delays_transaction_id: bool = False
    schema_changes: tuple[str, ...] = ()


@dataclass
class Execution:
    agent: Agent
    case: Case
    key: int = field(default_factory=allocate_key)
    has_returned: asyncio.Event = field(default_factory=asyncio.Event)
    copy_count: int = 0
    tasks: list[asyncio.Task[None]] = field(default_factory=list)

    async def run_command(self, command: str, statements: str = "-") -> str:
        line = f"{command} {self.case.form} {int(self.case.is_idempotent)} {self.key} {statements}"
        return await self.agent.process.execute_line(line)

    async def inject_fault(self, connection: Connection, request: Request) -> None:
        mode = request.payload.get(b"request-mode")
        if mode == frames.MODE_IDENTIFY and self.case.delays_transaction_id and not self.has_returned.is_set():
            await lose_request(self, connection, request)
        elif mode == frames.MODE_AUTOMATIC:
            action = self.case.actions[min(self.copy_count, len(self.case.actions) - 1)]
            self.copy_count += 1
            self.tasks.append(asyncio.ensure_future(action(self, connection, request)))
        else:
            await connection.forward_request(request)


async def forward_request(_: Execution, connection: Connection, request: Request) -> None:
    await connection.forward_request(request)


async def lose_request(_: Execution, connection: Connection, request: Request) -> None:
    connection.send_response(frames.create_write_timeout(request))


async def lose_response(_: Execution, connection: Connection, request: Request) -> None:
    response = await connection.call_node(request.frame)
    connection.send_response(response if frames.is_unprepared(response) else frames.create_write_timeout(request))


async def overwrite_variable(execution: Execution, connection: Connection, request: Request) -> None:
    await execution.run_command("overwrite")
    await lose_response(execution, connection, request)


async def close_connection(_: Execution, connection: Connection, request: Request) -> None:
    await connection.call_node(request.frame)
    connection.client.close()


async def hold_response(execution: Execution, connection: Connection, request: Request) -> None:
    response = await connection.call_node(request.frame)
    with suppress(TimeoutError):
        await asyncio.wait_for(execution.has_returned.wait(), _MAX_HOLD_SECONDS)
    connection.send_response(response)


async def corrupt_response(_: Execution, connection: Connection, request: Request) -> None:
    connection.send_response(frames.corrupt_result(await connection.call_node(request.frame)))


async def report_unknown_statement(_: Execution, connection: Connection, request: Request) -> None:
    connection.send_response(frames.create_unprepared(request, b"no such statement"))


def refuse_with(code: ErrorCode) -> Action:
    async def refuse_request(_: Execution, connection: Connection, request: Request) -> None:
        connection.send_response(frames.create_refusal(request, code))

    return refuse_request


def list_cases(driver: str) -> list[Case]:
    unknown = ("unknown",)
    actions: tuple[Action, ...]
    cases = [
        Case("no copy runs", (lose_request,), expected_outcomes=unknown),
        Case("result cannot be decoded", (corrupt_response, forward_request)),
    ]
    for form, statements in itertools.product(_FORMS, (_RETURNING_CREDIT, _BATCH)):
        suffix = f"{form}{' batch' * (statements == _BATCH)}"
        cases += [
            Case(
                f"variable is reused after the call, {suffix}",
                (lose_response,),
                statements,
                form,
                expected_outcomes=unknown,
                delays_transaction_id=True,
            ),
            Case(f"result exceeds 32 bits, {suffix}", (forward_request,), statements, form, initial_coins=1 << 40),
        ]
        # A call of gocql is synchronous.
        if driver != "gocql":
            actions = (overwrite_variable, forward_request)
            cases.append(Case(f"variable is reused during the call, {suffix}", actions, statements, form))
    for statements, index in itertools.product((_RETURNING_CREDIT, _BATCH), range(5)):
        actions = (refuse_with(ErrorCode.UNAVAILABLE), forward_request)
        name = f"first node refuses execution {index}{' of a batch' * (statements == _BATCH)}"
        cases.append(Case(name, actions, statements, expected_outcomes=("ok",)))
    for code in ErrorCode:
        actions = (close_connection, refuse_with(code))
        cases.append(Case(f"connection closes, then {code.name}", actions, is_idempotent=True))
    for name, changes in {
        "column is dropped": ("ALTER TABLE {table} DROP note",),
        "table is dropped": ("DROP TABLE {table}",),
        "table gets another key": ("DROP TABLE {table}", "CREATE TABLE {table} (k bigint PRIMARY KEY, note text)"),
    }.items():
        cases.append(Case(name, (lose_response,), _TABLE_BATCH, delays_transaction_id=True, schema_changes=changes))
    return cases


def list_speculation_cases() -> list[Case]:
    later_actions: dict[str, tuple[Action, ...]] = {
        "a result": (forward_request,),
        "an unknown statement": (report_unknown_statement, forward_request),
        **{code.name: (refuse_with(code),) for code in ErrorCode},
    }
    return [
        Case(f"late response, and the copy gets {name}", (hold_response, *actions), is_idempotent=True)
        for name, actions in later_actions.items()
    ]


async def warm_up_connections(agent: Agent) -> None:
    agent.proxy.handler = Connection.forward_request
    await agent.wait_for_connections(
        lambda: agent.process.execute_line(f"write prepared 0 {allocate_key()} {_RETURNING_CREDIT}"),
        # The control connection of Node.js is one of its pool.
        len(HOSTS) + (agent.driver != "node"),
    )


async def check_write(context: Context, agent: Agent, case: Case) -> None:
    database, execution, table = context.database, Execution(agent, case), f"resends.t{next(_table_numbers)}"
    await database.write_coins(execution.key, case.initial_coins)
    if case.schema_changes:
        await database.execute_statement(f"CREATE TABLE {table} (k int PRIMARY KEY, note text)")
    agent.proxy.handler = execution.inject_fault

    outcome = await execution.run_command("write", case.statements.format(table=table))
    execution.has_returned.set()
    await execution.run_command("overwrite")
    await asyncio.gather(*execution.tasks)
    for change in case.schema_changes:
        await database.execute_statement(change.format(table=table))
    await warm_up_connections(agent)

    report = await execution.run_command("inspect")
    credit_count = await database.read_coins(execution.key) - case.initial_coins
    expected_counts = {"ok": 1, "unknown": {"APPLIED": 1, "ABORTED": 0}.get(report)}
    is_correct = (
        outcome in case.expected_outcomes
        and credit_count == expected_counts[outcome]
        and (outcome != "ok" or report == str(int("RETURNING" in case.statements)))
        and await database.read_coins(execution.key + 1) == 0
    )
    details = f"{outcome} {report} credits={credit_count} copies={execution.copy_count}"
    context.report_verdict(agent, case.name, details, is_correct=is_correct)


async def check_pages(context: Context, agent: Agent) -> None:
    """The first response for each page arrives after the request for the next one."""
    key = allocate_key()
    for index in range(_ROW_COUNT):
        await context.database.execute_statement(f"INSERT INTO resends.items (k, c) VALUES (0x{key:08x}, {index})")
    releases_by_page: dict[bytes, asyncio.Event] = {}

    async def hold_first_response(connection: Connection, request: Request) -> None:
        page = request.frame[frames.HEADER_LENGTH : -8 if request.has_timestamp else None]
        response = await connection.call_node(request.frame)
        if "resends.items" in request.text and page not in releases_by_page and not frames.is_unprepared(response):
            for release in releases_by_page.values():
                release.set()
            await releases_by_page.setdefault(page, asyncio.Event()).wait()
        connection.send_response(response)

    agent.proxy.handler = hold_first_response
    rows = await agent.process.execute_line(f"read prepared 1 {key} SELECT c FROM resends.items WHERE k = ?")
    is_correct = rows == ",".join(map(str, range(_ROW_COUNT)))
    context.report_verdict(agent, "late response for each page", rows, is_correct=is_correct)


async def run_outcomes(context: Context, name: str) -> None:
    async with start_agent(name, has_plugin=True) as agent:
        await warm_up_connections(agent)
        is_speculative = "spec" in agent.options
        for case in list_speculation_cases() if is_speculative else list_cases(agent.driver):
            await check_write(context, agent, case)
        if is_speculative:
            await check_pages(context, agent)
