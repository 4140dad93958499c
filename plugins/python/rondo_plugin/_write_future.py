"""One execution of a write, with its resends."""

from __future__ import annotations

import copy
import random
import time
from concurrent.futures import Future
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
from rondo_plugin._single_outcome_future import SingleOutcomeFuture, send_attempt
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


class WriteFuture(SingleOutcomeFuture):
    """Resends a write until its outcome is known."""

    _request_ids: RequestIdSource
    _resend_timeout: float
    _request_id = b""
    _is_started = False
    _refusal_count = 0
    _resend_deadline = 0.0
    _backoff_seconds = _MIN_BACKOFF_SECONDS

    @classmethod
    def convert_future(cls, future: ResponseFuture, request_ids: RequestIdSource, resend_timeout: float) -> None:
        """Make `future`, which has not been sent, an instance."""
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
            self._set_final_exception(error)
            return
        with self._callback_lock:
            if self._has_first_attempt_ended:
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

    def _handle_first_error(self, error: BaseException) -> None:
        if self._may_have_applied(error):
            self._resend_deadline = time.monotonic() + self._resend_timeout
            self._handle_error(error)
        else:
            self._finish_with_error(error)

    def _may_have_applied(self, error: BaseException) -> bool:
        """Include the copies that the driver's retry and speculative execution policies have sent."""
        is_refused = isinstance(error, (NoHostAvailable, *_REFUSALS, *_INVALID_REQUEST_ERRORS))
        return bool(self._request_id) and not (is_refused and self._refusal_count >= self._copy_count)

    def _handle_error(self, error: BaseException) -> None:
        is_final = isinstance(error, _INVALID_REQUEST_ERRORS) or self.session.is_shutdown
        if is_final or time.monotonic() >= self._resend_deadline:
            self._send_copy(_MODE_IDENTIFY).add_done_callback(lambda reply: self._report_final_error(reply, error))
            return
        delay_seconds = random.uniform(self._backoff_seconds / 2, self._backoff_seconds)
        self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)
        self.session.cluster.connection_class.create_timer(
            delay_seconds, lambda: self._send_copy(_MODE_AUTOMATIC).add_done_callback(self._handle_resend)
        )

    def _handle_resend(self, resend: Future[ResponseFuture]) -> None:
        error = resend.exception()
        if error is None:
            self._finish_with_result(resend.result())
        else:
            self._handle_error(error)

    def _send_copy(self, mode: bytes) -> Future[ResponseFuture]:
        """Send the encoded message again."""
        message = copy.copy(self.message)
        message.custom_payload = {**message.custom_payload, _MODE_KEY: mode}
        attempt = self._create_attempt(message)
        # A token-aware plan always starts with the same replica, which may be the one that does not answer.
        attempt.query_plan = iter(sorted(attempt.query_plan, key=self.attempted_hosts.count))
        attempt.attempted_hosts = self.attempted_hosts
        return send_attempt(attempt)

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
                raise error or RuntimeError("The node did not report a transaction ID")
        if transaction_id == _NO_TRANSACTION_ID:
            return TransactionStatus.NOT_APPLIED
        return get_status(self.session, transaction_id)


def _parse_transaction_id(error: BaseException | None) -> str | None:
    if isinstance(error, ConfigurationException) and error.message.startswith(_TRANSACTION_ID_PREFIX):
        return str(error.message).removeprefix(_TRANSACTION_ID_PREFIX)
    return None
