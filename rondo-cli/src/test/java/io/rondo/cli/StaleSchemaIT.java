package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.QueryExecutionException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A node misses a schema change that empties a table or column, and gets requests before gossip reaches it. */
class StaleSchemaIT {
    private static final int STALE_NODE = 4;

    /** With four nodes, the stale node is a replica of some keys and forwards the reads of the others. */
    private static final int KEY_COUNT = 24;

    private static final int OLD_VALUE = 100;
    private static final String CREATE_TABLE = "CREATE TABLE ks.t (k int PRIMARY KEY, v int)";

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("--nodes 4");
        session = cluster.connectWithoutSchemaMetadata(1);
        execute(1, "CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
        execute(1, "CREATE TABLE ks.totals (k int PRIMARY KEY, total int)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    static Stream<Arguments> listCases() {
        return Stream.of(
                        List.of("DROP TABLE ks.t", CREATE_TABLE),
                        List.of("ALTER TABLE ks.t DROP v", "ALTER TABLE ks.t ADD v int"),
                        List.of("TRUNCATE ks.t"))
                .flatMap(changes -> Stream.of(
                        Arguments.of("pause", "resume --node " + STALE_NODE, changes),
                        Arguments.of("partition", "heal", changes)));
    }

    @ParameterizedTest(name = "{0} during {2}")
    @MethodSource("listCases")
    void staleNodeUsesOnlyTheNewTable(String fault, String repair, List<String> changes) {
        loadOldRows();
        List<CompletableFuture<AsyncResultSet>> reads;
        List<CompletableFuture<AsyncResultSet>> writes;
        List<String> batches = IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> """
                        BEGIN BATCH USING REQUEST_ID %s
                          UPDATE ks.t SET v = 1 WHERE k = %d;
                          UPDATE ks.totals SET total = total + 1 WHERE k = %d;
                        APPLY BATCH""".formatted(Uuids.timeBased(), KEY_COUNT + key, key))
                .toList();
        cluster.run(fault + " --node " + STALE_NODE);
        try {
            changes.forEach(change -> execute(1, change));
            reads = IntStream.range(0, KEY_COUNT)
                    .mapToObj(key -> executeUntilAnswered("SELECT v FROM ks.t WHERE k = " + key))
                    .toList();
            writes = batches.stream().map(StaleSchemaIT::executeUntilAnswered).toList();
        } finally {
            cluster.run(repair);
        }

        writes.forEach(CompletableFuture::join);
        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(readColumn("SELECT v FROM ks.t WHERE k = " + (KEY_COUNT + key)))
                    .as("the acknowledged write of key %d", KEY_COUNT + key)
                    .containsExactly(1);
            assertThat(readColumn("SELECT total FROM ks.totals WHERE k = " + key))
                    .as("the number of applications of batch %d", key)
                    .containsExactly(1);
            assertThat(reads.get(key).join().currentPage())
                    .as("the read of key %d through the stale node", key)
                    .allMatch(row -> row.isNull("v"));
        }
    }

    @Test
    void pausedNodeDoesNotPreventSchemaAgreement() {
        cluster.run("pause --node " + STALE_NODE);
        try {
            execute(1, "CREATE TABLE ks.created (k int PRIMARY KEY)");
            // After 30 s, a heartbeat makes the driver close its connections to the node and ignore it.
            await().atMost(Duration.ofSeconds(20)).until(session::checkSchemaAgreement);
        } finally {
            cluster.run("resume --node " + STALE_NODE);
        }
        assertThat(executeUntilAnswered("SELECT k FROM ks.created WHERE k = 1")
                        .join()
                        .currentPage())
                .isEmpty();
    }

    private static void loadOldRows() {
        execute(1, "DROP TABLE IF EXISTS ks.t");
        execute(1, CREATE_TABLE);
        await().atMost(TestCluster.TIMEOUT).until(session::checkSchemaAgreement);
        for (int key = 0; key < KEY_COUNT; key++) {
            executeUntilAnswered("UPDATE ks.t SET v = %d WHERE k = %d".formatted(OLD_VALUE, key))
                    .join();
            executeUntilAnswered("UPDATE ks.totals USING REQUEST_ID %s SET total = 0 WHERE k = %d"
                            .formatted(Uuids.timeBased(), key))
                    .join();
        }
    }

    private static List<Integer> readColumn(String cql) {
        return session.execute(createStatement(1, cql))
                .map(row -> row.getInt(0))
                .all();
    }

    /** Sends {@code cql} to the stale node, and again at once after each timeout or refusal. */
    private static CompletableFuture<AsyncResultSet> executeUntilAnswered(String cql) {
        long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        return executeUntilAnswered(createStatement(STALE_NODE, cql), deadlineNanos);
    }

    private static CompletableFuture<AsyncResultSet> executeUntilAnswered(
            SimpleStatement statement, long deadlineNanos) {
        return session.executeAsync(statement).toCompletableFuture().exceptionallyComposeAsync(error -> {
            Throwable cause = error instanceof CompletionException ? error.getCause() : error;
            boolean isTransient = cause instanceof QueryExecutionException || cause instanceof AllNodesFailedException;
            return isTransient && System.nanoTime() - deadlineNanos < 0
                    ? executeUntilAnswered(statement, deadlineNanos)
                    : CompletableFuture.failedFuture(error);
        });
    }

    private static void execute(int nodeNumber, String cql) {
        session.execute(createStatement(nodeNumber, cql));
    }

    private static SimpleStatement createStatement(int nodeNumber, String cql) {
        return SimpleStatement.newInstance(cql).setNode(cluster.getDriverNode(session, nodeNumber));
    }
}
