"""Status queries, and the error that calls for one."""

from __future__ import annotations

import enum
from collections.abc import Callable
from uuid import UUID

from cassandra import DriverException
from cassandra.cluster import ResponseFuture, Session
from cassandra.query import SimpleStatement

from rondo_plugin._queries import start_query

_STATUS_QUERY = SimpleStatement("SELECT status FROM system.transactions WHERE id = %s", is_idempotent=True)


class TransactionStatus(enum.Enum):
    """The answer to a status query, which is final."""

    APPLIED = "APPLIED"
    """The write was applied once."""

    NOT_APPLIED = "NOT_APPLIED"
    """The write ran without an effect, because of a false condition or an error in its evaluation."""

    ABORTED = "ABORTED"
    """The write has not run, and the status query has ensured that it never will."""


def start_status_query(session: Session, transaction_id: str) -> ResponseFuture:
    """Start the query whose only value is the name of the `TransactionStatus` of `transaction_id`."""
    return start_query(session, _STATUS_QUERY, [transaction_id])


def get_status(session: Session, transaction_id: str) -> TransactionStatus:
    """Return the final status of the write with `transaction_id`, and abort it if it has not run."""
    return TransactionStatus(start_status_query(session, transaction_id).result().one()[0])


class UnknownOutcomeError(DriverException):
    """A write may have been applied, or may be applied later. Executing its statement again is a new write.

    Attributes:
        request_id: The ID that the plug-in has generated. A `USING REQUEST_ID` clause takes precedence over it.
        transaction_id: The argument for `get_status` in any process, or None if no node was reachable to compute it.
    """

    def __init__(
        self,
        request_id: UUID,
        transaction_id: str | None,
        last_error: str,
        query_status: Callable[[], TransactionStatus] | None = None,
    ) -> None:
        subject = f"transaction {transaction_id}" if transaction_id else f"request {request_id}"
        super().__init__(f"The outcome of {subject} is unknown; last error: {last_error}")
        self.request_id = request_id
        self.transaction_id = transaction_id
        self._last_error = last_error
        self._query_status = query_status

    def get_status(self) -> TransactionStatus:
        """Return the final status, and abort the write if it has not run.

        Blocks, so do not call it in a callback of the driver. Raises the driver's error if no majority of the
        replicas answers; the call can be repeated.
        """
        if self._query_status is None:
            raise RuntimeError("An unpickled error has no session; call get_status(session, error.transaction_id)")
        return self._query_status()

    def __reduce__(self) -> tuple[type[UnknownOutcomeError], tuple[UUID, str | None, str]]:
        return UnknownOutcomeError, (self.request_id, self.transaction_id, self._last_error)
