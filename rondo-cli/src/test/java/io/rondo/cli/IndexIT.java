package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Secondary indexes on real nodes: their builds beside stale nodes and crashes, their descriptions, and restores. */
class IndexIT {
    private static final int ITEMS_PER_PLAYER = 1000;
    private static Path directory;
    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        cluster = new TestCluster(Files.createDirectory(directory.resolve("source")));
        cluster.start("--nodes 3");
        session = cluster.connectWithoutSchemaMetadata(1);
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void buildOnDuplicatesNamesThemAndLeavesNoIndex() {
        createInventory("named", 3);
        execute("INSERT INTO ks.named (player, item) VALUES (7, 5)");
        execute("INSERT INTO ks.named (player, item) VALUES (8, 2500)");

        assertThatThrownBy(() -> execute("CREATE UNIQUE INDEX one_owner ON ks.named (item)"))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContainingAll(
                        "item = 5 in the rows",
                        "(player = 0 AND item = 5)",
                        "(player = 7 AND item = 5)",
                        "item = 2500 in");

        assertThat(describeTable("named")).doesNotContain("INDEX");
        execute("DELETE FROM ks.named WHERE player IN (7, 8)");
        execute("CREATE UNIQUE INDEX one_owner ON ks.named (item)");
        assertThat(execute("SELECT player FROM ks.named WHERE item = 2500")
                        .one()
                        .getInt(0))
                .isEqualTo(2);
        assertThat(describeTable("named")).endsWith("CREATE UNIQUE INDEX one_owner ON ks.named (item);");
        assertThat(session.setSchemaMetadataEnabled(true)
                        .toCompletableFuture()
                        .join()
                        .getKeyspace("ks")
                        .orElseThrow()
                        .getTable("named")
                        .orElseThrow()
                        .getIndex("one_owner"))
                .hasValueSatisfying(index -> assertThat(index.getTarget()).isEqualTo("item"));
        var _ = session.setSchemaMetadataEnabled(false);
    }

    @Test
    void truncationEmptiesTheIndexAndDropEndsIt() {
        createInventory("emptied", 1);
        execute("CREATE UNIQUE INDEX ON ks.emptied (item)");
        PreparedStatement lookup = session.prepare("SELECT player FROM ks.emptied WHERE item = ?");

        execute("TRUNCATE ks.emptied");

        assertThat(session.execute(lookup.bind(5))).isEmpty();
        execute("INSERT INTO ks.emptied (player, item) VALUES (9, 5)");
        assertThat(session.execute(lookup.bind(5)).one().getInt(0)).isEqualTo(9);
        execute("DROP INDEX ks.emptied_item_idx");
        execute("INSERT INTO ks.emptied (player, item) VALUES (10, 5)");
        for (int nodeNumber = 1; nodeNumber <= 3; nodeNumber++) {
            Statement<?> query = routeTo(nodeNumber, lookup.bind(5));
            assertThatThrownBy(() -> session.execute(query)).hasMessageContaining("ALLOW FILTERING");
        }
    }

    @Test
    void anotherNodeContinuesTheBuildOfACrashedOne() {
        createInventory("crashed", 12);
        cluster.run("delay --rtt-ms 100");
        var _ = session.executeAsync(routeTo(3, SimpleStatement.newInstance("CREATE INDEX ON ks.crashed (kind)")));
        await().atMost(TestCluster.TIMEOUT).until(() -> describeTable("crashed").contains("is being built"));
        cluster.run("kill --node 3");
        try {
            assertThatThrownBy(() -> execute("SELECT * FROM ks.crashed WHERE kind = 1"))
                    .hasMessageContaining("is still being built");
            assertThat(execute("SELECT index_name, percent FROM system_views.index_builds")
                            .one()
                            .getString(0))
                    .isEqualTo("crashed_kind_idx");
            cluster.run("heal");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> !describeTable("crashed").contains("is being built"));
            assertThat(execute("SELECT * FROM ks.crashed WHERE kind = 1").all()).hasSize(6 * ITEMS_PER_PLAYER);
            assertThat(execute("SELECT * FROM system_views.index_builds")).isEmpty();
        } finally {
            cluster.run("restart --node 3");
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .until(() ->
                            session.execute(routeTo(3, SimpleStatement.newInstance("SELECT * FROM ks.crashed LIMIT 1")))
                                            .one()
                                    != null);
        }
    }

    @Test
    void copyObeysTheIndexAfterARestore() throws IOException {
        createInventory("restored", 1);
        execute("CREATE UNIQUE INDEX ON ks.restored (item)");
        try (TestCluster target = cluster.restoreIntoSingleNode(directory)) {
            Path file = Files.writeString(directory.resolve("items.csv"), "player,item,kind\n4,5,0\n");
            TestCluster.CommandResult copy = TestCluster.runRondo(
                    "shell", "--host", target.getHost(1), "-e", "COPY ks.restored FROM '" + file + "'");
            assertThat(copy.exitCode()).isNotZero();
            assertThat(copy.err()).contains("violates the unique index restored_item_idx");
            try (CqlSession restored = target.connect(1)) {
                assertThat(restored.execute("SELECT player FROM ks.restored WHERE item = 5")
                                .one()
                                .getInt(0))
                        .isZero();
            }
        }
    }

    /** The kind of an item is the parity of its owner. */
    private static void createInventory(String table, int playerCount) {
        execute("CREATE TABLE ks.%s (player int, item int, kind int, PRIMARY KEY (player, item))".formatted(table));
        PreparedStatement update =
                session.prepare("UPDATE ks.%s SET kind = ? WHERE player = ? AND item IN ?".formatted(table));
        for (int player = 0; player < playerCount; player++) {
            List<Integer> items = IntStream.range(player * ITEMS_PER_PLAYER, (player + 1) * ITEMS_PER_PLAYER)
                    .boxed()
                    .toList();
            session.execute(update.bind(player % 2, player, items));
        }
    }

    private static String describeTable(String table) {
        return execute("DESCRIBE TABLE ks." + table).all().stream()
                .map(row -> row.getString("create_statement"))
                .collect(Collectors.joining("\n"));
    }

    private static ResultSet execute(String cql) {
        return session.execute(routeTo(1, SimpleStatement.newInstance(cql)));
    }

    private static Statement<?> routeTo(int nodeNumber, Statement<?> statement) {
        return statement.setNode(cluster.getDriverNode(session, nodeNumber));
    }
}
