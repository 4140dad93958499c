"""Exactly-once writes and hedged reads with the stock Python driver."""

import random
import re
import secrets
import time
from itertools import islice
from queue import Empty, SimpleQueue
from uuid import UUID

from cassandra import DriverException, FunctionFailure, RequestValidationException
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, NoHostAvailable, ResponseFuture, ResultSet, Session
from cassandra.connection import ConnectionException
from cassandra.policies import FallthroughRetryPolicy, NoSpeculativeExecutionPolicy
from cassandra.protocol import IsBootstrappingErrorMessage, OverloadedErrorMessage, ServerError
from cassandra.query import SimpleStatement, Statement
from cassandra.util import unix_time_from_uuid1, uuid_from_time

HEDGE_DELAY_SECONDS = 0.02
MAX_HOSTS_PER_ATTEMPT = 3
ATTEMPT_TIMEOUT_SECONDS = 2.0
TRANSACTION_KEYWORD = re.compile(r"\bTRANSACTION\b", re.IGNORECASE)
REQUEST_ID_REUSE = "was already used for a different statement"
REJECTIONS = (RequestValidationException, FunctionFailure)
REQUEST_ERRORS = (
    DriverException,
    NoHostAvailable,
    ConnectionException,
    IsBootstrappingErrorMessage,
    OverloadedErrorMessage,
    ServerError,
)


class UnknownOutcomeError(Exception):
    """The write may have been applied. Send it again under the same request ID, or query its status later."""


class RondoClient:
    def __init__(self, session: Session, timeout_seconds: float = 10.0) -> None:
        self._session = session
        self._timeout_seconds = timeout_seconds
        self._profile: ExecutionProfile = session.execution_profile_clone_update(
            EXEC_PROFILE_DEFAULT,
            speculative_execution_policy=NoSpeculativeExecutionPolicy(),
            # If a request has `host`, the driver's retries on the "next host" go to that same host, with no delay.
            retry_policy=FallthroughRetryPolicy(),
            request_timeout=ATTEMPT_TIMEOUT_SECONDS,
        )
        # Servers refuse request IDs that are too old or in the future, so the local wall clock is not used.
        cluster_time = self.read(SimpleStatement("SELECT now() FROM system.local")).one()[0]
        self._clock_offset_seconds: float = unix_time_from_uuid1(cluster_time) - time.monotonic()

    def generate_request_id(self) -> UUID:
        # Whoever guesses an ID can abort its request, and the driver's own random bits are predictable.
        return uuid_from_time(time.monotonic() + self._clock_offset_seconds, secrets.randbits(48), secrets.randbits(14))

    def read(self, statement: Statement) -> ResultSet:
        """Returns the rows of all pages. Each page is a separate request, with its own hedges and retries."""
        page = self._execute_with_retries(statement, {})
        rows = list(page.current_rows)
        while page.has_more_pages:
            page = self._execute_with_retries(statement, {}, page.paging_state)
            rows.extend(page.current_rows)
        return ResultSet(page.response_future, rows)

    def write(self, statement: Statement, request_id: UUID, status_query: Statement) -> bool:
        """Returns whether `statement` was applied. Any error but UnknownOutcomeError means that this call did not apply it.

        `status_query` is `SELECT transaction_status(request_id)` on a partition that `statement` touches.
        """
        try:
            result = self._execute_with_retries(statement, {"request-id": request_id.bytes})
        except Exception as write_error:
            if REQUEST_ID_REUSE in str(write_error):
                raise  # The status would be that of the other statement.
            # An error describes one attempt. Another attempt may have been applied.
            status = self._query_status(request_id, status_query)
            if status == "ABORTED" or (status == "NOT_APPLIED" and isinstance(write_error, REJECTIONS)):
                raise
            return status == "APPLIED"
        if result.column_names and result.column_names[0] == "[applied]":
            return bool(result.one()[0])
        # A node of release 0.6.0 does not say whether the IF of a transaction was true.
        if TRANSACTION_KEYWORD.search(getattr(getattr(statement, "prepared_statement", statement), "query_string", "")):
            return self._query_status(request_id, status_query) == "APPLIED"
        return True

    def _query_status(self, request_id: UUID, status_query: Statement) -> str:
        try:
            return str(self.read(status_query).one()[0])
        except Exception as error:
            raise UnknownOutcomeError(f"The outcome of request {request_id} is unknown") from error

    def _execute_with_retries(
        self, statement: Statement, payload: dict[str, bytes], paging_state: bytes | None = None
    ) -> ResultSet:
        statement.is_idempotent = True
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                return self._execute_with_hedges(statement, payload, paging_state)
            except REQUEST_ERRORS as error:
                if isinstance(error, REJECTIONS) or time.monotonic() >= deadline:
                    raise
                time.sleep(random.uniform(0.01, 0.1))

    def _execute_with_hedges(self, statement: Statement, payload: dict[str, bytes], paging_state: bytes | None) -> ResultSet:
        """The driver's speculative executions share one future, whose rows and paging state each late answer overwrites."""
        plan = self._profile.load_balancing_policy.make_query_plan(self._session.keyspace, statement)
        hosts = list(islice(plan, MAX_HOSTS_PER_ATTEMPT))
        answers: SimpleQueue[ResponseFuture | Exception] = SimpleQueue()
        error: Exception = NoHostAvailable("The query plan has no host", {})
        pending_count = 0
        while (hosts or pending_count) and not isinstance(error, REJECTIONS):
            if hosts:
                future = self._session.execute_async(
                    statement,
                    custom_payload=payload,
                    execution_profile=self._profile,
                    paging_state=paging_state,
                    host=hosts.pop(0),
                )
                future.add_callbacks(lambda _, answered: answers.put(answered), answers.put, callback_args=(future,))
                pending_count += 1
            try:
                answer = answers.get(timeout=HEDGE_DELAY_SECONDS if hosts else None)
            except Empty:
                continue
            if isinstance(answer, ResponseFuture):
                return answer.result()
            error = answer
            pending_count -= 1
        raise error
