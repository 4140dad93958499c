"""Exactly-once writes to Rondo for the Python Cassandra driver."""

from rondo_plugin._session_hook import enable_exactly_once
from rondo_plugin._status import TransactionStatus, UnknownOutcomeError, get_status

__all__ = ["TransactionStatus", "UnknownOutcomeError", "enable_exactly_once", "get_status"]
