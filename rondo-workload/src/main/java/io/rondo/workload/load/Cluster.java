package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The generator's connections to the cluster under test, and the unmeasured work that is done through them. */
public final class Cluster implements AutoCloseable {
    private static final Duration SCHEMA_CHANGE_TIMEOUT = Duration.ofSeconds(60);
    private static final int REPLICATION_FACTOR = 3;

    private final List<Connection> connections = new ArrayList<>();

    private final BenchListener listener;

    private Cluster(BenchListener listener) {
        this.listener = listener;
    }

    static Cluster connect(ConnectionOptions options, int sessionCount, BenchListener listener) {
        Cluster cluster = new Cluster(listener);
        List<CompletionStage<CqlSession>> sessions = Stream.generate(() -> Connection.openSession(options))
                .limit(sessionCount)
                .toList();
        try {
            for (CompletionStage<CqlSession> session : sessions) {
                cluster.connections.add(new Connection(CompletableFutures.getUninterruptibly(session), options));
            }
            if (!cluster.getNodeAddresses().containsAll(options.coordinators())) {
                throw new IllegalArgumentException("The coordinators " + options.coordinators()
                        + " are not all among the cluster's nodes " + cluster.getNodeAddresses());
            }
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            sessions.forEach(session -> session.thenAccept(CqlSession::closeAsync));
            throw e;
        }
    }

    /** Creates the keyspace of {@code data} and runs {@code statements}, which may refer to it as {@code $keyspace}. */
    public void createSchema(DataOptions data, String... statements) {
        changeSchema(data.qualify("CREATE KEYSPACE IF NOT EXISTS $keyspace WITH replication = "
                        + "{'class': 'NetworkTopologyStrategy', 'replication_factor': ")
                + Math.min(REPLICATION_FACTOR, getNodes().size()) + "}");
        for (String statement : statements) {
            changeSchema(data.qualify(statement));
        }
        // Token-aware routing starts once a session has seen the keyspace.
        connections.stream()
                .map(connection -> connection.getSession().refreshSchemaAsync())
                .toList()
                .forEach(CompletableFutures::getUninterruptibly);
    }

    /**
     * Runs one operation and its follow-ups for each index below {@code count}, and returns when all have succeeded.
     * Failed requests are repeated, so they must be idempotent.
     *
     * @param step the name under which progress is reported
     * @param factory returns, for one connection, the operation of an index, or null to skip that index
     */
    public void runAll(String step, int count, Function<Connection, IntFunction<@Nullable Operation>> factory) {
        runStep(step, count, connections, factory);
    }

    /** Runs one idempotent operation and its follow-ups, as {@link #runAll} does. */
    public void runOne(String step, Function<Connection, Operation> factory) {
        runStep(step, 1, connections.subList(0, 1), connection -> {
            Operation operation = factory.apply(connection);
            return _ -> operation;
        });
    }

    List<Connection> getConnections() {
        return connections;
    }

    List<InetAddress> getNodeAddresses() {
        return getNodes().stream().map(Connection::getAddress).toList();
    }

    private void runStep(
            String step,
            int count,
            List<Connection> stepConnections,
            Function<Connection, IntFunction<@Nullable Operation>> factory) {
        new BulkRun(step, count, BulkRun.RETRY_TIMEOUT, listener)
                .run(stepConnections.stream()
                        .map(connection -> new BulkRun.Source(connection.getTransport(), factory.apply(connection)))
                        .toList());
    }

    private Collection<Node> getNodes() {
        return connections.getFirst().getSession().getMetadata().getNodes().values();
    }

    /** Every statement has {@code IF NOT EXISTS}, so it is repeated after a timeout, which one slow sync can cause. */
    private void changeSchema(String cql) {
        CqlSession session = connections.getFirst().getSession();
        long deadlineNanos = System.nanoTime() + SCHEMA_CHANGE_TIMEOUT.toNanos();
        while (true) {
            try {
                session.execute(SimpleStatement.newInstance(cql).setTimeout(SCHEMA_CHANGE_TIMEOUT));
                return;
            } catch (WriteTimeoutException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() {
        connections.forEach(Connection::close);
    }
}
