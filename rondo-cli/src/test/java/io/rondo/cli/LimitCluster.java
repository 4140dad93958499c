package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;

/** A cluster with heaps of 1 GiB, for rows, keys and requests at their limits. No node may run out of memory. */
final class LimitCluster implements AutoCloseable {
    /** Four of these values fill a row and a request. */
    static final int VALUE_BYTES = (4 << 20) - 4096;

    final TestCluster nodes;
    private final int nodeCount;
    private CqlSession session;

    LimitCluster(Path directory, int nodeCount, String options) throws IOException {
        this.nodeCount = nodeCount;
        nodes = new TestCluster(directory);
        nodes.start("--nodes %d --replication-factor %d --jvm-option=-Xmx1g --set request_timeout_ms=20000 %s"
                .formatted(nodeCount, nodeCount, options));
    }

    void createKeyspace() {
        execute("CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {'class': 'SimpleStrategy'}");
    }

    void createLargeTable() {
        createKeyspace();
        execute("CREATE TABLE IF NOT EXISTS ks.large (k int PRIMARY KEY, n int, a blob, b blob, c blob, d blob)");
    }

    void insertLargeRow(int key) {
        ByteBuffer value = createValue(key);
        execute(
                "INSERT INTO ks.large (k, n, a, b, c, d) VALUES (?, ?, ?, ?, ?, ?)",
                key,
                key,
                value,
                value,
                value,
                value);
    }

    /** Scans the rows with the keys below {@code rowCount}, and transfers only one value. */
    void assertLargeRows(String table, int rowCount) {
        assertThat(execute("SELECT k, n, writetime(d) FROM " + table))
                .hasSize(rowCount)
                .allMatch(row -> row.getInt(0) == row.getInt(1) && !row.isNull(2));
        ByteBuffer value =
                execute("SELECT d FROM " + table + " WHERE k = 1").one().getByteBuffer(0);
        assertThat(createValue(1).equals(value)).as("d of row 1 is intact").isTrue();
    }

    private static ByteBuffer createValue(int key) {
        byte[] bytes = new byte[VALUE_BYTES];
        new SplittableRandom(key).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    /** Repeats the statement after an overload or a timeout. */
    ResultSet execute(String statement, Object... values) {
        if (session == null) {
            session = nodes.connectWithoutSchemaMetadata(1);
        }
        return await().atMost(TestCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .failFast(this::assertNoNodeLacksMemory)
                .ignoreExceptionsMatching(e -> e instanceof DriverException && !(e instanceof QueryValidationException))
                .until(() -> session.execute(statement, values), Objects::nonNull);
    }

    String runAdmin(String arguments) {
        return TestCluster.runSuccessfully(("admin " + arguments + " --host " + nodes.getHost(1)).split(" +", -1));
    }

    void assertNoNodeLacksMemory() throws IOException {
        for (int nodeNumber = 1; nodeNumber <= nodeCount; nodeNumber++) {
            assertThat(nodes.readLog(nodeNumber).lines().filter(line -> line.contains("OutOf")))
                    .as("log of node %s", nodeNumber)
                    .isEmpty();
        }
    }

    @Override
    public void close() throws IOException {
        try (nodes) {
            if (session != null) {
                session.close();
            }
            assertNoNodeLacksMemory();
        }
    }
}
