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
    "TABLE IF NOT EXISTS resends.wallets (k blob PRIMARY KEY, coins bigint)",
    "TABLE IF NOT EXISTS resends.items (k blob, c int, PRIMARY KEY (k, c))",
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
        return await self.execute_statement(
            f"{_QUERIES_BY_KIND.get(kind, 'SELECT v FROM resends.flags')} WHERE k={key}"
        )

    async def read_coins(self, key: int) -> int:
        return await self.execute_statement(f"SELECT coins FROM resends.wallets WHERE k=0x{key:08x}") or 0

    async def write_coins(self, key: int, coins: int) -> None:
        await self.execute_statement(f"UPDATE resends.wallets SET coins={coins} WHERE k=0x{key:08x}")

    async def execute_statement(self, text: str) -> int | None:
        """Return the first value of the result, if there is one."""
        row = await asyncio.to_thread(lambda: self._session.execute(text, timeout=60).one())
        return row[0] if row else None
