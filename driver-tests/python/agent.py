"""The Python driver's agent. resends/agent.py describes its arguments and input."""

import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import ConstantSpeculativeExecutionPolicy, FallthroughRetryPolicy
from cassandra.query import BatchStatement, PreparedStatement
from outcome_commands import OutcomeCommands

from rondo_plugin import enable_exactly_once


def open_session(host: str, port: int, options: list[str]) -> Session:
    delay_seconds = 0.01 if "quickspec" in options else 0.2 if "spec" in options else None
    profile = ExecutionProfile(
        speculative_execution_policy=ConstantSpeculativeExecutionPolicy(delay_seconds, 1) if delay_seconds else None,
        retry_policy=FallthroughRetryPolicy() if "noretry" in options else None,
    )
    profiles = {EXEC_PROFILE_DEFAULT: profile}
    cluster = Cluster([host], port=port, protocol_version=4, compression=False, execution_profiles=profiles)
    session = cluster.connect(wait_for_all_pools=True)
    if "outcomes" in options:
        return enable_exactly_once(session, resend_timeout=0.3)
    return enable_exactly_once(session) if "plugin" in options else session


def run_statements(session: Session, statements: dict[str, PreparedStatement], line: str) -> str:
    kind, *numbers = line.split()
    is_idempotent, first_key, value, count = map(int, numbers)
    for key in range(first_key, first_key + count):
        if kind == "batch":
            statement = BatchStatement().add(statements["plain"], [value, key])
        else:
            statement = statements[kind].bind([key] if kind in ("release", "read") else [value, key])
        statement.is_idempotent = bool(is_idempotent)
        result = session.execute(statement)
    return "ok" if kind not in ("cas", "release") or result.was_applied else "not-applied"


def execute_line(run_command: Callable[[str], str], line: str) -> None:
    tag, command = line.strip().split(" ", 1)
    try:
        outcome = run_command(command)
    except Exception as error:
        outcome = type(error).__name__
    os.write(sys.stdout.fileno(), f"@{tag} {outcome}\n".encode())


def main() -> None:
    host, port, options, statements_file = sys.argv[1:]
    session = open_session(host, int(port), options.split(","))
    definitions = (line.split(" ", 1) for line in Path(statements_file).read_text().splitlines())
    statements = {kind: session.prepare(text) for kind, text in definitions}
    has_outcomes = "outcomes" in options
    run_command = OutcomeCommands(session).run_command if has_outcomes else partial(run_statements, session, statements)
    print("@ready ok", flush=True)
    with ThreadPoolExecutor(64) as threads:
        for line in sys.stdin:
            threads.submit(execute_line, run_command, line)


if __name__ == "__main__":
    main()
