package io.rondo.workload.load;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import io.netty.channel.EventLoop;
import io.rondo.client.RondoClient;
import io.rondo.plugin.internal.RequestIds;
import io.rondo.workload.load.ConnectionOptions.ClientMode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One driver session with a single I/O thread. Operations are created, sent and checked on that thread, so a request
 * needs no hand-off between threads.
 */
public final class Connection implements AutoCloseable {
    private final CqlSession session;
    private final ConnectionOptions options;
    private final RequestIds requestIds = new RequestIds(System::currentTimeMillis);
    private final @Nullable RondoClient client;
    private final @Nullable DirectClient directClient;

    Connection(CqlSession session, ConnectionOptions options) {
        this.session = session;
        this.options = options;
        this.client = options.clientMode() == ClientMode.RONDO_CLIENT ? RondoClient.create(session) : null;
        this.directClient = options.usesDirectConnections()
                ? DirectClient.connect(session, getEventLoop(), options.requestTimeout())
                : null;
    }

    /** Opens a session with the driver's default routing, retry, pooling and coalescing settings. */
    static CompletionStage<CqlSession> openSession(ConnectionOptions options) {
        DriverConfigLoader config = DriverConfigLoader.programmaticBuilder()
                // Rondo ignores the level and speaks only v4; Cassandra needs the first to pass the checks.
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, options.requestTimeout())
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .withBoolean(DefaultDriverOption.NETTY_DAEMON, true)
                .withInt(DefaultDriverOption.SESSION_LEAK_THRESHOLD, 0)
                .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                .build();
        CqlSessionBuilder builder = options.sessionConfigurer().apply(CqlSession.builder());
        Optional.ofNullable(options.datacenter()).ifPresent(builder::withLocalDatacenter);
        return builder.addContactPoints(options.contactPoints())
                .withConfigLoader(config)
                .withNodeDistanceEvaluator((node, _) -> options.coordinators().isEmpty()
                                || options.coordinators().contains(getAddress(node))
                        ? null
                        : NodeDistance.IGNORED)
                .buildAsync();
    }

    static InetAddress getAddress(Node node) {
        return ((InetSocketAddress) node.getEndPoint().resolve()).getAddress();
    }

    /** Prepares {@code cql}, in which {@code $keyspace} is the keyspace of {@code data}. Blocks the caller. */
    public PreparedStatement prepare(DataOptions data, String cql) {
        return session.prepare(data.qualify(cql));
    }

    CqlSession getSession() {
        return session;
    }

    Worker.Transport getTransport() {
        return new Worker.Transport(getEventLoop(), this::send);
    }

    private EventLoop getEventLoop() {
        return ((InternalDriverContext) session.getContext())
                .getNettyOptions()
                .ioEventLoopGroup()
                .next();
    }

    private CompletionStage<Response> send(Operation operation) {
        OperationType type = operation.type();
        boolean isRead = type.access() == OperationType.Access.READ;
        Statement<?> statement =
                options.nonReplicaRouting() ? routeToNonReplica(operation.statement()) : operation.statement();
        if (client != null) {
            return isRead
                    ? client.readPageAsync(statement).thenApply(result -> Response.from(type, result))
                    : client.writeAsync(client.newWrite(statement))
                            .thenApply(result -> new Response(result.applied(), result.rows(), null));
        }
        boolean needsRequestId = !isRead && options.clientMode() == ClientMode.REQUEST_IDS;
        return sendStatement(
                operation, needsRequestId ? RequestIds.attachId(statement, requestIds.generateId()) : statement);
    }

    private CompletionStage<Response> sendStatement(Operation operation, Statement<?> statement) {
        DirectChannel channel = directClient == null ? null : directClient.selectChannel(statement);
        if (channel == null) {
            return sendThroughDriver(operation.type(), statement);
        }
        return channel.send(operation, statement)
                .exceptionallyCompose(error -> error instanceof DirectCodec.NotExecutedException
                        ? sendThroughDriver(operation.type(), statement)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletionStage<Response> sendThroughDriver(OperationType type, Statement<?> statement) {
        return session.executeAsync(statement).thenApply(result -> Response.from(type, result));
    }

    private Statement<?> routeToNonReplica(Statement<?> statement) {
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
        Set<Node> replicas = tokenMap.getReplicas(
                requireNonNull(statement.getRoutingKeyspace()), requireNonNull(statement.getRoutingKey()));
        List<Node> candidates = session.getMetadata().getNodes().values().stream()
                .filter(node -> node.getDistance() == NodeDistance.LOCAL && !replicas.contains(node))
                .toList();
        if (candidates.isEmpty()) {
            throw new IllegalArgumentException("Non-replica routing needs a coordinator that is not a replica, but all "
                    + "usable nodes are among the " + replicas.size() + " replicas of a partition");
        }
        return statement.setNode(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
    }

    @Override
    public void close() {
        if (client != null) {
            client.close();
        }
        session.close();
    }
}
