package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LargeBatchIT {
    private static final int ROW_COUNT = 56;

    @Test
    void batchOverManyLoopsFitsASmallHeapAlsoInTheReplay(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        String batch = IntStream.range(0, ROW_COUNT)
                .mapToObj(key -> "INSERT INTO ks.t (k, v) VALUES (" + key + ", ?)")
                .collect(Collectors.joining("; ", "BEGIN BATCH ", " APPLY BATCH"));
        Object[] values = Collections.nCopies(ROW_COUNT, "x".repeat(250_000)).toArray();
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.run("start --profile small --loops 16 --ranges 64 --nodes 1 --replication-factor 1"
                    + " --jvm-option=-Xmx320m --set request_timeout_ms=60000 --base-address " + cluster.getHost(1));
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
                session.execute("CREATE TABLE ks.t (k int PRIMARY KEY, v text)");
                session.execute(SimpleStatement.newInstance(batch, values).setTimeout(TestCluster.TIMEOUT));
            }

            cluster.run("restart --all");

            try (CqlSession session = cluster.connect(1)) {
                assertThat(session.execute(SimpleStatement.newInstance("SELECT k FROM ks.t")
                                        .setTimeout(TestCluster.TIMEOUT))
                                .all())
                        .hasSize(ROW_COUNT);
            }
            assertThat(cluster.readLog(1)).doesNotContain("OutOf");
        }
    }
}
