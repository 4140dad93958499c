package io.rondo.client;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The nodes whose last response was a refusal. Each gets one request at a time, until one succeeds. Thread-safe. */
final class RefusingNodes {
    /** It exceeds the time for which a sick node holds a request before it closes the connection. */
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<Node, Long> probeNanosByNode = new ConcurrentHashMap<>();

    void addNode(Node node, long nowNanos) {
        probeNanosByNode.put(node, nowNanos + PROBE_INTERVAL_NANOS);
    }

    void removeNode(Node node) {
        if (!probeNanosByNode.isEmpty()) {
            probeNanosByNode.remove(node);
        }
    }

    /** Whether the next request should go to {@code other} instead of {@code node}. If not, it counts as the probe of {@code node}. */
    boolean shouldSkip(Node node, Node other, long nowNanos) {
        Long probeNanos = probeNanosByNode.get(node);
        if (probeNanos == null || probeNanosByNode.containsKey(other)) {
            return false;
        }
        return nowNanos - probeNanos < 0
                || !probeNanosByNode.replace(node, probeNanos, nowNanos + PROBE_INTERVAL_NANOS);
    }
}
