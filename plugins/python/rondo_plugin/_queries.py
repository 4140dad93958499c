"""The plug-in's own queries."""

from __future__ import annotations

from collections.abc import Sequence

from cassandra.cluster import _NOT_SET, ResponseFuture, Session
from cassandra.query import Statement, tuple_factory


def start_query(session: Session, statement: Statement, parameters: Sequence[str] | None = None) -> ResponseFuture:
    """Execute `statement`, with tuples as rows whatever the application's row factory and protocol handler are."""
    future = session._create_response_future(statement, parameters, False, None, _NOT_SET)
    future.row_factory = tuple_factory
    future.send_request()
    return future
