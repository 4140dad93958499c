package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rondo.testing.KnownBug;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaChangeIT {
    private static final int WRITER_COUNT = 8;

    /** Ticks of a counter that order the start and end of all requests. */
    private record Interval(long start, long end) {}

    private final AtomicLong clock = new AtomicLong();
    private final Map<Long, Interval> writes = new ConcurrentHashMap<>();
    private volatile boolean isWriting = true;

    @Test
    void truncateAndAlterUnderLoadKeepExactlyTheLaterWrites(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            try (CqlSession session = cluster.connect(1);
                    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
                session.execute("CREATE TABLE ks.t (k bigint PRIMARY KEY, v bigint)");
                PreparedStatement insert = session.prepare("INSERT INTO ks.t (k, v) VALUES (?, ?)");
                PreparedStatement select = session.prepare("SELECT * FROM ks.t");
                List<CompletableFuture<?>> writers = new ArrayList<>();
                for (int index = 0; index < WRITER_COUNT; index++) {
                    writers.add(CompletableFuture.runAsync(() -> writeRows(session, insert), executor));
                }
                try {
                    for (int round = 0; round < 3; round++) {
                        awaitWrites();
                        Interval truncation = recordInterval(() -> session.execute("TRUNCATE ks.t"));
                        session.execute(
                                round % 2 == 0 ? "ALTER TABLE ks.t ADD extra text" : "ALTER TABLE ks.t DROP extra");
                        awaitWrites();
                        checkRows(session, select, truncation);
                    }
                } finally {
                    isWriting = false;
                }
                writers.forEach(CompletableFuture::join);
            }
        }
    }

    /** The driver's control connection goes to its contact point. */
    @Test
    void schemaChangeReturnsWhileTheNodeOfTheControlConnectionIsPaused(@TempDir Path directory) throws Exception {
        Duration defaultDriverTimeout = Duration.ofSeconds(2);
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
                SimpleStatement create = SimpleStatement.newInstance("CREATE TABLE ks.t (k int PRIMARY KEY)")
                        .setTimeout(defaultDriverTimeout)
                        .setNode(session.getMetadata()
                                .findNode(new InetSocketAddress(cluster.getHost(2), 9042))
                                .orElseThrow());
                cluster.run("pause --node 1");

                KnownBug.expectFailure(
                        "K25",
                        () -> assertThatCode(() -> session.execute(create)).doesNotThrowAnyException());
                cluster.run("resume --node 1");
            }
        }
    }

    private void checkRows(CqlSession session, PreparedStatement select, Interval truncation) {
        Map<Long, Interval> finished = Map.copyOf(writes);
        Set<Long> keys = new HashSet<>();
        for (Row row : session.execute(select.bind())) {
            assertThat(row.getLong("v")).isEqualTo(-row.getLong("k"));
            keys.add(row.getLong("k"));
        }
        finished.forEach((key, write) -> {
            if (write.end() < truncation.start() || write.start() > truncation.end()) {
                assertThat(keys.contains(key))
                        .as("%s is present after %s", write, truncation)
                        .isEqualTo(write.start() > truncation.end());
            }
        });
    }

    private void writeRows(CqlSession session, PreparedStatement insert) {
        while (isWriting) {
            long key = clock.incrementAndGet();
            writes.put(key, recordInterval(() -> session.execute(insert.bind(key, -key))));
        }
    }

    private void awaitWrites() {
        int expectedCount = writes.size() + 200;
        await().atMost(TestCluster.TIMEOUT).until(() -> writes.size() >= expectedCount);
    }

    private Interval recordInterval(Runnable request) {
        long start = clock.incrementAndGet();
        request.run();
        return new Interval(start, clock.incrementAndGet());
    }
}
