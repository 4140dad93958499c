package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent reads whose rows together are several times the heap. */
class ReadMemoryIT {
    private static final int ROW_COUNT = 4000;
    private static final int ROWS_PER_WRITE = 500;
    private static final int READ_COUNT = 300;

    @Test
    void nodeAnswersOrRefusesEachReadAndKeepsRunning(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --replication-factor 1");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
                session.execute("CREATE TABLE ks.wide (k int, c int, v text, PRIMARY KEY (k, c))");
                session.execute("CREATE TABLE ks.large (k int, c int, v text, PRIMARY KEY (k, c))");
                for (int start = 0; start < ROW_COUNT; start += ROWS_PER_WRITE) {
                    List<Integer> keys = IntStream.range(start, start + ROWS_PER_WRITE)
                            .boxed()
                            .toList();
                    session.execute("UPDATE ks.wide SET v = ? WHERE k = 1 AND c IN ?", "x".repeat(1000), keys);
                }
                session.execute("INSERT INTO ks.large (k, c, v) VALUES (2, 1, ?)", "x".repeat(3 << 20));
            }
            // Rows that are still in the heap would be shared between the reads.
            cluster.run("restart --all --graceful");
            try (CqlSession session = cluster.connect(1)) {
                runReads(session, "SELECT * FROM ks.wide WHERE k = 1 AND c >= ?", ROW_COUNT);
                runReads(session, "SELECT * FROM ks.wide WHERE c >= ? ALLOW FILTERING", ROW_COUNT);
                runReads(session, "SELECT * FROM ks.large WHERE k = 2 AND c IN (?, 1)", 1);
            }
            assertThat(cluster.readLog(1)).doesNotContain("OutOf");
        }
    }

    /** Each read binds another value, because equal reads are merged. */
    private static void runReads(CqlSession session, String query, int expectedRowCount) {
        List<CompletableFuture<Integer>> reads = IntStream.range(0, READ_COUNT)
                .mapToObj(index -> session.executeAsync(createUnpaged(query, -index))
                        .thenApply(AsyncResultSet::remaining)
                        .toCompletableFuture())
                .toList();
        for (CompletableFuture<Integer> read : reads) {
            read.handle((rowCount, error) -> error == null
                            ? assertThat(rowCount).isEqualTo(expectedRowCount)
                            : assertThat(error).hasCauseInstanceOf(DriverException.class))
                    .join();
        }
        Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsInstanceOf(DriverException.class)
                .until(() -> session.execute(createUnpaged(query, 0)).all().size() == expectedRowCount);
    }

    private static SimpleStatement createUnpaged(String query, int value) {
        return SimpleStatement.newInstance(query, value).setPageSize(Integer.MAX_VALUE);
    }
}
