package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.internal.core.channel.DriverChannelOptions;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connections that bypass the driver's request handling, which takes most of a generator's CPU time. The session still supplies the
 * nodes and the token map. Confined to the session's thread. See journal/load-generator.md.
 */
final class DirectClient {
    private static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 50;
    private static final long RECONNECTION_INTERVAL_MILLIS = 500;

    private static final class Pool {
        final List<DirectChannel> channels = new ArrayList<>();
        int connectingCount;
    }

    private final CqlSession session;
    private final InternalDriverContext context;
    private final EventLoop eventLoop;
    private final DirectCodec codec;
    private final int poolSize;
    private final Map<Node, Pool> pools = new HashMap<>();
    private final List<DirectChannel> candidates = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();

    private DirectClient(CqlSession session, EventLoop eventLoop) {
        this.session = session;
        this.eventLoop = eventLoop;
        context = (InternalDriverContext) session.getContext();
        codec = new DirectCodec(context);
        poolSize = context.getConfig().getDefaultProfile().getInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE);
        if (context.getCompressor().algorithm() != null) {
            throw new IllegalArgumentException("Direct connections do not support the driver's compression "
                    + context.getCompressor().algorithm());
        }
    }

    /** Blocks until each first connection is open or has failed. The connections end with {@code session}. */
    static DirectClient connect(CqlSession session, EventLoop eventLoop, Duration requestTimeout) {
        DirectClient client = new DirectClient(session, eventLoop);
        CompletableFuture.completedFuture(client)
                .thenComposeAsync(DirectClient::fillPools, eventLoop)
                .join();
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> {
                    var _ = client.fillPools();
                },
                0,
                RECONNECTION_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> client.failExpiredRequests(requestTimeout),
                0,
                TIMEOUT_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        return client;
    }

    /** Like the driver, takes the less busy of two random replicas. Returns null if no replica is connected. */
    @Nullable
    DirectChannel selectChannel(Statement<?> statement) {
        candidates.clear();
        for (Node node : getCoordinators(statement)) {
            Pool pool = pools.get(node);
            if (pool != null && !pool.channels.isEmpty()) {
                DirectChannel channel = pool.channels.get(random.nextInt(pool.channels.size()));
                if (channel.canSend()) {
                    candidates.add(channel);
                }
            }
        }
        if (candidates.size() < 2) {
            return candidates.isEmpty() ? null : candidates.getFirst();
        }
        DirectChannel first = candidates.remove(random.nextInt(candidates.size()));
        DirectChannel second = candidates.get(random.nextInt(candidates.size()));
        return second.getInFlightCount() < first.getInFlightCount() ? second : first;
    }

    private Collection<Node> getCoordinators(Statement<?> statement) {
        Node node = statement.getNode();
        if (node != null) {
            return List.of(node);
        }
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElse(null);
        CqlIdentifier keyspace = statement.getRoutingKeyspace();
        ByteBuffer key = statement.getRoutingKey();
        return tokenMap == null || keyspace == null || key == null
                ? pools.keySet()
                : tokenMap.getReplicas(keyspace, key);
    }

    private void failExpiredRequests(Duration timeout) {
        pools.values().forEach(pool -> pool.channels.forEach(channel -> channel.failExpiredRequests(timeout)));
    }

    private CompletableFuture<Void> fillPools() {
        List<CompletableFuture<?>> attempts = new ArrayList<>();
        for (Node node : session.getMetadata().getNodes().values()) {
            if (node.getDistance() == NodeDistance.LOCAL && node.getState() == NodeState.UP) {
                Pool pool = pools.computeIfAbsent(node, _ -> new Pool());
                pool.channels.removeIf(channel -> !channel.isOpen());
                while (pool.channels.size() + pool.connectingCount < poolSize) {
                    attempts.add(addChannel(node, pool));
                }
            }
        }
        return CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> addChannel(Node node, Pool pool) {
        pool.connectingCount++;
        return context.getChannelFactory()
                .connect(node, DriverChannelOptions.DEFAULT)
                .handleAsync(
                        (channel, failure) -> {
                            pool.connectingCount--;
                            return failure == null
                                    && channel.closeFuture().channel().isOpen()
                                    && pool.channels.add(new DirectChannel(channel, node, codec));
                        },
                        eventLoop)
                .toCompletableFuture();
    }
}
