"""Exactly-once writes and hedged reads with the stock Python driver."""

import random
import re
import secrets
import time
from uuid import UUID

from cassandra import DriverException, FunctionFailure, RequestValidationException
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, NoHostAvailable, ResultSet, Session
from cassandra.connection import ConnectionException
from cassandra.policies import ConstantSpeculativeExecutionPolicy
from cassandra.protocol import IsBootstrappingErrorMessage, OverloadedErrorMessage, ServerError
from cassandra.query import SimpleStatement, Statement
from cassandra.util import unix_time_from_uuid1, uuid_from_time

HEDGE_DELAY_SECONDS = 0.02
ATTEMPT_TIMEOUT_SECONDS = 2.0
TRANSACTION_KEYWORD = re.compile(r"\bTRANSACTION\b", re.IGNORECASE)
REQUEST_ID_REUSE = "was already used for a different statement"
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
            speculative_execution_policy=ConstantSpeculativeExecutionPolicy(HEDGE_DELAY_SECONDS, max_attempts=2),
            request_timeout=ATTEMPT_TIMEOUT_SECONDS,
        )
        # Servers refuse request IDs that are too old or in the future, so the local wall clock is not used.
        cluster_time = self.read(SimpleStatement("SELECT now() FROM system.local")).one()[0]
        self._clock_offset_seconds: float = unix_time_from_uuid1(cluster_time) - time.monotonic()

    def generate_request_id(self) -> UUID:
        # Whoever guesses an ID can abort its request, and the driver's own random bits are predictable.
        return uuid_from_time(time.monotonic() + self._clock_offset_seconds, secrets.randbits(48), secrets.randbits(14))

    def read(self, statement: Statement) -> ResultSet:
        return self._execute_with_retries(statement, {})

    def write(self, statement: Statement, request_id: UUID, status_query: Statement) -> bool:
        """Returns whether `statement` was applied. Any error but UnknownOutcomeError means that it was not.

        `status_query` is `SELECT transaction_status(request_id)` on a partition that `statement` touches.
        """
        try:
            result = self._execute_with_retries(statement, {"request-id": request_id.bytes})
        except REQUEST_ERRORS as write_error:
            if REQUEST_ID_REUSE in str(write_error):
                raise  # The status would be that of the other statement.
            # An error describes one attempt. Another attempt may have been applied.
            status = self._query_status(request_id, status_query)
            if status == "ABORTED" or (status == "NOT_APPLIED" and isinstance(write_error, RequestValidationException)):
                raise
            return status == "APPLIED"
        # The result of BEGIN TRANSACTION does not say whether its IF was true.
        if TRANSACTION_KEYWORD.search(getattr(getattr(statement, "prepared_statement", statement), "query_string", "")):
            return self._query_status(request_id, status_query) == "APPLIED"
        return not result.current_rows or bool(result.one()[0])

    def _query_status(self, request_id: UUID, status_query: Statement) -> str:
        try:
            return str(self.read(status_query).one()[0])
        except REQUEST_ERRORS as error:
            raise UnknownOutcomeError(f"The outcome of request {request_id} is unknown") from error

    def _execute_with_retries(self, statement: Statement, payload: dict[str, bytes]) -> ResultSet:
        statement.is_idempotent = True
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                return self._session.execute(statement, custom_payload=payload, execution_profile=self._profile)
            except REQUEST_ERRORS as error:
                if isinstance(error, (RequestValidationException, FunctionFailure)) or time.monotonic() >= deadline:
                    raise
                time.sleep(random.uniform(0.01, 0.1))
