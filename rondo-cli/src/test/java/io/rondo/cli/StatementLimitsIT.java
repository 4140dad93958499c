package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends each of the {@link LimitStatements}, alone and then in a burst, to nodes with a heap of 512 MiB. For a longer run, set
 * {@code -Drondo.limits.seeds=0,1,2}, {@code -Drondo.limits.nodes=3} and {@code -Drondo.limits.waitMillis=20000}. The regular expression
 * {@code rondo.limits.shapes} selects statements.
 */
class StatementLimitsIT {
    private static final int NODE_COUNT = Integer.getInteger("rondo.limits.nodes", 1);

    /** After this long, the clients abandon their requests. */
    private static final long WAIT_MILLIS = Long.getLong("rondo.limits.waitMillis", 400);

    private static final int CONNECTION_COUNT = 8;
    private static final int MAX_PIPELINED_COUNT = 16;
    private static final int MAX_PIPELINED_BYTES = 256 << 10;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private TestCluster cluster;

    @TestFactory
    Stream<DynamicTest> noStatementStopsANode() {
        return Stream.of(System.getProperty("rondo.limits.seeds", "0").split(","))
                .map(Long::valueOf)
                .flatMap(seed -> new LimitStatements(seed)
                        .getShapeNames().stream()
                                .filter(name -> name.matches(System.getProperty("rondo.limits.shapes", ".*")))
                                .map(name -> DynamicTest.dynamicTest(
                                        name + ", seed " + seed, () -> checkShape(name, seed))));
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    private void checkShape(String name, long seed) throws Exception {
        try {
            if (cluster == null) {
                startCluster();
            }
            byte[] frame = FrameSocket.encodeFrame(new LimitStatements(seed * name.hashCode()).createRequest(name));
            Instant start = Instant.now();
            Set<String> outcomes = sendCopies(frame, 1, 1);
            Set<String> burstOutcomes = sendCopies(
                    frame, CONNECTION_COUNT, Math.clamp(MAX_PIPELINED_BYTES / frame.length, 1, MAX_PIPELINED_COUNT));
            Instant end = Instant.now();
            for (int nodeNumber = 1; nodeNumber <= NODE_COUNT; nodeNumber++) {
                try (FrameSocket socket = new FrameSocket(cluster.getHost(nodeNumber))) {
                    sendUntilSuccess(socket, new Query("SELECT key FROM system.local"));
                    // This needs 3 MB of working memory, so it waits for abandoned statements to release theirs.
                    sendUntilSuccess(
                            socket,
                            new Query("DELETE FROM ks.large WHERE k IN (-10, -11" + ", -12".repeat(2000) + ")"));
                }
                assertThat(cluster.readLog(nodeNumber)).doesNotContain("OutOf", " ERROR ");
            }
            System.out.printf(
                    "%s, seed %d: %d ms, recovery %d ms: %s, in a burst %s%n",
                    name,
                    seed,
                    Duration.between(start, end).toMillis(),
                    Duration.between(end, Instant.now()).toMillis(),
                    outcomes,
                    burstOutcomes);
        } catch (Exception | AssertionError e) {
            stopCluster();
            throw new AssertionError(name + ", seed " + seed + ": " + e, e);
        }
    }

    private void startCluster() throws IOException {
        cluster = new TestCluster(Files.createTempDirectory(directory, "cluster"));
        cluster.run(
                "start --nodes %d --replication-factor %d --base-address %s --loops 2 --ranges 64 --jvm-option=-Xmx512m --set storage_memory_bytes=64MiB"
                        .formatted(NODE_COUNT, Math.min(NODE_COUNT, 3), cluster.getHost(1)));
        try (FrameSocket socket = new FrameSocket(cluster.getHost(1))) {
            sendUntilSuccess(
                    socket,
                    new Query("CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {'class': 'SimpleStrategy'}"));
            sendUntilSuccess(socket, new Query("USE ks"));
            LimitStatements.createFixture().forEach(request -> sendUntilSuccess(socket, request));
        }
    }

    private static void sendUntilSuccess(FrameSocket socket, Message request) {
        Awaitility.await()
                .pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .until(() -> socket.sendRequest(request), FrameSocket.SUCCESS::equals);
    }

    /** Returns the beginnings of the outcomes that arrive in time. */
    private Set<String> sendCopies(byte[] frame, int connectionCount, int pipelinedCount) throws Exception {
        Set<String> outcomes = ConcurrentHashMap.newKeySet();
        List<FrameSocket> sockets = new ArrayList<>();
        List<Callable<Object>> clients = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (sockets.size() < connectionCount) {
                FrameSocket socket = new FrameSocket(cluster.getHost(1));
                sockets.add(socket);
                sendUntilSuccess(socket, new Query("USE ks"));
                clients.add(() -> {
                    for (int index = 0; index < pipelinedCount; index++) {
                        socket.writeFrame(frame);
                    }
                    for (int index = 0; index < pipelinedCount; index++) {
                        outcomes.add("%.50s".formatted(socket.readOutcome().replaceAll("\\d+", "N")));
                    }
                    return null;
                });
            }
            for (Future<Object> client : executor.invokeAll(clients, WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
                if (!client.isCancelled()) {
                    client.get();
                }
            }
        } finally {
            for (FrameSocket socket : sockets) {
                socket.close();
            }
        }
        return outcomes;
    }
}
