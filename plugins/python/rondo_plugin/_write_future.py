"""One execution of a write, with its resends."""

from __future__ import annotations

import copy
import random
import time
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Any
from uuid import UUID

from cassandra import FunctionFailure, RequestValidationException, Unavailable
from cassandra.cluster import NoHostAvailable, ResponseFuture
from cassandra.protocol import (
    BatchMessage,
    ConfigurationException,
    IsBootstrappingErrorMessage,
    OverloadedErrorMessage,
    ProtocolException,
    ServerError,
)
from cassandra.protocol import RequestValidationException as ValidationMessage

from rondo_plugin._request_ids import RequestIdSource
from rondo_plugin._status import TransactionStatus, UnknownOutcomeError, get_status, start_status_query

REQUEST_ID_KEY = "request-id"
_MODE_KEY = "request-mode"
_MODE_AUTOMATIC = b"\x01"
_MODE_IDENTIFY = b"\x02"
_TRANSACTION_ID_PREFIX = "Transaction ID: "
_NO_TRANSACTION_ID = "none"

_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 1.0

_INVALID_REQUEST_ERRORS = (RequestValidationException, ValidationMessage, FunctionFailure, ProtocolException)
_REFUSALS = (Unavailable, OverloadedErrorMessage, IsBootstrappingErrorMessage, ServerError)


class WriteFuture(ResponseFuture):
    """The future that the application holds. It is also the first attempt; each resend has a future of its own."""

    _request_ids: RequestIdSource
    _resend_timeout: float
    _request_id = b""
    _is_started = False
    _has_first_attempt_failed = False
    _is_finished = False
    _refusal_count = 0
    _resend_deadline = 0.0
    _backoff_seconds = _MIN_BACKOFF_SECONDS

    @classmethod
    def convert_future(cls, future: ResponseFuture, request_ids: RequestIdSource, resend_timeout: float) -> None:
        """Make `future`, which has not been sent, an instance. The driver has no hook that creates its futures."""
        future.__class__ = cls
        future._request_ids = request_ids
        future._resend_timeout = resend_timeout
        if isinstance(future.message, BatchMessage):
            # BatchStatement.clear empties the list that the message shares.
            future.message.queries = list(future.message.queries)

    def send_request(self, error_no_hosts: bool = True) -> bool:
        """Send the message to the next node. The driver also calls this for its retries and speculative executions."""
        if not self._is_started:
            self._is_started = True
            if not self._request_ids.check_synchronized(self.session):
                self._request_ids.synchronize_clock(self.session).add_done_callback(self._send_after_synchronization)
                return True
            self._attach_request_id()
        return bool(super().send_request(error_no_hosts))

    def _send_after_synchronization(self, time_query: Future[None]) -> None:
        error = time_query.exception()
        if error is not None:
            self._finish_with_error(error)
            return
        with self._callback_lock:
            if self._has_first_attempt_failed:
                return
            self._attach_request_id()
        self.send_request()

    def _attach_request_id(self) -> None:
        self._request_id = self._request_ids.generate_id()
        self.message.update_custom_payload({REQUEST_ID_KEY: self._request_id, _MODE_KEY: _MODE_AUTOMATIC})

    def _set_result(self, host: Any, connection: Any, pool: Any, response: Any) -> None:
        if isinstance(response, Exception):
            error = response.to_exception() if hasattr(response, "to_exception") else response
            with self._callback_lock:
                self._refusal_count += isinstance(error, _REFUSALS + _INVALID_REQUEST_ERRORS)
        super()._set_result(host, connection, pool, response)

    def _execute_after_prepare(self, host: Any, connection: Any, pool: Any, response: Any) -> None:
        # The PREPARE is in attempted_hosts, and is not a copy of the write.
        with self._callback_lock:
            self._refusal_count += 1
        super()._execute_after_prepare(host, connection, pool, response)

    def _set_final_result(self, response: Any) -> None:
        if self._try_finish():
            super()._set_final_result(response)

    def _set_final_exception(self, response: Exception) -> None:
        with self._callback_lock:
            if self._has_first_attempt_failed or self._is_finished:
                return
            self._has_first_attempt_failed = True
        self._cancel_timer()
        if self._may_have_applied(response):
            self._resend_deadline = time.monotonic() + self._resend_timeout
            self._handle_error(response)
        else:
            self._finish_with_error(response)

    def _may_have_applied(self, error: Exception) -> bool:
        """Include the copies that the driver's retry and speculative execution policies have sent."""
        is_refused = isinstance(error, (NoHostAvailable, *_REFUSALS, *_INVALID_REQUEST_ERRORS))
        return bool(self._request_id) and not (is_refused and self._refusal_count >= len(self.attempted_hosts))

    def _try_finish(self) -> bool:
        with self._callback_lock:
            was_finished, self._is_finished = self._is_finished, True
        return not was_finished

    def _finish_with_error(self, error: BaseException) -> None:
        if self._try_finish():
            super()._set_final_exception(error)

    def _handle_error(self, error: BaseException) -> None:
        if self._is_finished:
            return
        is_final = isinstance(error, _INVALID_REQUEST_ERRORS) or self.session.is_shutdown
        if is_final or time.monotonic() >= self._resend_deadline:
            self._send_copy(_MODE_IDENTIFY).add_done_callback(lambda reply: self._report_final_error(reply, error))
            return
        delay_seconds = random.uniform(self._backoff_seconds / 2, self._backoff_seconds)
        self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)
        self.session.cluster.connection_class.create_timer(
            delay_seconds, lambda: self._send_copy(_MODE_AUTOMATIC).add_done_callback(self._handle_resend)
        )

    def _handle_resend(self, resend: Future[tuple[ResponseFuture, Any]]) -> None:
        error = resend.exception()
        if error is not None:
            self._handle_error(error)
            return
        attempt, rows = resend.result()
        for name in ("coordinator_host", "_col_names", "_col_types", "_warnings", "_custom_payload", "_query_traces"):
            setattr(self, name, getattr(attempt, name))
        self._set_final_result(rows)

    def _send_copy(self, mode: bytes) -> Future[tuple[ResponseFuture, Any]]:
        """Send the encoded message again. The result is the driver's future and its rows."""
        message = copy.copy(self.message)
        message.custom_payload = {**message.custom_payload, _MODE_KEY: mode}
        attempt = ResponseFuture(
            self.session,
            message,
            self.query,
            self.timeout,
            prepared_statement=self.prepared_statement,
            retry_policy=self._retry_policy,
            row_factory=self.row_factory,
            load_balancer=self._load_balancer,
            host=self._host,
        )
        attempt._protocol_handler = self._protocol_handler
        # A token-aware plan always starts with the same replica, which may be the one that does not answer.
        attempt.query_plan = iter(sorted(attempt.query_plan, key=self.attempted_hosts.count))
        attempt.attempted_hosts = self.attempted_hosts
        outcome: Future[tuple[ResponseFuture, Any]] = Future()

        def set_rows(rows: Any) -> None:
            with suppress(InvalidStateError):
                outcome.set_result((attempt, rows))

        def set_error(error: Exception) -> None:
            with suppress(InvalidStateError):
                outcome.set_exception(error)

        # A timeout of the driver can race with the response, and then both callbacks run.
        attempt.add_callbacks(set_rows, set_error)
        attempt.send_request()
        return outcome

    def _report_final_error(self, identification: Future[Any], last_error: BaseException) -> None:
        transaction_id = _parse_transaction_id(identification.exception())
        if transaction_id == _NO_TRANSACTION_ID:
            self._finish_with_error(last_error)
            return
        error = UnknownOutcomeError(
            UUID(bytes=self._request_id), transaction_id, repr(last_error), lambda: self._query_status(transaction_id)
        )
        error.__cause__ = last_error
        if transaction_id is None or not isinstance(last_error, _INVALID_REQUEST_ERRORS):
            self._finish_with_error(error)
            return
        # An error in the request itself is the outcome once no other copy can apply.
        start_status_query(self.session, transaction_id).add_callbacks(
            lambda rows: self._finish_with_error(error if rows[0][0] == "APPLIED" else last_error),
            lambda _: self._finish_with_error(error),
        )

    def _query_status(self, transaction_id: str | None) -> TransactionStatus:
        if transaction_id is None:
            error = self._send_copy(_MODE_IDENTIFY).exception()
            transaction_id = _parse_transaction_id(error)
            if transaction_id is None:
                raise error or RuntimeError(
                    "The node did not report a transaction ID, which needs Rondo 0.7.0 or later"
                )
        if transaction_id == _NO_TRANSACTION_ID:
            return TransactionStatus.NOT_APPLIED
        return get_status(self.session, transaction_id)


def _parse_transaction_id(error: BaseException | None) -> str | None:
    if isinstance(error, ConfigurationException) and error.message.startswith(_TRANSACTION_ID_PREFIX):
        return str(error.message).removeprefix(_TRANSACTION_ID_PREFIX)
    return None
