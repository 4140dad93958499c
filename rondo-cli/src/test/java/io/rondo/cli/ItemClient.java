package io.rondo.cli;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Creates the table {@code game.items}, and runs statements through a chosen coordinator. */
final class ItemClient implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final TestCluster cluster;
    private final CqlSession session;

    ItemClient(TestCluster cluster) {
        this.cluster = cluster;
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE game.items (id int PRIMARY KEY, value int)");
    }

    /** Sends one attempt through {@code node}. */
    CompletableFuture<AsyncResultSet> executeAsync(int node, String cql, Object... values) {
        return session.getMetadata()
                .findNode(new InetSocketAddress(cluster.getHost(node), 9042))
                .map(coordinator -> session.executeAsync(
                        SimpleStatement.newInstance(cql, values).setNode(coordinator)))
                .orElseGet(() -> CompletableFuture.failedFuture(new NoNodeAvailableException()))
                .toCompletableFuture();
    }

    /** Repeats a statement that is safe to repeat until {@code node} answers it. */
    AsyncResultSet executeUntilAnswered(int node, String cql, Object... values) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (true) {
            try {
                return executeAsync(node, cql, values).join();
            } catch (CompletionException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    int readValue(int node, int id) throws InterruptedException {
        return executeUntilAnswered(node, "SELECT value FROM game.items WHERE id = ?", id)
                .one()
                .getInt(0);
    }

    void writeValue(int node, int id, int value) throws InterruptedException {
        executeUntilAnswered(
                node, "UPDATE game.items USING REQUEST_ID ? SET value = ? WHERE id = ?", Uuids.timeBased(), value, id);
    }

    @Override
    public void close() {
        session.close();
    }
}
