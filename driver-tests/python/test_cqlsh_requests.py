"""The kinds of request that cqlsh 6.2 sends through the Python driver, against the cluster in RONDO_HOSTS."""

import os
import unittest
from datetime import timedelta
from itertools import pairwise
from typing import Any

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import WhiteListRoundRobinPolicy
from cassandra.query import BatchStatement, BatchType, QueryTrace, SimpleStatement, dict_factory

KEYSPACE = "cqlsh_requests"


class CqlshRequestsTest(unittest.TestCase):
    cluster: Cluster
    session: Session

    @classmethod
    def setUpClass(cls) -> None:
        host = os.environ["RONDO_HOSTS"].split(",")[0]
        profile = ExecutionProfile(load_balancing_policy=WhiteListRoundRobinPolicy([host]), row_factory=dict_factory)
        cls.cluster = Cluster([host], execution_profiles={EXEC_PROFILE_DEFAULT: profile})
        cls.addClassCleanup(cls.cluster.shutdown)
        cls.session = cls.cluster.connect()
        cls.session.execute(f"CREATE KEYSPACE {KEYSPACE} WITH replication = {{'class': 'NetworkTopologyStrategy'}}")
        cls.addClassCleanup(cls.session.execute, f"DROP KEYSPACE {KEYSPACE}")
        cls.session.execute(f"USE {KEYSPACE}")
        cls.session.execute("CREATE TYPE point (x int, y int)")
        cls.session.execute("CREATE TABLE items (k int PRIMARY KEY, spot frozen<point>)")

    def read_rows(self, cql: str) -> list[dict[str, Any]]:
        return list(self.session.execute(SimpleStatement(cql, fetch_size=100)))

    def test_versions_enable_server_side_describe(self) -> None:
        [local] = self.read_rows("select * from system.local where key = 'local'")
        self.assertGreaterEqual(local["release_version"], "4")
        self.assertRegex(local["cql_version"], r"^3\.\d+\.\d+$")

    def test_describe_lists_names(self) -> None:
        self.assertIn(KEYSPACE, [row["name"] for row in self.read_rows("desc keyspaces;")])
        for kind, names in {
            "tables": ["items"],
            "columnfamilies": ["items"],
            "types": ["point"],
            "functions": [],
            "aggregates": [],
        }.items():
            with self.subTest(kind):
                rows = self.read_rows(f"describe {kind};")
                self.assertEqual(
                    [(row["keyspace_name"], row["name"]) for row in rows], [(KEYSPACE, name) for name in names]
                )

    def test_describe_returns_statements(self) -> None:
        for target in ["items", "table items", "columnfamily items", "keyspace", KEYSPACE, "schema", "full schema"]:
            with self.subTest(target):
                text = "".join(row["create_statement"] for row in self.read_rows(f"DESCRIBE {target};"))
                self.assertIn(f"CREATE TABLE {KEYSPACE}.items", text)
        [cluster] = self.read_rows("DESCRIBE CLUSTER;")
        self.assertLessEqual({"cluster", "partitioner", "snitch"}, set(cluster))

    def test_copy_imports_in_batches_and_exports_by_token_range(self) -> None:
        insert = self.session.prepare("INSERT INTO items (k) VALUES (?)")
        batch = BatchStatement(BatchType.UNLOGGED)
        for key in range(20):
            batch.add(insert, [key])
        self.session.execute(batch)
        tokens = [token.value for token in self.cluster.metadata.token_map.ring]
        conditions = [f"token(k) <= {tokens[0]}", f"token(k) > {tokens[-1]}"]
        conditions += [f"token(k) > {start} AND token(k) <= {end}" for start, end in pairwise(tokens)]
        keys = [
            row["k"] for condition in conditions for row in self.read_rows(f"SELECT k FROM items WHERE {condition}")
        ]
        self.assertEqual(sorted(keys), list(range(20)))

    def test_trace_has_the_fields_that_tracing_on_prints(self) -> None:
        for cql in ["SELECT key FROM system.local", "UPDATE items SET spot = null WHERE k = 1 IF EXISTS"]:
            with self.subTest(cql):
                [trace] = self.session.execute(cql, trace=True).response_future.get_all_query_traces()
                # SHOW SESSION reads a trace by its ID.
                shown = QueryTrace(trace.trace_id, self.session)
                shown.populate()
                self.assertEqual(shown.request_type, trace.request_type)
                self.assertTrue(trace.request_type and trace.coordinator and trace.client and trace.events)
                for event in trace.events:
                    self.assertTrue(event.description and event.thread_name and event.source)
                    self.assertLess(abs(event.datetime.replace(tzinfo=None) - trace.started_at), timedelta(minutes=1))
                    self.assertLessEqual(event.source_elapsed, trace.duration)
