"""Selects the requests of a session that the plug-in handles."""

from __future__ import annotations

import re
from typing import Any

from cassandra.cluster import EXEC_PROFILE_DEFAULT, ResponseFuture, Session
from cassandra.policies import NoSpeculativeExecutionPlan
from cassandra.query import BatchStatement, BoundStatement

from rondo_plugin._read_future import ReadFuture
from rondo_plugin._request_ids import RequestIdSource
from rondo_plugin._write_future import REQUEST_ID_KEY, WriteFuture

_WRITE_START = re.compile(
    r"(?:[\s\ufeff]|(?:--|//)[^\r\n]*[\r\n]|/\*(?:[^*]|\*(?!/))*\*/)*(?:INSERT|UPDATE|DELETE|BEGIN)", re.IGNORECASE
)


def enable_exactly_once(session: Session, resend_timeout: float = 10.0) -> Session:
    """Give each later write of `session` a request ID, resend it until its outcome is known, and return `session`.

    A write returns its result, raises `UnknownOutcomeError`, or raises an error of the driver and was not applied.
    Resends start for `resend_timeout` seconds after the first attempt has failed; 0 turns them off.
    """
    if not resend_timeout >= 0:
        raise ValueError(f"resend_timeout must not be negative, but is {resend_timeout}")
    request_ids = RequestIdSource()
    create_driver_future = session._create_response_future

    # A request listener would not learn the execution profile.
    def create_future(
        query: Any,
        parameters: Any,
        trace: bool,
        custom_payload: Any,
        timeout: Any,
        execution_profile: Any = EXEC_PROFILE_DEFAULT,
        paging_state: bytes | None = None,
        host: Any = None,
    ) -> ResponseFuture:
        future = create_driver_future(
            query, parameters, trace, custom_payload, timeout, execution_profile, paging_state, host
        )
        if _is_write(future) and REQUEST_ID_KEY not in (future.message.custom_payload or ()):
            WriteFuture.convert_future(future, request_ids, resend_timeout)
        elif not isinstance(future._spec_execution_plan, NoSpeculativeExecutionPlan):
            profile = session._maybe_get_execution_profile(execution_profile)
            ReadFuture.convert_future(future, profile.speculative_execution_policy)
        return future

    session._create_response_future = create_future
    request_ids.synchronize_clock(session)
    return session


def _is_write(future: ResponseFuture) -> bool:
    statement = future.query
    if isinstance(statement, BatchStatement):
        return True
    text = (statement.prepared_statement if isinstance(statement, BoundStatement) else statement).query_string
    return _WRITE_START.match(text.decode() if isinstance(text, bytes) else text) is not None
