#!/usr/bin/env python3
"""Prints the latency of the purchase of test_game_logic.py, and checks the resend and the status of each kind of branch.

Usage: time-purchases.py HOST, on a new cluster whose round trip `rondo cluster delay` has set.
"""
import statistics
import sys
import time
import uuid
from pathlib import Path

from cassandra.cluster import Cluster

sys.path.append(str(Path(__file__).parents[2] / "driver-tests/python"))
from test_game_logic import PURCHASE

BRANCHES = """
    BEGIN TRANSACTION USING REQUEST_ID ?
      LET buyer = (SELECT coins FROM wallets WHERE player = -1);
      SELECT buyer.coins;
      IF buyer.coins = 0 THEN UPDATE wallets SET coins += 1 WHERE player = -1;
      ELSE IF buyer.coins = 1 THEN UPDATE wallets SET coins += 10 WHERE player = -1;
      END IF
    COMMIT TRANSACTION"""

with Cluster([sys.argv[1]]) as cluster:
    session = cluster.connect()
    for statement in (
        "CREATE KEYSPACE market WITH replication = {'class': 'NetworkTopologyStrategy'}",
        "USE market",
        "CREATE TABLE wallets (player bigint PRIMARY KEY, coins bigint CHECK coins >= 0, gems bigint, sequence bigint)",
        "CREATE TABLE listings (kind bigint, price bigint, item text, PRIMARY KEY (kind, price, item))",
        "CREATE TABLE ledger (player bigint, sequence bigint, balance bigint, PRIMARY KEY (player, sequence))",
        "INSERT INTO wallets (player, coins) VALUES (-1, 0)",
    ):
        session.execute(statement)
    purchase, branches = session.prepare(PURCHASE), session.prepare(BRANCHES)
    latencies_millis = []
    for index in range(100):
        buyer, seller, kind = index % 20, 100 + index, 200 + index % 20
        if index < 20:
            session.execute("INSERT INTO wallets (player, coins, sequence) VALUES (%s, 1000, 0)", [buyer])
        session.execute("INSERT INTO wallets (player, coins) VALUES (%s, 0)", [seller])
        session.execute("INSERT INTO listings (kind, price, item) VALUES (%s, %s, 'axe')", [kind, index])
        time.sleep(0.2)
        start_seconds = time.monotonic()
        assert session.execute(purchase, [uuid.uuid1(), kind, buyer, kind, buyer, seller, buyer, buyer]).was_applied
        latencies_millis.append(1000 * (time.monotonic() - start_seconds))
    print("deciles, ms:", [round(value) for value in statistics.quantiles(latencies_millis, n=10)])

    request_ids = [uuid.uuid1() for _ in range(3)]
    for _ in range(2):
        results = [tuple(session.execute(branches, [request_id]).one()) for request_id in request_ids]
        assert results == [(True, 0, 0), (False, 1, 1), (False, 11, None)], results
    query = "SELECT transaction_status(%s) FROM wallets WHERE player = -1"
    statuses = [session.execute(query, [request_id]).one()[0] for request_id in request_ids]
    assert statuses == ["APPLIED", "APPLIED", "NOT_APPLIED"], statuses
    print("the resends and statuses agree with the data")
