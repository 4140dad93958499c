"""Selects the requests of a session that get a request ID."""

from __future__ import annotations

import re

from cassandra.cluster import ResponseFuture, Session
from cassandra.query import BatchStatement, BoundStatement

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
    request_ids.synchronize_clock(session)
    session.add_request_init_listener(_adopt_write, request_ids, resend_timeout)
    return session


def _adopt_write(future: ResponseFuture, request_ids: RequestIdSource, resend_timeout: float) -> None:
    if _is_write(future) and REQUEST_ID_KEY not in (future.message.custom_payload or ()):
        WriteFuture.convert_future(future, request_ids, resend_timeout)


def _is_write(future: ResponseFuture) -> bool:
    statement = future.query
    if isinstance(statement, BatchStatement):
        return True
    text = (statement.prepared_statement if isinstance(statement, BoundStatement) else statement).query_string
    return _WRITE_START.match(text.decode() if isinstance(text, bytes) else text) is not None
