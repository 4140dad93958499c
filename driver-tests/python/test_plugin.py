"""The installed plug-in, through the proxy of resends/fault_proxy.py."""

import os
import pickle
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ClassVar
from unittest.mock import patch

from cassandra import InvalidRequest, WriteTimeout
from cassandra.cluster import Cluster, NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.connection import Connection
from cassandra.cqlengine import columns, connection, management
from cassandra.cqlengine.models import Model
from cassandra.cqlengine.query import BatchQuery, LWTException
from cassandra.policies import RetryPolicy
from cassandra.query import BatchStatement, SimpleStatement, dict_factory

from rondo_plugin import TransactionStatus, UnknownOutcomeError, enable_exactly_once, get_status

KEYSPACE = "python_plugin"
CREDIT = "UPDATE wallets SET coins = coins + 1 WHERE player = %s"


class SingleRetryPolicy(RetryPolicy):
    def on_request_error(self, query: Any, consistency: Any, error: Any, retry_num: int) -> tuple[int, None]:
        return (self.RETHROW if retry_num else self.RETRY_NEXT_HOST), None


class PluginTestCase(unittest.TestCase):
    direct: Session

    @classmethod
    def setUpClass(cls) -> None:
        cls.direct = cls.open_session(9042, None)
        cls.direct.execute(f"CREATE KEYSPACE {KEYSPACE} WITH replication = {{'class': 'NetworkTopologyStrategy'}}")
        cls.addClassCleanup(cls.direct.execute, f"DROP KEYSPACE {KEYSPACE}")
        cls.direct.set_keyspace(KEYSPACE)

    @classmethod
    def open_session(cls, port: int = int(os.environ["RONDO_PROXY_PORT"]), keyspace: str | None = KEYSPACE) -> Session:
        cluster = Cluster(os.environ["RONDO_HOSTS"].split(","), port=port, protocol_version=4, compression=False)
        cls.addClassCleanup(cluster.shutdown)
        return cluster.connect(keyspace, wait_for_all_pools=True)


class SessionTest(PluginTestCase):
    session: Session
    session_without_resends: Session

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.session = enable_exactly_once(cls.open_session())
        cls.session_without_resends = enable_exactly_once(cls.open_session(), resend_timeout=0)
        cls.session.execute("CREATE TABLE wallets (player text PRIMARY KEY, coins int)")

    def create_wallet(self, fault: str = "late", coins: int = 0) -> str:
        player = f"fault:{fault}:{uuid.uuid4()}"
        self.direct.execute("INSERT INTO wallets (player, coins) VALUES (%s, %s)", [player, coins])
        return player

    def read_coins(self, player: str) -> int:
        return int(self.direct.execute("SELECT coins FROM wallets WHERE player = %s", [player]).one().coins)

    def catch_unknown_outcome(
        self, session: Session, query: str | SimpleStatement, *values: object
    ) -> UnknownOutcomeError:
        with self.assertRaises(UnknownOutcomeError) as caught:
            session.execute(query, values)
        return caught.exception

    def test_each_form_of_a_write_applies_once_after_a_timeout(self) -> None:
        player = self.create_wallet()
        text = CREDIT % f"'{player}'"
        bound = self.session.prepare(CREDIT % "?").bind([player])
        statements = [
            text,
            f"\ufeff /* a\n * b */ -- c\r\n// d\n\t{text.lower()}",
            bound,
            BatchStatement().add(bound),
            f"BEGIN BATCH {text} APPLY BATCH",
            f"BEGIN TRANSACTION {text}; COMMIT TRANSACTION",
        ]
        for expected_coins, statement in enumerate(statements, start=1):
            self.session.execute_async(statement).result()
            self.assertEqual(self.read_coins(player), expected_coins, statement)

    def test_shared_statement_gets_an_id_for_each_execution(self) -> None:
        player = self.create_wallet()
        prepared = self.session.prepare(CREDIT % "?")
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(self.session.execute, [prepared.bind([player])] * 50))
        execute_concurrent_with_args(self.session, prepared, [[player]] * 50)
        self.assertEqual(self.read_coins(player), 100)

    def test_resend_returns_the_first_result(self) -> None:
        debit = "UPDATE wallets SET coins -= 7 WHERE player = %(player)s"
        for query in (
            f"{debit} IF coins >= 7",
            "BEGIN TRANSACTION LET w = (SELECT coins FROM wallets WHERE player = %(player)s); SELECT w.coins;"
            f" IF w.coins >= 7 THEN {debit}; END IF COMMIT TRANSACTION",
        ):
            values = {"player": self.create_wallet(coins=10)}
            self.assertIs(self.session.execute(query, values).was_applied, True)
            result = self.session.execute(query, values)
            self.assertIs(result.was_applied, False)
            self.assertEqual((result.column_names[0], result.one()[-1]), ("[applied]", 3))

    def test_counters_generated_keys_paging_and_schema_statements(self) -> None:
        self.session.execute("CREATE TABLE visits (page text PRIMARY KEY, total counter)")
        self.session.execute("UPDATE visits SET total = total + 1 WHERE page = 'fault:late:'")
        self.assertEqual(self.session.execute("SELECT total FROM visits").one().total, 1)

        self.session.execute("CREATE TABLE events (id uuid PRIMARY KEY, note text)")
        for function in ("uuid()", "now()") * 3:
            self.session.execute(f"INSERT INTO events (id, note) VALUES ({function}, 'fault:late:')")
        self.assertEqual(len(self.session.execute(SimpleStatement("SELECT id FROM events", fetch_size=2)).all()), 6)
        self.session.execute("TRUNCATE events")
        self.assertIsNone(self.session.execute("SELECT id FROM events").one())

    def test_other_statements_are_not_resent(self) -> None:
        for query in ("SELECT * FROM wallets", "/* UPDATE */ DROP TABLE IF EXISTS absent"):
            self.assertRaises(WriteTimeout, self.session.execute, f"{query} -- fault:late:")

    def test_application_keeps_its_request_id_and_payload(self) -> None:
        player, clause_id, payload = self.create_wallet(""), uuid.uuid1(), {"request-id": uuid.uuid1().bytes}
        for _ in range(2):
            self.session.execute(CREDIT.replace("SET", "USING REQUEST_ID %s SET"), [clause_id, player])
            self.session.execute(CREDIT, [player], custom_payload=payload)
        self.assertEqual(self.read_coins(player), 2)

        payload = {"trace": b"1"}
        self.session.execute(CREDIT, [self.create_wallet("payload")], custom_payload=payload)
        self.assertEqual(payload, {"trace": b"1"})

    def test_wrong_wall_clock_has_no_effect(self) -> None:
        player, get_time = self.create_wallet(), time.time
        for days in (30, -30):
            with patch("time.time", lambda days=days: get_time() + days * 86_400):
                self.session.execute(CREDIT, [player])
        self.assertEqual(self.read_coins(player), 2)

    def test_unknown_outcome_has_a_transaction_id_and_a_status(self) -> None:
        session = enable_exactly_once(self.open_session(), resend_timeout=0.05)
        for fault, status, coins in (("silent", TransactionStatus.APPLIED, 1), ("lost", TransactionStatus.ABORTED, 0)):
            player = self.create_wallet(fault)
            error = self.catch_unknown_outcome(session, CREDIT, player)
            self.assertRegex(str(error), rf"transaction -?\d+:{error.request_id}")
            self.assertIsInstance(error.__cause__, WriteTimeout)
            self.assertEqual(error.get_status(), status)
            self.assertEqual(get_status(self.direct, pickle.loads(pickle.dumps(error)).transaction_id), status)
            self.assertEqual(self.read_coins(player), coins)

    def test_status_is_available_although_no_node_reported_the_transaction_id(self) -> None:
        error = self.catch_unknown_outcome(self.session_without_resends, CREDIT, self.create_wallet("isolated"))
        self.assertIsNone(error.transaction_id)
        self.assertEqual(error.get_status(), TransactionStatus.APPLIED)

    def test_refusal_of_the_drivers_own_resend_is_an_unknown_outcome(self) -> None:
        error = self.catch_unknown_outcome(self.session_without_resends, CREDIT, self.create_wallet("closed"))
        self.assertEqual(error.get_status(), TransactionStatus.APPLIED)

    def test_refusal_that_overtakes_the_sending_thread_is_an_unknown_outcome(self) -> None:
        """The driver records a copy only after it has sent it."""
        has_returned, send_message = threading.Event(), Connection.send_msg

        def send_and_wait(connection: Connection, message: Any, *arguments: Any, **options: Any) -> int:
            byte_count: int = send_message(connection, message, *arguments, **options)
            is_retry = threading.current_thread().name.startswith("ThreadPoolExecutor")
            if is_retry and (message.custom_payload or {}).get("request-mode") == b"\x01":
                has_returned.wait(60)
            return byte_count

        session = enable_exactly_once(self.open_session(), resend_timeout=0)
        credit = SimpleStatement(CREDIT, retry_policy=SingleRetryPolicy())
        with patch.object(Connection, "send_msg", send_and_wait):
            try:
                error = self.catch_unknown_outcome(session, credit, self.create_wallet("closed"))
            finally:
                has_returned.set()
        self.assertEqual(error.get_status(), TransactionStatus.APPLIED)

    def test_definite_errors_are_those_of_the_driver(self) -> None:
        self.assertRaises(NoHostAvailable, self.session.execute, CREDIT, [self.create_wallet("refused")])
        self.assertRaises(InvalidRequest, self.session.execute, "DELETE FROM absent WHERE k = 1")
        with self.assertRaisesRegex(InvalidRequest, "(?i)overflow"):
            self.session.execute(CREDIT, [self.create_wallet("late", 2**31 - 1)])


class Player(Model):
    __keyspace__ = KEYSPACE
    __options__: ClassVar = {"gc_grace_seconds": 3600, "bloom_filter_fp_chance": 0.1, "speculative_retry": "NONE"}
    name = columns.Text(primary_key=True)
    badges = columns.List(columns.Text)


class CqlengineTest(PluginTestCase):
    def test_writes_of_a_model_apply_once(self) -> None:
        session = enable_exactly_once(self.open_session())
        session.row_factory = dict_factory
        connection.register_connection("default", session=session, default=True)
        with patch.dict(os.environ, CQLENG_ALLOW_SCHEMA_MANAGEMENT="1"):
            # An application does this at each start.
            for _ in range(2):
                management.sync_table(Player)
        name = "fault:late:"

        Player.if_not_exists().create(name=name)
        self.assertRaises(LWTException, Player.if_not_exists().create, name=name)
        Player.objects(name=name).update(badges__append=["first"])
        with BatchQuery() as batch:
            Player.objects(name=name).batch(batch).update(badges__append=["second"])

        self.assertEqual(Player.objects.get().badges, ["first", "second"])
