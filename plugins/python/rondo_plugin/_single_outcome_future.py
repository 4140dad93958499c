"""A future of the driver that ignores late responses, and whose further requests have futures of their own."""

from __future__ import annotations

from concurrent.futures import Future
from typing import Any

from cassandra.cluster import ResponseFuture

_RESPONSE_ATTRIBUTES = ("coordinator_host", "_col_names", "_col_types", "_paging_state", "_warnings", "_custom_payload")

# None would make the driver try the next node.
_UNUSED_STREAM_ID = -1


class SingleOutcomeFuture(ResponseFuture):
    """Is itself the first attempt of its request, which ends once.

    In the driver, all copies of a request share one future, and each response or timeout completes it again.
    """

    _query_traces: list[Any] | None
    _has_first_attempt_ended = False

    _copy_count = 0
    """How often the first attempt may have been sent. It rises before a frame leaves, and so before its response."""

    def _try_end_first_attempt(self) -> bool:
        with self._callback_lock:
            had_ended, self._has_first_attempt_ended = self._has_first_attempt_ended, True
        return not had_ended

    def _query(self, host: Any, message: Any = None, cb: Any = None) -> int | None:
        # The driver passes a message only for a PREPARE.
        copy_count = int(message is None)
        with self._callback_lock:
            if self._has_first_attempt_ended:
                return _UNUSED_STREAM_ID
            self._copy_count += copy_count
        stream_id: int | None = super()._query(host, message, cb)
        if stream_id is None:
            with self._callback_lock:
                self._copy_count -= copy_count
        return stream_id

    def _on_timeout(self, _attempts: int = 0) -> None:
        if not self._has_first_attempt_ended:
            super()._on_timeout(_attempts)

    def _set_result(self, host: Any, connection: Any, pool: Any, response: Any) -> None:
        if not self._has_first_attempt_ended:
            super()._set_result(host, connection, pool, response)
        elif pool:
            pool.return_connection(connection)

    def _set_final_result(self, response: Any) -> None:
        if self._try_end_first_attempt():
            super()._set_final_result(response)

    def _set_final_exception(self, response: BaseException) -> None:
        if self._try_end_first_attempt():
            self._cancel_timer()
            self._handle_first_error(response)

    def _handle_first_error(self, error: BaseException) -> None:
        self._finish_with_error(error)

    def _finish_with_error(self, error: BaseException) -> None:
        super()._set_final_exception(error)

    def _finish_with_result(self, attempt: ResponseFuture) -> None:
        for name in _RESPONSE_ATTRIBUTES:
            setattr(self, name, getattr(attempt, name))
        self._query_traces = (self._query_traces or []) + (attempt._query_traces or [])
        super()._set_final_result(attempt._final_result)

    def _create_attempt(self, message: Any, speculative_execution_plan: Any = None) -> ResponseFuture:
        attempt = SingleOutcomeFuture(
            self.session,
            message,
            self.query,
            self.timeout,
            prepared_statement=self.prepared_statement,
            retry_policy=self._retry_policy,
            row_factory=self.row_factory,
            load_balancer=self._load_balancer,
            speculative_execution_plan=speculative_execution_plan,
            host=self._host,
        )
        attempt._protocol_handler = self._protocol_handler
        return attempt


def send_attempt(attempt: ResponseFuture) -> Future[ResponseFuture]:
    """Return a future of the error of `attempt`, or of `attempt` itself once it has a result."""
    outcome: Future[ResponseFuture] = Future()
    attempt.add_callbacks(lambda _: outcome.set_result(attempt), outcome.set_exception)
    attempt.send_request()
    return outcome
