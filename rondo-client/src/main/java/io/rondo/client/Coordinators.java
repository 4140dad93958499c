package io.rondo.client;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.token.Token;
import com.datastax.oss.driver.api.core.metadata.token.TokenRange;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.pool.ChannelPool;
import com.datastax.oss.driver.internal.core.session.DefaultSession;
import io.rondo.plugin.internal.Connections;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The few nodes that may coordinate one request. A non-replica only forwards to the replicas, so a retry through it
 * multiplies their load. It is therefore listed only if fewer than two replicas are connected.
 */
final class Coordinators {
    private static final int MIN_REPLICA_COUNT = 2;
    private static final int MAX_COUNT = 3;
    private static final int MAX_SUCCESSOR_COUNT = 6;

    private final Session session;
    private final List<Node> nodes = new ArrayList<>(MAX_COUNT + 1);

    private Coordinators(Session session) {
        this.session = session;
    }

    /** Returns a new list of at most three connected nodes, which starts with the replicas. */
    static List<Node> select(Session session, Request request) {
        CqlIdentifier keyspace = request.getRoutingKeyspace() != null
                ? request.getRoutingKeyspace()
                : session.getKeyspace().or(() -> findAnyKeyspace(session)).orElse(null);
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElse(null);
        Token token = findToken(session, request);
        Coordinators coordinators = new Coordinators(session);
        if (keyspace != null && tokenMap != null && token != null) {
            Set<Node> replicas = tokenMap.getReplicas(keyspace, token);
            coordinators.addNodes(replicas);
            if (coordinators.nodes.size() >= MIN_REPLICA_COUNT) {
                coordinators.preferLessBusyNode();
                return coordinators.nodes;
            }
            // The retries for a range whose replicas are down must not all go to the same nodes.
            if (replicas.stream().noneMatch(node -> node.getState() == NodeState.DOWN)) {
                coordinators.addSuccessors(tokenMap, keyspace, token);
            }
        }
        coordinators.addNodes(session.getMetadata().getNodes().values());
        return coordinators.nodes;
    }

    /** Returns whether the driver has marked half of the replicas of some range as down, or the session is closed. */
    static boolean hasRangeWithoutMajority(Session session) {
        Collection<Node> nodes = session.getMetadata().getNodes().values();
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElse(null);
        CqlIdentifier keyspace = findAnyKeyspace(session).orElse(null);
        if (session.isClosed() || tokenMap == null || keyspace == null) {
            return session.isClosed() || lacksMajority(nodes);
        }
        return nodes.stream()
                .filter(node -> node.getState() == NodeState.DOWN)
                .flatMap(node -> tokenMap.getTokenRanges(keyspace, node).stream())
                .anyMatch(interval -> lacksMajority(tokenMap.getReplicas(keyspace, interval)));
    }

    private static boolean lacksMajority(Collection<Node> nodes) {
        return 2
                        * nodes.stream()
                                .filter(node -> node.getState() == NodeState.DOWN)
                                .count()
                >= nodes.size();
    }

    /** All keyspaces have the same replicas, except for the local ones of the system. */
    private static Optional<CqlIdentifier> findAnyKeyspace(Session session) {
        return session.getMetadata().getKeyspaces().values().stream()
                .filter(keyspace -> keyspace.getReplication().size() > 1)
                .map(KeyspaceMetadata::getName)
                .findAny();
    }

    /** Returns the token of the request's routing key, or null if the driver cannot compute it. */
    static @Nullable Token findToken(Session session, Request request) {
        if (request.getRoutingToken() != null) {
            return request.getRoutingToken();
        }
        ByteBuffer routingKey = request.getRoutingKey();
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElse(null);
        return routingKey == null || tokenMap == null ? null : tokenMap.newToken(routingKey);
    }

    /**
     * Adds the replicas of the ring intervals after {@code token}. While the driver is still connecting to joiners, these
     * are the token's previous replicas. They hold its range or are connected to the nodes that do, whereas random nodes
     * would each open connections to them.
     */
    private void addSuccessors(TokenMap tokenMap, CqlIdentifier keyspace, Token token) {
        int replicaCount = nodes.size();
        Token current = token;
        for (int step = 0; step < MAX_SUCCESSOR_COUNT && nodes.size() < MAX_COUNT; step++) {
            current = getNextIntervalStart(tokenMap, keyspace, current);
            addNodes(tokenMap.getReplicas(keyspace, current));
        }
        Collections.shuffle(nodes.subList(replicaCount, nodes.size()), ThreadLocalRandom.current());
    }

    /** Returns {@code token} itself if it has no replica. */
    private static Token getNextIntervalStart(TokenMap tokenMap, CqlIdentifier keyspace, Token token) {
        for (Node replica : tokenMap.getReplicas(keyspace, token)) {
            for (TokenRange interval : tokenMap.getTokenRanges(replica)) {
                if (interval.contains(token) && interval.getEnd() instanceof Murmur3Token end) {
                    return new Murmur3Token(end.getValue() + 1);
                }
            }
        }
        return token;
    }

    /** The less busy of two random replicas goes first, so a slow one gets fewer requests. */
    private void preferLessBusyNode() {
        if (session instanceof DefaultSession defaultSession
                && getLoad(defaultSession, nodes.get(0)) > getLoad(defaultSession, nodes.get(1))) {
            Collections.swap(nodes, 0, 1);
        }
    }

    /** A node that has not answered a timed-out request is probably cut off, and loses against any busy one. */
    private static int getLoad(DefaultSession session, Node node) {
        ChannelPool pool = session.getPools().get(node);
        return pool == null || pool.getOrphanedIds() > 0 ? Integer.MAX_VALUE : pool.getInFlight();
    }

    /** Draws from {@code candidates} without replacement until the list is full. */
    private void addNodes(Collection<Node> candidates) {
        List<Node> remaining = new ArrayList<>(candidates);
        while (nodes.size() < MAX_COUNT && !remaining.isEmpty()) {
            Collections.swap(remaining, ThreadLocalRandom.current().nextInt(remaining.size()), remaining.size() - 1);
            Node node = remaining.remove(remaining.size() - 1);
            if (Connections.isConnected(session, node) && !nodes.contains(node)) {
                nodes.add(node);
            }
        }
    }
}
