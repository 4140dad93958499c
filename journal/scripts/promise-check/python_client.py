"""Usage: python_client.py HOST plain|plugin

Executes the statements that PythonClient.java sends as JSON lines, through the stock driver, and prints their answers.
"""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cassandra import InvalidRequest, OperationTimedOut, ReadTimeout, WriteTimeout
from cassandra.cluster import Cluster, NoHostAvailable
from cassandra.policies import ConstantReconnectionPolicy
from cassandra.protocol import ServerError
from cassandra.query import dict_factory

from rondo_plugin import UnknownOutcomeError, enable_exactly_once

REFUSALS = {"Unavailable", "OverloadedErrorMessage", "IsBootstrappingErrorMessage"}

has_plugin = sys.argv[2] == "plugin"
session = Cluster([sys.argv[1]], reconnection_policy=ConstantReconnectionPolicy(1, None)).connect()
session.row_factory = dict_factory
if has_plugin:
    enable_exactly_once(session)
statements: dict[str, Any] = {}
executor = ThreadPoolExecutor(64)
output_lock = threading.Lock()


def print_answer(number: int, outcome: str, rows: Any = None, error: str = "") -> None:
    numeric_rows = [{name: int(value) for name, value in row.items() if value is not None} for row in rows or []]
    with output_lock:
        answer = {"outcome": outcome, "rows": numeric_rows, "error": error}
        print(json.dumps({"number": number, "answer": answer}), flush=True)


def resolve_status(number: int, error: UnknownOutcomeError) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            return print_answer(number, error.get_status().name, error=str(error))
        except Exception:
            time.sleep(0.2)
    return print_answer(number, "UNKNOWN", error=str(error))


def handle_error(error: Exception, number: int, future: Any) -> None:
    if isinstance(error, UnknownOutcomeError):
        executor.submit(resolve_status, number, error)
        return
    causes = list(error.errors.values()) if isinstance(error, NoHostAvailable) else [error]
    if any(isinstance(cause, InvalidRequest | ServerError) for cause in causes):
        outcome = "INVALID"
    elif has_plugin:
        outcome = "REFUSED"
    elif isinstance(error, OperationTimedOut | ReadTimeout | WriteTimeout):
        outcome = "UNKNOWN"
    else:
        refusal_count = sum(type(cause).__name__ in REFUSALS for cause in causes)
        outcome = "REFUSED" if refusal_count >= len(future.attempted_hosts) else "UNKNOWN"
    print_answer(number, outcome, error=repr(error))


def execute_request(request: dict[str, Any]) -> None:
    number, cql = request["number"], request["cql"]
    try:
        if cql not in statements:
            statements[cql] = session.prepare(cql)
        future = session.execute_async(statements[cql], request["arguments"])
    except Exception as error:
        print_answer(number, "INVALID" if isinstance(error, InvalidRequest) else "REFUSED", error=repr(error))
        return
    future.add_callbacks(
        lambda rows: print_answer(number, "RESULT", rows), lambda error: handle_error(error, number, future)
    )


for line in sys.stdin:
    next_request = json.loads(line)
    if next_request["cql"] in statements:
        execute_request(next_request)
    else:
        executor.submit(execute_request, next_request)
session.cluster.shutdown()
