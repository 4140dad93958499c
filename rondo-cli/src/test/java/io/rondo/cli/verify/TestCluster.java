package io.rondo.cli.verify;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.verify.Tasks;
import io.rondo.verify.fault.ClusterMonitor;
import io.rondo.verify.fault.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A local cluster with the table {@code game.items}, and statements through a chosen coordinator. */
final class TestCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final LocalCluster cluster;
    private final InetAddress baseAddress;
    private final CqlSession session;
    private final ClusterMonitor monitor;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    TestCluster(Path directory, String baseAddress) throws IOException {
        this.baseAddress = InetAddress.getByName(baseAddress);
        cluster = new LocalCluster(new InProcessRunner(), directory, this.baseAddress);
        monitor = new ClusterMonitor(cluster);
        try {
            cluster.startNodes(3, List.of());
            session = openSession();
            for (String cql : List.of(
                    "CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
                    "CREATE TABLE game.items (id int PRIMARY KEY, value int)")) {
                session.execute(SimpleStatement.newInstance(cql).setTimeout(TIMEOUT));
            }
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    CqlSession openSession() {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(baseAddress, LocalCluster.CQL_PORT))
                .withLocalDatacenter(LocalCluster.DATACENTER)
                .build();
    }

    void runCommand(String command, Object... arguments) throws IOException {
        cluster.runCommand(command, arguments);
    }

    /** Starts one more node. Its traffic is delayed, so that the moves are still in progress on return. */
    void startJoinAndWaitUntilRangesMove() throws IOException, InterruptedException {
        Set<Integer> joiner = cluster.addMembers(1);
        var _ = Tasks.submitTask(executor, () -> cluster.runCommand("add"));
        monitor.retryUntilDone(() -> cluster.runCommand("delay", "--rtt-ms", 200, "--node", joiner));
        monitor.retryUntilDone(() -> {
            if (!cluster.runAdminCommand(1, "ring").contains("JOINT")) {
                throw new IOException("no range is in the joint phase");
            }
        });
    }

    void cancelJoin(int node) throws IOException, InterruptedException {
        cluster.runAdminCommand(1, "cancel", "--node", cluster.getHost(node), "--wait");
    }

    void waitUntilStable() throws IOException, InterruptedException {
        monitor.waitUntilStable();
    }

    /** Sends one attempt through {@code node}. */
    CompletableFuture<AsyncResultSet> executeAsync(int node, String cql, Object... values) {
        return session.getMetadata()
                .findNode(cluster.getMembers().get(node))
                .map(coordinator -> session.executeAsync(
                        SimpleStatement.newInstance(cql, values).setNode(coordinator)))
                .orElseGet(() -> CompletableFuture.failedFuture(new NoNodeAvailableException()))
                .toCompletableFuture();
    }

    /** Repeats a statement that is safe to repeat until {@code node} answers it. */
    AsyncResultSet executeUntilAnswered(int node, String cql, Object... values) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                return executeAsync(node, cql, values).join();
            } catch (CompletionException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Thread.sleep(100);
            }
        }
    }

    int readValue(int node, int id) throws InterruptedException {
        return requireNonNull(executeUntilAnswered(node, "SELECT value FROM game.items WHERE id = ?", id)
                        .one())
                .getInt(0);
    }

    void writeValue(int node, int id, int value) throws InterruptedException {
        executeUntilAnswered(
                node, "UPDATE game.items USING REQUEST_ID ? SET value = ? WHERE id = ?", Uuids.timeBased(), value, id);
    }

    @Override
    public void close() {
        try (cluster) {
            executor.shutdownNow();
            session.close();
        }
    }
}
