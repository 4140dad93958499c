package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultProtocolVersion;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.servererrors.AlreadyExistsException;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ReadTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.SyntaxError;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.WriteType;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class JavaDriverTest {
    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(6, TestCluster.DEFAULT_LIMITS);
        session = cluster.createSessionBuilder().build();
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("USE ks");
        session.execute(
                "CREATE TABLE items (a int, b text, c int, v text, w int, PRIMARY KEY ((a, b), c)) WITH CLUSTERING ORDER BY (c DESC)");
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        session.close();
        cluster.close();
    }

    @AfterEach
    void removeFaults() {
        cluster.interceptor = (operation, _) -> operation.run();
    }

    @Test
    void refusesAWriteWhosePayloadTheRequestIdGeneratorHasOverwritten() {
        session.execute("CREATE TABLE traced (k int PRIMARY KEY)");
        try (CqlSession tracing = cluster.createSessionBuilder()
                .withKeyspace(session.getKeyspace().orElseThrow())
                .withConfigLoader(TestCluster.createConfig()
                        .withString(DefaultDriverOption.REQUEST_ID_GENERATOR_CLASS, "UuidRequestIdGenerator")
                        .build())
                .build()) {
            assertThatThrownBy(() -> tracing.execute("INSERT INTO traced (k) VALUES (1)"))
                    .hasMessageContaining("advanced.request-id.generator");
            assertThat(tracing.execute("SELECT * FROM traced").all()).isEmpty();
        }
    }

    @Test
    void repeatedTextFollowsTheKeyspaceAndTheSchema() {
        String select = "SELECT * FROM repeated WHERE k = ?";
        session.execute("CREATE TABLE repeated (k int PRIMARY KEY)");
        Node node = session.execute(select, 1).getExecutionInfo().getCoordinator();
        SimpleStatement statement = SimpleStatement.newInstance(select, 1).setNode(node);
        assertThat(session.execute(statement).getColumnDefinitions()).hasSize(1);

        session.execute("ALTER TABLE repeated ADD v int");
        assertThat(session.execute(statement).getColumnDefinitions()).hasSize(2);
        try (CqlSession other = cluster.createSessionBuilder().build()) {
            Node sameNode = other.getMetadata().findNode(node.getEndPoint()).orElseThrow();
            assertThatThrownBy(() -> other.execute(statement.setNode(sameNode))).hasMessageContaining("No keyspace");
        }
    }

    @Test
    void discoversNodesAndSchema() {
        assertThat(session.getContext().getProtocolVersion()).isEqualTo(DefaultProtocolVersion.V4);
        assertThat(session.getMetadata().getNodes()).hasSize(6);
        assertThat(session.checkSchemaAgreement()).isTrue();
        TableMetadata table = session.getMetadata()
                .getKeyspace("ks")
                .orElseThrow()
                .getTable("items")
                .orElseThrow();
        assertThat(table.describe(false))
                .contains("PRIMARY KEY ((\"a\", \"b\"), \"c\")", "\"c\" DESC")
                .doesNotContain("COMPACT");
    }

    @Test
    void routesToAReplica() {
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
        PreparedStatement insert = session.prepare("INSERT INTO items (c, b, a) VALUES (0, ?, ?)");
        for (int key = 0; key < 30; key++) {
            BoundStatement statement = insert.bind("routing", key);
            Set<Node> replicas = tokenMap.getReplicas("ks", statement.getRoutingKey());
            assertThat(replicas).extracting(Node::getRack).containsExactlyInAnyOrder("z1", "z2", "z3");
            assertThat(session.execute(statement).getExecutionInfo().getCoordinator())
                    .isIn(replicas);
            Row row = session.execute("SELECT token(a, b) FROM items WHERE a = ? AND b = 'routing'", key)
                    .one();
            assertThat(row.getToken(0)).isEqualTo(tokenMap.newToken(statement.getRoutingKey()));
        }
    }

    @Test
    void reloadsAllTokensAfterAJoin() throws Exception {
        try (TestCluster growing = new TestCluster(3, TestCluster.DEFAULT_LIMITS);
                CqlSession client = growing.createSessionBuilder().build()) {
            TestCluster.TestNode joiner = growing.addNode();
            growing.announce(ClusterView.Change.ADDED, joiner);
            growing.announce(ClusterView.Change.UP, joiner);
            growing.nodes.getFirst().tokenOffset = 12_345;
            growing.announce(ClusterView.Change.MOVED, joiner);
            for (int attempt = 0;
                    attempt < 3000 && client.getMetadata().getNodes().size() < 4;
                    attempt++) {
                Thread.sleep(10);
            }
            assertThat(client.getMetadata().getTokenMap().orElseThrow().getTokenRanges())
                    .hasSize(8)
                    .asString()
                    .contains("(12345)");
        }
    }

    @Test
    void conditionalWritesVaryTheirShape() {
        PreparedStatement insert =
                session.prepare("INSERT INTO items (a, b, c, v) VALUES (1, 'cas', 1, ?) IF NOT EXISTS");
        assertThat(session.execute(insert.bind("first")).one().getFormattedContents())
                .isEqualTo("[\"[applied]\":true]");
        Row failed = session.execute(insert.bind("second")).one();
        assertThat(failed.getBoolean(0)).isFalse();
        assertThat(failed.getString("v")).isEqualTo("first");
    }

    @Test
    void runsBatchesAndPages() {
        PreparedStatement insert = session.prepare("INSERT INTO items (a, b, c) VALUES (1, 'batch', ?)");
        session.execute(BatchStatement.newInstance(
                BatchType.LOGGED,
                insert.bind(1),
                SimpleStatement.newInstance("UPDATE items SET w = ? WHERE a = 1 AND b = 'batch' AND c = ?", 7, 2),
                insert.bind(3)));
        BoundStatement select = session.prepare("SELECT c, w FROM items WHERE a = 1 AND b = 'batch'")
                .bind();
        assertThat(session.execute(select.setPageSize(2)).all())
                .extracting(Row::getFormattedContents)
                .containsExactly("[c:3, w:NULL]", "[c:2, w:7]", "[c:1, w:NULL]");
    }

    @Test
    void bindsNamedAndUnsetValues() {
        String update = "UPDATE items SET v = :v, w = :n WHERE a = :n AND b = 'named' AND c = 0";
        session.execute(update, Map.of("n", 4, "v", "kept"));
        session.execute(session.prepare(update).bind().setInt("n", 4));
        assertThat(session.execute("SELECT v FROM items WHERE a = 4 AND b = 'named'")
                        .one()
                        .getString(0))
                .isEqualTo("kept");
        assertThatThrownBy(() -> session.execute(update, Map.of("n", 4))).hasMessageContaining("variables [n, v]");
    }

    @Test
    void appliesARequestIdOnce() {
        session.execute("INSERT INTO items (a, b, c, w) VALUES (1, 'once', 0, 10)");
        ByteBuffer requestId = ByteBuffer.wrap(Values.ofUuid(Uuids.timeBased()));
        SimpleStatement debit = SimpleStatement.newInstance(
                        "UPDATE items SET w = w - 1 WHERE a = 1 AND b = 'once' AND c = 0")
                .setCustomPayload(Map.of("request-id", requestId));
        session.execute(debit);
        session.execute(debit);
        assertThat(session.execute("SELECT w FROM items WHERE a = 1 AND b = 'once'")
                        .one()
                        .getInt(0))
                .isEqualTo(9);
    }

    @Test
    void preparedStatementsFollowTheSchema() {
        session.execute("CREATE TABLE changing (k int PRIMARY KEY, z text)");
        session.execute("INSERT INTO changing (k, z) VALUES (1, 'old')");
        BoundStatement select =
                session.prepare("SELECT * FROM changing WHERE k = ?").bind(1);
        session.execute("ALTER TABLE changing ADD b int");
        assertThat(session.execute(select).one().getFormattedContents()).isEqualTo("[k:1, b:NULL, z:'old']");
        session.execute("ALTER TABLE changing DROP z");
        session.execute("ALTER TABLE changing ADD z blob");
        assertThat(session.execute(select).one().getFormattedContents()).isEqualTo("[k:1, b:NULL, z:NULL]");
        session.execute("TRUNCATE changing");
        assertThat(session.execute(select).one()).isNull();
        session.execute("DROP TABLE changing");
        assertThatThrownBy(() -> session.execute(select)).isInstanceOf(InvalidQueryException.class);
    }

    @Test
    void describeRecreatesAKeyspace() {
        session.execute("CREATE KEYSPACE \"Odd\" WITH replication = {'class': 'SimpleStrategy'}");
        session.execute("CREATE TYPE \"Odd\".\"Point\" (\"X\" int)");
        session.execute("CREATE TYPE \"Odd\".outer (inner frozen<\"Point\">)");
        session.execute(
                "CREATE TABLE \"Odd\".\"order\" (\"a\"\"b\" int, c int, s frozen<outer> STATIC, PRIMARY KEY (\"a\"\"b\", c)) WITH comment = 'it''s'");
        List<String> statements = session.execute("DESCRIBE \"Odd\"")
                .map(row -> row.getString("create_statement"))
                .all();
        session.execute("DROP KEYSPACE \"Odd\"");
        statements.forEach(session::execute);
        assertThat(session.execute("DESCRIBE \"Odd\"")
                        .map(row -> row.getString(3))
                        .all())
                .hasSize(4)
                .isEqualTo(statements);
        assertThat(session.getMetadata().getKeyspace("\"Odd\"").orElseThrow().getUserDefinedTypes())
                .hasSize(2);
    }

    @Test
    void compressesWithLz4() {
        String value = "compressible ".repeat(20_000);
        var config = TestCluster.createConfig()
                .withString(DefaultDriverOption.PROTOCOL_COMPRESSION, "lz4")
                .build();
        try (CqlSession compressed =
                cluster.createSessionBuilder().withConfigLoader(config).build()) {
            compressed.execute("INSERT INTO ks.items (a, b, c, v) VALUES (1, 'lz4', 0, ?)", value);
            var result = compressed.execute("SELECT v FROM ks.items WHERE a = 1 AND b = 'lz4'");
            assertThat(result.one().getString(0)).isEqualTo(value);
            assertThat(result.getExecutionInfo().getCompressedResponseSizeInBytes())
                    .isBetween(1, value.length() / 10);
        }
    }

    @Test
    void reportsInvalidStatements() {
        assertThatThrownBy(() -> session.execute("SELEKT 1")).isInstanceOf(SyntaxError.class);
        assertThatThrownBy(() -> session.execute("SELECT * FROM missing")).isInstanceOf(InvalidQueryException.class);
        assertThatThrownBy(() -> session.execute("CREATE TABLE items (k int PRIMARY KEY)"))
                .isInstanceOf(AlreadyExistsException.class);
        assertThatThrownBy(() -> session.execute("DELETE FROM system.local WHERE key = 'local'"))
                .isInstanceOf(UnauthorizedException.class);
        assertThatThrownBy(() -> session.execute("DROP KEYSPACE system")).isInstanceOf(UnauthorizedException.class);
    }

    @Test
    void repeatedWritesSucceedBesideANodeThatShedsItsClients() {
        cluster.nodes.get(1).impairment = "its disk is slow";
        try {
            for (int index = 0; index < 60; index++) {
                session.execute("INSERT INTO items (a, b, c) VALUES (1, 'shed', 0)");
                session.execute("DELETE FROM items WHERE a = 1 AND b = 'shed'");
            }
        } finally {
            cluster.nodes.get(1).impairment = null;
        }

        assertThat(session.execute("SELECT * FROM items WHERE a = 1 AND b = 'shed'"))
                .isEmpty();
    }

    @Test
    void driverNeverResendsAWriteThatMayHaveApplied() {
        String write = "INSERT INTO items (a, b, c) VALUES (1, 'failure', 0)";
        AtomicInteger attemptCount = new AtomicInteger();
        cluster.interceptor = (_, callback) -> {
            attemptCount.incrementAndGet();
            callback.onFailure(Failure.TIMEOUT);
        };
        assertThatThrownBy(() -> session.execute(write))
                .isInstanceOfSatisfying(
                        WriteTimeoutException.class,
                        error -> assertThat(error.getWriteType()).isEqualTo(WriteType.CAS));
        assertThat(attemptCount).hasValue(1);
        assertThatThrownBy(() -> session.execute("SELECT * FROM items WHERE a = 1 AND b = 'failure'"))
                .isInstanceOf(ReadTimeoutException.class);

        cluster.interceptor = (operation, _) -> {
            throw new IllegalStateException("Injected defect in " + operation);
        };
        assertThatThrownBy(() -> session.execute(write)).isInstanceOf(WriteTimeoutException.class);

        cluster.interceptor = (_, callback) -> callback.onFailure(Failure.REPLICAS_BUSY);
        assertThatThrownBy(() -> session.execute(write))
                .isInstanceOf(OverloadedException.class)
                .hasMessageContaining("(replicas_busy)");
        cluster.interceptor = (_, callback) -> callback.onFailure(Failure.UNAVAILABLE);
        assertThatThrownBy(() -> session.execute(write)).isInstanceOf(UnavailableException.class);
    }
}
