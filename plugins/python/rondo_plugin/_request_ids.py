"""Request IDs with the cluster's time. A node refuses an ID whose time is wrong by a day."""

from __future__ import annotations

import os
import threading
import time
from concurrent.futures import Future
from typing import Any

from cassandra.cluster import Session
from cassandra.query import SimpleStatement
from cassandra.util import unix_time_from_uuid1

from rondo_plugin._queries import start_query

_TIME_QUERY = SimpleStatement("SELECT now() FROM system.local", is_idempotent=True)
_REFRESH_INTERVAL_SECONDS = 30

# The monotonic clock stops while the machine is suspended, which shows as a step of the wall clock.
_MAX_WALL_CLOCK_STEP_SECONDS = 1

_RANDOM_MASK = 0x0FFF_3FFF_FFFF_FFFF_FFFF
_VERSION_7_AND_VARIANT = 0x7000_8000_0000_0000_0000


class RequestIdSource:
    """Generates version 7 UUIDs, and reads the cluster's time again while they are requested. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._query: Future[None] | None = None
        self._last_query_seconds = 0.0
        self._cluster_offset_seconds = 0.0
        self._wall_offset_seconds = float("inf")

    def check_synchronized(self, session: Session) -> bool:
        """Return whether `generate_id` may be called before the next `synchronize_clock` has finished."""
        monotonic_seconds = time.monotonic()
        if abs(time.time() - monotonic_seconds - self._wall_offset_seconds) > _MAX_WALL_CLOCK_STEP_SECONDS:
            return False
        if monotonic_seconds - self._last_query_seconds > _REFRESH_INTERVAL_SECONDS:
            self.synchronize_clock(session)
        return True

    def generate_id(self) -> bytes:
        """Return an ID with 74 cryptographically random bits."""
        millis = int((time.monotonic() + self._cluster_offset_seconds) * 1000)
        random_bits = int.from_bytes(os.urandom(10), "big") & _RANDOM_MASK
        return (millis << 80 | _VERSION_7_AND_VARIANT | random_bits).to_bytes(16, "big")

    def synchronize_clock(self, session: Session) -> Future[None]:
        """Start a time query unless one is running."""
        with self._lock:
            if self._query is not None and not self._query.done():
                return self._query
            query = self._query = Future()
            self._last_query_seconds = time.monotonic()

        def record_time(rows: list[tuple[Any, ...]]) -> None:
            if not query.done():
                self._cluster_offset_seconds = unix_time_from_uuid1(rows[0][0]) - time.monotonic()
                self._wall_offset_seconds = time.time() - time.monotonic()
                query.set_result(None)

        def record_error(error: Exception) -> None:
            if not query.done():
                query.set_exception(error)

        # A timeout of the driver can race with the response, and then both callbacks run.
        start_query(session, _TIME_QUERY).add_callbacks(record_time, record_error)
        return query
