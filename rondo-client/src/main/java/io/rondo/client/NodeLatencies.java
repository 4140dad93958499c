package io.rondo.client;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The recent latency of each node. An estimate expires, so a node that has been avoided gets requests again. Thread-safe, but
 * concurrent samples may overwrite each other.
 */
final class NodeLatencies {
    /** It spans the time from a sick node's first refusal until it closes its connections. */
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int SMOOTHING_SAMPLE_COUNT = 32;

    /** Smaller differences are left to the counts of requests in flight, which spread the load evenly. */
    private static final int SLOWNESS_FACTOR = 2;

    private static final class Estimate {
        volatile long meanNanos;
        volatile long expiryNanos;
        volatile long refusalExpiryNanos;

        Estimate(long nowNanos) {
            expiryNanos = nowNanos;
            refusalExpiryNanos = nowNanos;
        }

        boolean isCurrent(long nowNanos) {
            return expiryNanos - nowNanos > 0;
        }

        boolean isRefusing(long nowNanos) {
            return refusalExpiryNanos - nowNanos > 0;
        }
    }

    private final Map<Node, Estimate> estimates = new ConcurrentHashMap<>();

    void recordResponse(Node node, long latencyNanos, long nowNanos) {
        Estimate estimate = getEstimate(node, nowNanos);
        long meanNanos = estimate.isCurrent(nowNanos) ? estimate.meanNanos : latencyNanos;
        estimate.meanNanos = meanNanos + (latencyNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT;
        estimate.expiryNanos = nowNanos + LIFETIME_NANOS;
    }

    void recordRefusal(Node node, long nowNanos) {
        getEstimate(node, nowNanos).refusalExpiryNanos = nowNanos + LIFETIME_NANOS;
    }

    void removeNode(Node node) {
        estimates.remove(node);
    }

    /** Whether {@code node} has recently refused a request and {@code other} has not, or responds far later. */
    boolean isMuchSlower(Node node, Node other, long nowNanos) {
        Estimate estimate = getEstimate(node, nowNanos);
        Estimate otherEstimate = getEstimate(other, nowNanos);
        return !otherEstimate.isRefusing(nowNanos)
                && (estimate.isRefusing(nowNanos)
                        || (estimate.isCurrent(nowNanos)
                                && otherEstimate.isCurrent(nowNanos)
                                && estimate.meanNanos > SLOWNESS_FACTOR * otherEstimate.meanNanos));
    }

    private Estimate getEstimate(Node node, long nowNanos) {
        Estimate estimate = estimates.get(node);
        return estimate != null ? estimate : estimates.computeIfAbsent(node, key -> new Estimate(nowNanos));
    }
}
