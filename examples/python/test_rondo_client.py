"""Runs against the three-node cluster whose addresses are in RONDO_HOSTS."""

import os
import socket
import threading
import unittest
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from unittest.mock import patch
from uuid import UUID, uuid4

from cassandra import InvalidRequest, WriteTimeout
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, ResponseFuture, Session
from cassandra.connection import DefaultEndPoint, DefaultEndPointFactory
from cassandra.policies import RoundRobinPolicy
from cassandra.protocol import IsBootstrappingErrorMessage, OverloadedErrorMessage
from cassandra.query import SimpleStatement, Statement

from rondo_client import RondoClient

HOSTS = os.environ["RONDO_HOSTS"].split(",")
CQL_PORT = 9042


class ReplyProxy:
    """Forwards connections to the first node, and can replace the next reply with a fault."""

    def __init__(self) -> None:
        self.listener = socket.create_server((HOSTS[0], 0))
        self.port: int = self.listener.getsockname()[1]
        self.next_fault: Callable[[socket.socket], object] | None = None
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                node = socket.create_connection((HOSTS[0], CQL_PORT))
                threading.Thread(target=self._copy_bytes, args=(client, node, False), daemon=True).start()
                threading.Thread(target=self._copy_bytes, args=(node, client, True), daemon=True).start()

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with suppress(OSError), source:
            while data := source.recv(65536):
                if is_reply and self.next_fault:
                    fault, self.next_fault = self.next_fault, None
                    fault(target)
                else:
                    target.sendall(data)


class ProxyEndPointFactory(DefaultEndPointFactory):
    def __init__(self, proxy: ReplyProxy) -> None:
        super().__init__(CQL_PORT)
        self.proxy = proxy

    def create(self, row: dict[str, Any]) -> DefaultEndPoint:
        endpoint = super().create(row)
        return DefaultEndPoint(HOSTS[0], self.proxy.port) if endpoint.address == HOSTS[0] else endpoint


class FixedOrderPolicy(RoundRobinPolicy):
    """Tries the nodes in the order of HOSTS once it is enabled, which keeps the control connection off the proxy."""

    enabled = False

    def make_query_plan(self, working_keyspace: str | None = None, query: Statement | None = None) -> list[Any]:
        hosts = super().make_query_plan(working_keyspace, query)
        return sorted(hosts, key=lambda host: HOSTS.index(host.address), reverse=not self.enabled)


class RondoClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.other_session: Session = self.enterContext(Cluster(HOSTS)).connect()
        self.other_session.execute(
            "CREATE KEYSPACE IF NOT EXISTS python WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}"
        )
        self.other_session.execute("CREATE TABLE IF NOT EXISTS python.items (id uuid PRIMARY KEY, owner text, sales int)")
        self.item = uuid4()
        self.other_session.execute("INSERT INTO python.items (id, owner, sales) VALUES (%s, 'ann', 0)", [self.item])

        self.proxy = ReplyProxy()
        self.addCleanup(self.proxy.listener.close)
        policy = FixedOrderPolicy()
        cluster = Cluster(
            [HOSTS[1]],
            endpoint_factory=ProxyEndPointFactory(self.proxy),
            execution_profiles={EXEC_PROFILE_DEFAULT: ExecutionProfile(load_balancing_policy=policy)},
        )
        self.session: Session = self.enterContext(cluster).connect(wait_for_all_pools=True)
        self.client = RondoClient(self.session)
        self.sell = self.session.prepare("UPDATE python.items SET owner = 'bob' WHERE id = ? IF owner = 'ann'")
        self.add_sales = self.session.prepare("UPDATE python.items SET sales = sales + ? WHERE id = ?")
        self.select_status = self.session.prepare("SELECT transaction_status(?) FROM python.items WHERE id = ?")
        policy.enabled = True

    def resell_and_disconnect(self, client: socket.socket) -> None:
        self.other_session.execute("UPDATE python.items SET owner = 'cy' WHERE id = %s IF owner = 'bob'", [self.item])
        client.shutdown(socket.SHUT_RDWR)

    def drop_every_reply(self) -> None:
        self.proxy.next_fault = lambda client: self.drop_every_reply()

    def write(self, statement: Statement, request_id: UUID) -> bool:
        return self.client.write(statement, request_id, self.select_status.bind([request_id, self.item]))

    def read_item(self) -> tuple[str, int]:
        row = self.other_session.execute("SELECT owner, sales FROM python.items WHERE id = %s", [self.item]).one()
        return row.owner, row.sales

    def test_resend_without_request_id_reports_a_winning_cas_as_unknown(self) -> None:
        self.proxy.next_fault = self.resell_and_disconnect

        with self.assertRaises(WriteTimeout):
            self.session.execute(self.sell, [self.item])
        self.assertEqual(self.read_item(), ("cy", 0))

    def test_resend_with_request_id_reports_the_first_result(self) -> None:
        self.proxy.next_fault = self.resell_and_disconnect
        payload = {"request-id": self.client.generate_request_id().bytes}

        self.assertTrue(self.session.execute(self.sell, [self.item], custom_payload=payload).was_applied)
        self.assertEqual(self.read_item(), ("cy", 0))

    def test_write_with_a_lost_reply_is_applied_once(self) -> None:
        reply_lost = threading.Event()
        self.proxy.next_fault = lambda client: reply_lost.set()

        self.assertTrue(self.write(self.add_sales.bind([1, self.item]), self.client.generate_request_id()))
        self.assertTrue(reply_lost.wait(10))
        self.assertEqual(self.read_item(), ("ann", 1))

    def test_read_hedges_every_page(self) -> None:
        self.other_session.execute("CREATE TABLE IF NOT EXISTS python.ledger (id uuid, entry int, PRIMARY KEY (id, entry))")
        for entry in range(6):
            self.other_session.execute("INSERT INTO python.ledger (id, entry) VALUES (%s, %s)", [self.item, entry])
        select = SimpleStatement(f"SELECT entry FROM python.ledger WHERE id = {self.item}", fetch_size=2)
        entries: list[int] = []
        reader = threading.Thread(target=lambda: entries.extend(row.entry for row in self.client.read(select)), daemon=True)
        self.drop_every_reply()

        reader.start()
        reader.join(20)

        self.assertEqual(entries, list(range(6)))

    def test_write_is_reported_as_applied_after_an_internal_error_of_the_driver(self) -> None:
        set_result = ResponseFuture._set_final_result

        def fail_writes(future: ResponseFuture, rows: object) -> None:
            if future.message.custom_payload:
                future._set_final_exception(AttributeError())
            else:
                set_result(future, rows)

        with patch.object(ResponseFuture, "_set_final_result", fail_writes):
            self.assertTrue(self.write(self.add_sales.bind([1, self.item]), self.client.generate_request_id()))
        self.assertEqual(self.read_item(), ("ann", 1))

    def test_refused_request_is_not_resent_to_the_same_node(self) -> None:
        set_result = ResponseFuture._set_result
        refusals = {
            HOSTS[0]: IsBootstrappingErrorMessage(IsBootstrappingErrorMessage.error_code, "", None),
            HOSTS[1]: OverloadedErrorMessage(OverloadedErrorMessage.error_code, "", None),
        }
        addresses: list[str] = []

        def replace_response(future: ResponseFuture, host: Any, connection: object, pool: object, response: object) -> None:
            addresses.append(host.address)
            set_result(future, host, connection, pool, refusals.get(host.address, response))

        with patch.object(ResponseFuture, "_set_result", replace_response), patch("rondo_client.HEDGE_DELAY_SECONDS", 60):
            rows = self.client.read(SimpleStatement(f"SELECT owner FROM python.items WHERE id = {self.item}"))

        self.assertEqual(rows.one().owner, "ann")
        self.assertEqual(addresses[: len(HOSTS)], HOSTS)

    def test_false_condition_is_not_applied(self) -> None:
        self.assertTrue(self.write(self.sell.bind([self.item]), self.client.generate_request_id()))
        self.assertFalse(self.write(self.sell.bind([self.item]), self.client.generate_request_id()))

    def test_transaction_reports_whether_its_condition_was_true(self) -> None:
        transaction = self.session.prepare("""
            BEGIN TRANSACTION
              LET item = (SELECT owner, sales FROM python.items WHERE id = :id);
              SELECT item.sales;
              IF item.owner = 'ann' THEN UPDATE python.items SET owner = 'bob', sales = 1 WHERE id = :id; END IF
            COMMIT TRANSACTION""")

        self.assertTrue(self.write(transaction.bind({"id": self.item}), self.client.generate_request_id()))
        self.assertFalse(self.write(transaction.bind({"id": self.item}), self.client.generate_request_id()))

    def test_reused_request_id_is_an_error(self) -> None:
        request_id = self.client.generate_request_id()

        self.assertTrue(self.write(self.add_sales.bind([1, self.item]), request_id))
        with self.assertRaises(InvalidRequest):
            self.write(self.add_sales.bind([2, self.item]), request_id)

    def test_status_query_aborts_a_write_that_was_not_sent(self) -> None:
        request_id = self.client.generate_request_id()

        self.assertEqual(self.client.read(self.select_status.bind([request_id, self.item])).one()[0], "ABORTED")
        with self.assertRaises(InvalidRequest):
            self.write(self.sell.bind([self.item]), request_id)
        self.assertEqual(self.read_item(), ("ann", 0))
