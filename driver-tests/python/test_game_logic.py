"""Transactions that compute with stored values, through the unmodified Python driver."""

import os
import unittest
import uuid

from cassandra.cluster import Cluster, ResultSet

KEYSPACE = "python_game_logic"
PURCHASE = """
    BEGIN TRANSACTION USING REQUEST_ID ?
      LET offer = (SELECT price, item FROM listings WHERE kind = ? LIMIT 1);
      LET buyer = (SELECT coins, sequence FROM wallets WHERE player = ?);
      SELECT offer.item;
      IF offer IS NOT NULL AND (buyer.coins >= offer.price + 1 OR offer.price = 0) THEN
        DELETE FROM listings WHERE kind = ? AND price = offer.price AND item = offer.item;
        UPDATE wallets SET coins -= offer.price, sequence += 1 WHERE player = ?;
        UPDATE wallets SET coins += offer.price * 95 / 100 WHERE player = ?;
        INSERT INTO ledger (player, sequence, balance) VALUES (?, buyer.sequence + 1, buyer.coins - offer.price);
      ELSE
        UPDATE wallets USING TTL coalesce(ttl(gems), 600) SET gems = coalesce(gems, 0) + 1 WHERE player = ?;
      END IF
    COMMIT TRANSACTION"""
LOGIN = """
    BEGIN TRANSACTION
      SELECT coins, gems FROM wallets WHERE player IN (?, ?);
      SELECT sequence, balance FROM ledger WHERE player = ?;
    COMMIT TRANSACTION"""


class GameLogicTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = Cluster(os.environ["RONDO_HOSTS"].split(",")[:1])
        self.addCleanup(cluster.shutdown)
        self.session = cluster.connect()
        self.session.execute(f"CREATE KEYSPACE {KEYSPACE} WITH replication = {{'class': 'NetworkTopologyStrategy'}}")
        self.addCleanup(self.session.execute, f"DROP KEYSPACE {KEYSPACE}")
        self.session.set_keyspace(KEYSPACE)
        for table in (
            "wallets (player bigint PRIMARY KEY, coins bigint, gems bigint, sequence bigint)",
            "listings (kind bigint, price bigint, item text, PRIMARY KEY (kind, price, item))",
            "ledger (player bigint, sequence bigint, balance bigint, PRIMARY KEY (player, sequence))",
        ):
            self.session.execute(f"CREATE TABLE {table}")

    def test_prepared_purchase(self) -> None:
        self.check_purchase(is_prepared=True)

    def test_unprepared_purchase(self) -> None:
        self.check_purchase(is_prepared=False)

    def check_purchase(self, *, is_prepared: bool) -> None:
        def execute(cql: str, *values: object) -> ResultSet:
            return self.session.execute(self.session.prepare(cql) if is_prepared else cql.replace("?", "%s"), values)

        buyer, seller, kind = 1, 2, 3
        execute("UPDATE wallets SET coins = 100, sequence = 0 WHERE player IN (?, ?)", buyer, seller)
        execute("INSERT INTO listings (kind, price, item) VALUES (?, 40, 'axe')", kind)
        for expected in (True, False, False):
            result = execute(PURCHASE, uuid.uuid1(), kind, buyer, kind, buyer, seller, buyer, buyer)
            self.assertEqual(result.was_applied, expected)

        rows = list(execute(LOGIN, buyer, seller, buyer))
        self.assertEqual(rows, [(0, 60, 2, None, None), (0, 138, None, None, None), (1, None, None, 1, 60)])
        self.assertEqual((rows[2].select, rows[2].ledger_balance), (1, 60))
