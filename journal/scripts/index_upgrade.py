"""Trades items while a cluster is upgraded, tries to index them all the time, and checks the index once it exists.

Usage: index_upgrade.py HOST,HOST,... Start it on a cluster of release 0.6.0, and then restart one node after another with the new release.
"""
import random
import sys
import threading
import time
import uuid

from cassandra import InvalidRequest
from cassandra.cluster import Cluster
from cassandra.policies import ConstantReconnectionPolicy

ITEM_COUNT = 4000
THREAD_COUNT = 4

session = Cluster(sys.argv[1].split(","), protocol_version=4, reconnection_policy=ConstantReconnectionPolicy(0.5, None)).connect()
owners = [item % 200 for item in range(ITEM_COUNT)]
is_indexed = threading.Event()
is_finished = threading.Event()
problems = []
counts = {"trades": 0, "lookups": 0}


def execute_with_retries(statement, values=()):
    while True:
        try:
            return session.execute(statement, values)
        except InvalidRequest:
            raise
        except Exception:
            time.sleep(0.2)


def trade_items(thread):
    """The statement was prepared by the old release."""
    while not is_finished.is_set():
        item, buyer = random.randrange(thread, ITEM_COUNT, THREAD_COUNT), random.randrange(200)
        if buyer != owners[item]:
            if not execute_with_retries(trade, (uuid.uuid1(), owners[item], item, buyer, item, item % 7)).one()[0]:
                problems.append(f"item {item} is not with its owner")
            owners[item] = buyer
            counts["trades"] += 1
        if is_indexed.is_set():
            check_lookup(item)
        time.sleep(0.01)


def check_lookup(item):
    found = [row.player for row in execute_with_retries("SELECT player FROM game.items WHERE item = %s", [item])]
    counts["lookups"] += 1
    if found != [owners[item]]:
        problems.append(f"item {item} is found at {found}, expected {owners[item]}")


def create_indexes():
    last_message = None
    while True:
        try:
            session.execute("CREATE UNIQUE INDEX IF NOT EXISTS ON game.items (item)", timeout=70)
            session.execute("CREATE INDEX IF NOT EXISTS ON game.items (kind)", timeout=70)
            return
        except Exception as error:
            if str(error) != last_message:
                print(time.strftime("%T"), str(error)[:200], flush=True)
            last_message = str(error)
            time.sleep(0.1)


session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}")
session.execute("CREATE TABLE game.items (player int, item int, kind int, PRIMARY KEY (player, item))")
insert = session.prepare("INSERT INTO game.items (player, item, kind) VALUES (?, ?, ?)")
trade = session.prepare(f"BEGIN BATCH USING REQUEST_ID ? DELETE FROM game.items WHERE player = ? AND item = ? IF EXISTS; {insert.query_string}; APPLY BATCH")
for item, owner in enumerate(owners):
    session.execute(insert, (owner, item, item % 7))
threads = [threading.Thread(target=trade_items, args=(thread,)) for thread in range(THREAD_COUNT)]
for thread in threads:
    thread.start()
print("loaded", flush=True)
create_indexes()
print(time.strftime("%T"), "indexed", flush=True)
is_indexed.set()
time.sleep(10)
problems += ["a trading thread has failed" for thread in threads if not thread.is_alive()]
is_finished.set()
for thread in threads:
    thread.join()
for item in range(ITEM_COUNT):
    check_lookup(item)
for kind in range(7):
    found = sorted((row.item, row.player) for row in session.execute("SELECT item, player FROM game.items WHERE kind = %s", [kind]))
    if found != [(item, owners[item]) for item in range(kind, ITEM_COUNT, 7)]:
        problems.append(f"kind {kind} has other rows")
for host in session.cluster.metadata.all_hosts():
    try:
        session.execute(insert, (999, 0, 0), host=host)
        problems.append(f"{host} has accepted a duplicate")
    except InvalidRequest:
        pass
print(counts, problems)
sys.exit(1 if problems else 0)
