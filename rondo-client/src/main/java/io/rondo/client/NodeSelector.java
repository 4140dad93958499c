package io.rondo.client;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Orders the {@link Coordinators} of a request, with suspected ones last. The driver's own policy cannot be
 * used, because it does not reveal which node an unanswered attempt went to.
 */
final class NodeSelector {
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

    /** Returns the nodes to try, in order. A node set on the statement comes first. */
    List<Node> selectNodes(Statement<?> statement, long nowNanos) {
        List<Node> nodes = Coordinators.select(session, statement);
        if (statement.getNode() != null) {
            nodes.remove(statement.getNode());
            nodes.add(0, statement.getNode());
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
