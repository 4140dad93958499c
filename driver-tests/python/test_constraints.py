"""Constraints, RETURNING and counters in batches through the stock driver, against the cluster in RONDO_HOSTS."""

import os
import unittest
import uuid

from cassandra import InvalidRequest
from cassandra.cluster import Cluster, ResultSet, Session

KEYSPACE = "python_constraints"
SCHEMA = [
    "CREATE TABLE wallets (player uuid PRIMARY KEY, coins bigint CHECK coins >= 0)",
    "CREATE TABLE sales (seller uuid, id uuid, price bigint CHECK price >= 0, PRIMARY KEY (seller, id))",
    "CREATE TABLE logins (player uuid PRIMARY KEY, total counter)",
    "CREATE TABLE owners (item uuid PRIMARY KEY, player uuid)",
]


class UnpreparedTest(unittest.TestCase):
    session: Session

    @classmethod
    def setUpClass(cls) -> None:
        cluster = Cluster(os.environ["RONDO_HOSTS"].split(","))
        cls.addClassCleanup(cluster.shutdown)
        cls.session = cluster.connect()
        cls.session.execute(f"CREATE KEYSPACE {KEYSPACE} WITH replication = {{'class': 'NetworkTopologyStrategy'}}")
        cls.addClassCleanup(cls.session.execute, f"DROP KEYSPACE {KEYSPACE}")
        for statement in [f"USE {KEYSPACE}", *SCHEMA]:
            cls.session.execute(statement)

    def setUp(self) -> None:
        self.player = self.create_wallet()

    def execute_cql(self, cql: str, *values: object) -> ResultSet:
        return self.session.execute(cql.replace("?", "%s"), values)

    def create_wallet(self) -> uuid.UUID:
        player = uuid.uuid4()
        self.execute_cql("INSERT INTO wallets (player, coins) VALUES (?, 100)", player)
        return player

    def test_debit_returns_the_balance_for_both_outcomes_and_for_a_resend(self) -> None:
        debit = "UPDATE wallets USING REQUEST_ID ? SET coins -= 40 WHERE player = ? IF coins >= 40 RETURNING coins"
        first_id = uuid.uuid1()
        for request_id, expected in [(first_id, 60), (uuid.uuid1(), 20), (first_id, 60)]:
            self.assertEqual(self.execute_cql(debit, request_id, self.player).one(), (True, expected))
        result = self.execute_cql(debit, uuid.uuid1(), self.player)
        self.assertFalse(result.was_applied)
        self.assertEqual(result.one().coins, 20)

    def test_trade_with_a_negative_price_applies_nothing(self) -> None:
        buyer = self.create_wallet()
        trade = """BEGIN BATCH USING REQUEST_ID ?
            UPDATE wallets SET coins -= ? WHERE player = ? IF coins >= ?;
            UPDATE wallets SET coins += ? WHERE player = ? IF EXISTS;
            INSERT INTO sales (seller, id, price) VALUES (?, now(), ?);
            APPLY BATCH"""
        for price in (-5, -500):
            with self.assertRaisesRegex(InvalidRequest, "CHECK (price|coins) >= 0"):
                self.execute_cql(trade, uuid.uuid1(), price, buyer, price, price, self.player, self.player, price)
        rows = self.execute_cql("SELECT coins FROM wallets WHERE player IN (?, ?)", buyer, self.player)
        self.assertEqual(list(rows), [(100,), (100,)])

    def test_account_is_deleted_with_its_counter_and_then_its_lookup_rows(self) -> None:
        items = [uuid.uuid4() for _ in range(1100)]
        chunks = [items[start : start + 100] for start in range(0, len(items), 100)]
        for chunk in chunks:
            self.execute_cql(f"UPDATE owners SET player = ? WHERE item IN ({','.join('?' * 100)})", self.player, *chunk)
        self.execute_cql("UPDATE logins SET total += 1 WHERE player = ?", self.player)
        with self.assertRaisesRegex(InvalidRequest, "number of partitions.*limit of 1024"):
            self.execute_cql(f"DELETE FROM owners WHERE item IN ({','.join('?' * len(items))})", *items)

        closure = """BEGIN BATCH USING REQUEST_ID ?
            DELETE FROM wallets WHERE player = ? IF EXISTS;
            DELETE FROM logins WHERE player = ?;
            APPLY BATCH"""
        self.assertTrue(self.execute_cql(closure, uuid.uuid1(), self.player, self.player).one().applied)
        cleanup = "BEGIN BATCH " + f"DELETE FROM owners WHERE item = ? IF player = {self.player};" * 100 + "APPLY BATCH"
        for chunk in chunks:
            self.assertTrue(self.execute_cql(cleanup, *chunk).one().applied)
        self.assertEqual(list(self.execute_cql("SELECT * FROM logins WHERE player = ?", self.player)), [])
        self.assertEqual(list(self.execute_cql("SELECT * FROM owners")), [])


class PreparedTest(UnpreparedTest):
    def execute_cql(self, cql: str, *values: object) -> ResultSet:
        return self.session.execute(self.session.prepare(cql), values)
