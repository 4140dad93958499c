package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class ConcurrentScanTest {
    /** More than the read budget of any heap below 64 GiB has room for, if each counts as a large scan. */
    private static final int SCAN_COUNT = 512;

    @Test
    void scansThatWaitForAnUnavailableRangeDoNotDelayOthers() throws IOException, InterruptedException {
        TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE ks.t (k int PRIMARY KEY)");
            session.execute("INSERT INTO ks.t (k) VALUES (1)");
            Queue<Runnable> heldReads = new ConcurrentLinkedQueue<>();
            cluster.interceptor = (operation, _) -> heldReads.add(operation);
            for (int index = 0; index < SCAN_COUNT; index++) {
                var _ = session.executeAsync("SELECT k FROM ks.t");
            }
            Awaitility.await().until(() -> heldReads.size() >= SCAN_COUNT);
            cluster.interceptor = (operation, _) -> operation.run();

            assertThat(session.execute("SELECT k FROM ks.t").all()).hasSize(1);
            heldReads.forEach(Runnable::run);
        } finally {
            cluster.close();
        }
    }
}
