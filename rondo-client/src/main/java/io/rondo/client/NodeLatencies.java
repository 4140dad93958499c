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
    /** It exceeds the time for which a sick node holds a request before it closes the connection. */
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int SMOOTHING_SAMPLE_COUNT = 32;

    /** Smaller differences are left to the counts of requests in flight, which spread the load evenly. */
    private static final int SLOWNESS_FACTOR = 2;

    private static final class Estimate {
        volatile long meanNanos;
        volatile long responseNanos;
        volatile boolean isRefusing;
        volatile long nextProbeNanos;

        Estimate(long nowNanos) {
            responseNanos = nowNanos - LIFETIME_NANOS;
        }

        boolean isCurrent(long nowNanos) {
            return nowNanos - responseNanos < LIFETIME_NANOS;
        }

        /** Whether one request may find out if the refusals have ended. */
        boolean tryStartProbe(long nowNanos) {
            boolean isDue = nowNanos - nextProbeNanos >= 0;
            if (isDue) {
                nextProbeNanos = nowNanos + LIFETIME_NANOS;
            }
            return isDue;
        }
    }

    private final Map<Node, Estimate> estimates = new ConcurrentHashMap<>();

    void recordResponse(Node node, long latencyNanos, long nowNanos) {
        Estimate estimate = getEstimate(node, nowNanos);
        long meanNanos = estimate.isCurrent(nowNanos) ? estimate.meanNanos : latencyNanos;
        estimate.meanNanos = meanNanos + (latencyNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT;
        estimate.responseNanos = nowNanos;
        estimate.isRefusing = false;
    }

    void recordRefusal(Node node, long nowNanos) {
        Estimate estimate = getEstimate(node, nowNanos);
        estimate.nextProbeNanos = nowNanos + LIFETIME_NANOS;
        estimate.isRefusing = true;
    }

    void removeNode(Node node) {
        estimates.remove(node);
    }

    /**
     * Whether the next request should skip {@code node}, which refuses requests or responds far later than {@code other}.
     *
     * @param pendingCount the requests in flight at {@code node}
     * @param otherPendingCount those at {@code other}
     */
    boolean shouldSkip(Node node, int pendingCount, Node other, int otherPendingCount, long nowNanos) {
        Estimate estimate = getEstimate(node, nowNanos);
        Estimate otherEstimate = getEstimate(other, nowNanos);
        if (estimate.isRefusing || otherEstimate.isRefusing) {
            return !otherEstimate.isRefusing && !estimate.tryStartProbe(nowNanos);
        } else if (!estimate.isCurrent(nowNanos) || !otherEstimate.isCurrent(nowNanos)) {
            return false;
        }
        // A node that has just failed keeps its low mean.
        long silenceNanos = otherPendingCount == 0 ? 0 : nowNanos - otherEstimate.responseNanos;
        double ratio = (double) estimate.meanNanos / Math.max(otherEstimate.meanNanos, silenceNanos);
        // The counts keep one pause of a node from moving all of its load.
        return ratio > SLOWNESS_FACTOR && ratio * ratio * (pendingCount + 1) > otherPendingCount + 1;
    }

    private Estimate getEstimate(Node node, long nowNanos) {
        Estimate estimate = estimates.get(node);
        return estimate != null ? estimate : estimates.computeIfAbsent(node, key -> new Estimate(nowNanos));
    }
}
