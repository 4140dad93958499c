package io.rondo.client;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether a slow request may be hedged. Hedges from a silent node to one that answers are always allowed. All
 * others are rate-limited: when the whole cluster is slow, copies of a write only conflict with each other and add load.
 */
final class HedgeLimiter {
    static final int BURST_SIZE = 8;
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Map<Node, AtomicLong> lastAnswerTimesNanos = new ConcurrentHashMap<>();
    /** The time at which the token bucket is full again. Guarded by this. */
    private long refillTimeNanos;

    HedgeLimiter(long nowNanos) {
        this.refillTimeNanos = nowNanos;
    }

    void recordAnswer(Node node, long nowNanos) {
        lastAnswerTimesNanos
                .computeIfAbsent(node, key -> new AtomicLong(nowNanos))
                .lazySet(nowNanos);
    }

    /** Returns whether an attempt sent to {@code slowNode} at {@code sendNanos} may now be copied to {@code target}. */
    boolean tryAcquire(Node slowNode, long sendNanos, Node target, long nowNanos) {
        // Answers from the first half of the wait may have left before the node failed.
        long midpointNanos = sendNanos + (nowNanos - sendNanos) / 2;
        return (!hasAnsweredSince(slowNode, midpointNanos) && hasAnsweredSince(target, midpointNanos))
                || takeToken(nowNanos);
    }

    void retainNodes(Collection<Node> nodes) {
        lastAnswerTimesNanos.keySet().retainAll(nodes);
    }

    private boolean hasAnsweredSince(Node node, long timeNanos) {
        AtomicLong answerNanos = lastAnswerTimesNanos.get(node);
        return answerNanos != null && answerNanos.get() - timeNanos > 0;
    }

    private synchronized boolean takeToken(long nowNanos) {
        long deficitNanos = Math.max(0, refillTimeNanos - nowNanos) + INTERVAL_NANOS;
        if (deficitNanos > BURST_SIZE * INTERVAL_NANOS) {
            return false;
        }
        refillTimeNanos = nowNanos + deficitNanos;
        return true;
    }
}
