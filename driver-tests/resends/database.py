"""Direct access to the cluster in RONDO_HOSTS."""

import asyncio
import itertools
import os
import random

from cassandra.cluster import Cluster

HOSTS = os.environ["RONDO_HOSTS"].split(",")

_DEFINITIONS = (
    "KEYSPACE IF NOT EXISTS resends WITH replication = {'class': 'NetworkTopologyStrategy'}",
    "TABLE IF NOT EXISTS resends.flags (k int PRIMARY KEY, v int, w int, m map<int, int>)",
    "TABLE IF NOT EXISTS resends.events (k int, id timeuuid, v int, PRIMARY KEY (k, id))",
    "TABLE IF NOT EXISTS resends.counters (k int, j int, n counter, PRIMARY KEY (k, j))",
)
_QUERIES_BY_KIND = {"counter": "SELECT sum(n) FROM resends.counters", "event": "SELECT count(*) FROM resends.events"}

_keys = itertools.count(random.randrange(1 << 20) * 1000, 100)


def allocate_key() -> int:
    """Return the first of 100 unused keys."""
    return next(_keys)


class Database:
    def __init__(self) -> None:
        self._session = Cluster(HOSTS, protocol_version=4).connect()
        for definition in _DEFINITIONS:
            self._session.execute(f"CREATE {definition}", timeout=60)

    async def read_value(self, key: int, kind: str = "plain") -> int | None:
        """Return the value of `key`, or the number of its events or increments."""
        query = f"{_QUERIES_BY_KIND.get(kind, 'SELECT v FROM resends.flags')} WHERE k={key}"
        row = await asyncio.to_thread(lambda: self._session.execute(query).one())
        return row[0] if row else None
