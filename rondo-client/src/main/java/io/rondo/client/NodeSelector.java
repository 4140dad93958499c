package io.rondo.client;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.metadata.token.Token;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses coordinators: connected replicas in random order, with suspected ones last. The driver's own policy cannot be
 * used, because it does not reveal which node an unanswered attempt went to.
 */
final class NodeSelector {
    private static final int MAX_CANDIDATE_COUNT = 3;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_QUARANTINE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * @param probeTimeNanos when one request tries the node first again
     * @param quarantineEndNanos until when the node is neither probed nor cleared
     */
    private record Suspicion(long probeTimeNanos, long quarantineEndNanos) {
        Suspicion merge(Suspicion other) {
            return new Suspicion(
                    getLater(probeTimeNanos, other.probeTimeNanos),
                    getLater(quarantineEndNanos, other.quarantineEndNanos));
        }

        private static long getLater(long firstNanos, long secondNanos) {
            return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
        }
    }

    private final CqlSession session;
    private final Map<Node, Suspicion> suspicions = new ConcurrentHashMap<>();

    NodeSelector(CqlSession session) {
        this.session = session;
    }

    static boolean isConnected(Node node) {
        return node.getOpenConnections() > 0 && node.getDistance() != NodeDistance.IGNORED;
    }

    /** Returns the token of the statement's routing key, or null if the driver cannot compute it. */
    @Nullable
    Token findToken(Statement<?> statement) {
        if (statement.getRoutingToken() != null) {
            return statement.getRoutingToken();
        }
        ByteBuffer routingKey = statement.getRoutingKey();
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElse(null);
        return routingKey == null || tokenMap == null ? null : tokenMap.newToken(routingKey);
    }

    /** Returns the nodes to try, in order. A node set on the statement comes first. */
    List<Node> selectNodes(Statement<?> statement, long nowNanos) {
        Metadata metadata = session.getMetadata();
        List<Node> nodes = new ArrayList<>(MAX_CANDIDATE_COUNT + 1);
        if (statement.getNode() != null) {
            nodes.add(statement.getNode());
        }
        addCandidates(nodes, findReplicas(metadata, statement));
        if (nodes.size() < MAX_CANDIDATE_COUNT) {
            addCandidates(nodes, metadata.getNodes().values());
        }
        if (!suspicions.isEmpty()) {
            moveSuspectsToEnd(nodes, nowNanos);
        }
        return nodes;
    }

    void suspectNode(Node node, long nowNanos) {
        suspicions.merge(node, new Suspicion(nowNanos + PROBE_INTERVAL_NANOS, nowNanos), Suspicion::merge);
    }

    /** Keeps {@code node} suspected for as long as it has stalled, up to a limit, whatever it answers meanwhile. */
    void quarantineNode(Node node, long stallNanos, long nowNanos) {
        long endNanos = nowNanos + Math.min(stallNanos, MAX_QUARANTINE_NANOS);
        suspicions.merge(node, new Suspicion(endNanos, endNanos), Suspicion::merge);
    }

    void clearSuspicion(Node node, long nowNanos) {
        Suspicion suspicion = suspicions.get(node);
        if (suspicion != null && nowNanos - suspicion.quarantineEndNanos() >= 0) {
            suspicions.remove(node, suspicion);
        }
    }

    void retainNodes(Collection<Node> nodes) {
        suspicions.keySet().retainAll(nodes);
    }

    private Set<Node> findReplicas(Metadata metadata, Statement<?> statement) {
        CqlIdentifier keyspace = statement.getRoutingKeyspace() != null
                ? statement.getRoutingKeyspace()
                : session.getKeyspace().orElse(null);
        TokenMap tokenMap = metadata.getTokenMap().orElse(null);
        Token token = findToken(statement);
        return keyspace == null || tokenMap == null || token == null ? Set.of() : tokenMap.getReplicas(keyspace, token);
    }

    private static void addCandidates(List<Node> nodes, Collection<Node> candidates) {
        List<Node> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, ThreadLocalRandom.current());
        for (Node node : shuffled) {
            if (nodes.size() < MAX_CANDIDATE_COUNT && isConnected(node) && !nodes.contains(node)) {
                nodes.add(node);
            }
        }
    }

    private void moveSuspectsToEnd(List<Node> nodes, long nowNanos) {
        for (int index = nodes.size() - 1; index >= 0; index--) {
            Node node = nodes.get(index);
            Suspicion suspicion = suspicions.get(node);
            if (suspicion != null && !(index == 0 && claimProbe(node, suspicion, nowNanos))) {
                nodes.add(nodes.remove(index));
            }
        }
    }

    private boolean claimProbe(Node node, Suspicion suspicion, long nowNanos) {
        return nowNanos - suspicion.probeTimeNanos() >= 0
                && suspicions.replace(node, suspicion, new Suspicion(nowNanos + PROBE_INTERVAL_NANOS, nowNanos));
    }
}
