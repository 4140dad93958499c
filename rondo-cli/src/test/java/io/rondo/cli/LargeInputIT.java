package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short statements that name more stored bytes than the heap holds. */
class LargeInputIT {
    private static final int ROW_COUNT = 64;

    @Test
    void requestsAboveTheInputLimitAreRefused(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --replication-factor 1 --jvm-option=-Xmx512m --set request_timeout_ms=60000");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
                session.execute("CREATE TABLE ks.t (k int, c int, n int, a text, b text, d text, PRIMARY KEY (k, c))");
                String value = "x".repeat(3 << 20);
                for (int row = 0; row < ROW_COUNT; row++) {
                    assertThat(findError(
                                    session,
                                    "UPDATE ks.t SET a = ?, b = ?, d = ? WHERE k = 0 AND c = ?",
                                    value,
                                    value,
                                    value,
                                    row))
                            .isEmpty();
                }

                // The second list starts with absent rows.
                for (int firstRow : List.of(0, -1024)) {
                    List<Integer> rows =
                            IntStream.range(firstRow, ROW_COUNT).boxed().toList();
                    assertThat(findError(session, "UPDATE ks.t SET n = 1 WHERE k = 0 AND c IN ?", rows))
                            .contains("that the request names");
                    assertThat(findError(session, "SELECT count(*) FROM ks.t WHERE k = 0 AND c IN ?", rows))
                            .isEmpty();
                    assertThat(findError(session, "SELECT n FROM ks.t WHERE k = 0 AND c IN ?", rows))
                            .isEmpty();
                }
                assertThat(findError(session, "UPDATE ks.t SET n = 1 WHERE k = 0 AND c = 0"))
                        .isEmpty();
            }
            assertThat(cluster.readLog(1)).doesNotContain("OutOf");
        }
    }

    /** Runs {@code cql} until it gets a result or is invalid, and returns the empty string or the message. */
    private static String findError(CqlSession session, String cql, Object... values) {
        return Awaitility.await()
                .pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsInstanceOf(DriverException.class)
                .until(
                        () -> {
                            try {
                                session.execute(
                                        SimpleStatement.newInstance(cql, values).setTimeout(TestCluster.TIMEOUT));
                                return "";
                            } catch (InvalidQueryException e) {
                                return e.getMessage();
                            }
                        },
                        _ -> true);
    }
}
