package io.rondo.client;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a slow request may be hedged. Hedges from a silent node to one that answers are always allowed. All
 * others are rate-limited: when the whole cluster is slow, copies of a write only conflict with each other and add load.
 * The rate is a fixed minimum plus a share of the answers, so that it covers a node that answers only some requests in time.
 */
final class HedgeLimiter {
    static final int BURST_SIZE = 8;
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final int ANSWERS_PER_HEDGE = 10;
    static final int MAX_HEDGE_CREDITS = 256;

    private final Map<Node, AtomicLong> lastAnswerTimesNanos = new ConcurrentHashMap<>();
    private final AtomicInteger answerCredits = new AtomicInteger();
    /** The time at which the token bucket is full again. Guarded by this. */
    private long refillTimeNanos;

    HedgeLimiter(long nowNanos) {
        this.refillTimeNanos = nowNanos;
    }

    void recordAnswer(Node node, long nowNanos) {
        lastAnswerTimesNanos
                .computeIfAbsent(node, key -> new AtomicLong(nowNanos))
                .lazySet(nowNanos);
        if (answerCredits.get() < ANSWERS_PER_HEDGE * MAX_HEDGE_CREDITS) {
            answerCredits.incrementAndGet();
        }
    }

    /**
     * Returns the node to which an attempt sent to {@code slowNode} at {@code sendNanos} may now be copied, or null if it
     * must wait. That is the first of the non-empty {@code candidates} that is answering, or else the first of all.
     */
    @Nullable
    Node acquireTarget(Node slowNode, long sendNanos, Collection<Node> candidates, long nowNanos) {
        // Answers from the first half of the wait may have left before the node failed.
        long midpointNanos = sendNanos + (nowNanos - sendNanos) / 2;
        for (Node candidate : candidates) {
            if (hasAnsweredSince(candidate, midpointNanos)) {
                return !hasAnsweredSince(slowNode, midpointNanos) || takeToken(nowNanos) ? candidate : null;
            }
        }
        return takeToken(nowNanos) ? candidates.iterator().next() : null;
    }

    void retainNodes(Collection<Node> nodes) {
        lastAnswerTimesNanos.keySet().retainAll(nodes);
    }

    private boolean hasAnsweredSince(Node node, long timeNanos) {
        AtomicLong answerNanos = lastAnswerTimesNanos.get(node);
        return answerNanos != null && answerNanos.get() - timeNanos > 0;
    }

    private synchronized boolean takeToken(long nowNanos) {
        if (answerCredits.get() >= ANSWERS_PER_HEDGE) {
            answerCredits.addAndGet(-ANSWERS_PER_HEDGE);
            return true;
        }
        long deficitNanos = Math.max(0, refillTimeNanos - nowNanos) + INTERVAL_NANOS;
        if (deficitNanos > BURST_SIZE * INTERVAL_NANOS) {
            return false;
        }
        refillTimeNanos = nowNanos + deficitNanos;
        return true;
    }
}
