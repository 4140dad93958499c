package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rondo.server.admin.ClusterStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of ranges that have many chunks, in several table files and in the write buffers. */
class RebuildIT {
    private static final int ROW_COUNT = 1000;
    private static final int VALUE_BYTES = 16 << 10;

    @TempDir
    private Path directory;

    private final Random random = new Random(1);
    private final Map<Integer, ByteBuffer> expectedValues = new HashMap<>();

    @Test
    void returningNodeReadsWhatChangedAndReplacementGetsAllRows() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.run("start --profile small --loops 1 --ranges 2 --set history_bytes=0 --set checkpoint_bytes=64KiB"
                    + " --base-address " + cluster.getHost(1));
            try (CqlSession session = cluster.connect(1)) {
                session.execute(
                        "CREATE KEYSPACE game WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
                session.execute("CREATE TABLE game.items (id int PRIMARY KEY, value blob)");
                for (int id = 0; id < ROW_COUNT; id++) {
                    writeRow(session, id);
                }
                for (int index = 0; index < ROW_COUNT / 4; index++) {
                    changeRow(session, random.nextInt(ROW_COUNT));
                }
                await().atMost(TestCluster.TIMEOUT).until(() -> countTransactionsInMemory(cluster) == 0);

                cluster.run("kill --node 3");
                long checkpointCount = cluster.readEventCount(1, "checkpoint");
                for (int round = 0; round < 2; round++) {
                    for (int index = 0; index < 100; index++) {
                        changeRow(session, random.nextInt(ROW_COUNT / 100));
                    }
                    await().atMost(TestCluster.TIMEOUT)
                            .until(() -> cluster.readMetric(1, "rondo_transactions_in_memory") == 0);
                }
                assertThat(cluster.readEventCount(1, "checkpoint")).isGreaterThan(checkpointCount);
            }

            cluster.run("restart --node 3");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.readEventCount(3, "catch_up_from_snapshot") >= 2
                            && cluster.readMetric(3, "rondo_lagging_ranges") == 0);
            assertThat(cluster.readEventCount(3, "snapshot_compared_bytes")).isLessThan(ROW_COUNT * VALUE_BYTES / 20);

            cluster.run("wipe --node 2");
            cluster.run("restart --node 2");
            await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                ClusterStatus status = cluster.getStatus(3);
                assertThat(status.isStable()).isTrue();
                assertThat(status.nodes()).map(ClusterStatus.Member::id).containsExactlyInAnyOrder(1, 3, 4);
            });
            assertThat(cluster.readEventCount(2, "snapshot_file_ingested")).isPositive();
            assertRowsThroughNode(cluster, 2);
            assertRowsThroughNode(cluster, 3);
        }
    }

    private static long countTransactionsInMemory(TestCluster cluster) throws IOException {
        long count = 0;
        for (int nodeNumber = 1; nodeNumber <= 3; nodeNumber++) {
            count += cluster.readMetric(nodeNumber, "rondo_transactions_in_memory");
        }
        return count;
    }

    /** A replica that coordinates a scan reads its own rows. */
    private void assertRowsThroughNode(TestCluster cluster, int nodeNumber) {
        Map<Integer, ByteBuffer> values = new HashMap<>();
        try (CqlSession session = cluster.connect(nodeNumber)) {
            Node coordinator = session.getMetadata()
                    .findNode(new InetSocketAddress(cluster.getHost(nodeNumber), 9042))
                    .orElseThrow();
            for (Row row : session.execute(SimpleStatement.newInstance("SELECT id, value FROM game.items")
                    .setPageSize(50)
                    .setNode(coordinator))) {
                values.put(row.getInt(0), row.getByteBuffer(1));
            }
        }
        assertThat(values).isEqualTo(expectedValues);
    }

    private void changeRow(CqlSession session, int id) {
        if (random.nextInt(3) == 0) {
            session.execute("DELETE FROM game.items WHERE id = ?", id);
            expectedValues.remove(id);
        } else {
            writeRow(session, id);
        }
    }

    private void writeRow(CqlSession session, int id) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        session.execute("INSERT INTO game.items (id, value) VALUES (?, ?)", id, ByteBuffer.wrap(value));
        expectedValues.put(id, ByteBuffer.wrap(value));
    }
}
