package io.rondo.protocol.runtime;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * The requests that may still be queued at one peer. A ping travels behind them, so its answer acknowledges all that were
 * sent before it, whether they were answered or lost. The capacity halves when that takes long, because drivers send the
 * requests that a replica fails to every other node, and all their windows share the replica's queue.
 */
final class RequestWindow {

    static final int MIN_CAPACITY = 8;

    private static final int PINGS_PER_WINDOW = 8;
    private static final int MAX_PENDING_PINGS = 32;

    private record PendingPing(long sentMicros, long requestCount) {}

    private final long overdueMicros;
    private final IntSupplier memberCount;
    private final ArrayDeque<PendingPing> pings = new ArrayDeque<>(2);
    private final int maxCapacity;
    private final int minCapacity;
    private int capacity;
    private long lastDecreaseMicros = Long.MIN_VALUE;
    private long closedMicros = Long.MIN_VALUE;
    private long earliestPingMicros = Long.MIN_VALUE;
    private boolean isClosed;
    private long requestCount;
    private long pingedCount;
    private long acknowledgedCount;

    /** A ping that takes {@code overdueMicros} closes the window, and one that takes half of it shrinks the window. */
    RequestWindow(int maxCapacity, long overdueMicros, IntSupplier memberCount) {
        this.memberCount = memberCount;
        this.maxCapacity = maxCapacity;
        this.minCapacity = Math.min(MIN_CAPACITY, maxCapacity);
        this.capacity = maxCapacity;
        this.overdueMicros = overdueMicros;
    }

    /** Counts a request, and returns whether a ping should follow it. */
    boolean addRequest() {
        return ++requestCount - pingedCount >= Math.max(minCapacity, capacity / PINGS_PER_WINDOW);
    }

    void addPing(long nowMicros) {
        pingedCount = requestCount;
        if (pings.size() == MAX_PENDING_PINGS) {
            pings.removeLast();
        }
        pings.add(new PendingPing(nowMicros, requestCount));
    }

    void acknowledgePing(long sentMicros, long nowMicros) {
        long usedCount = Math.min(capacity, requestCount - acknowledgedCount);
        while (!pings.isEmpty() && pings.element().sentMicros() <= sentMicros) {
            acknowledgedCount = pings.remove().requestCount();
        }
        isClosed &= sentMicros < closedMicros;
        long roundTripMicros = nowMicros - sentMicros;
        if (roundTripMicros < overdueMicros / 2) {
            capacity = Math.min(maxCapacity, capacity + (roundTripMicros < overdueMicros / 8 ? capacity : 1));
        } else if (sentMicros >= lastDecreaseMicros) {
            // Earlier pings describe the queue before the last decrease.
            lastDecreaseMicros = nowMicros;
            capacity = (int) Math.max(Math.min(capacity, getFairCapacity()), usedCount / 2);
        }
    }

    /** Closes the window until a later ping is answered, which should not be sent within {@code delayMicros}. */
    void close(long nowMicros, long delayMicros) {
        isClosed = true;
        closedMicros = nowMicros;
        earliestPingMicros = nowMicros + delayMicros;
        capacity = MIN_CAPACITY;
    }

    /** The age of the oldest unanswered ping, or 0 if there is none. */
    long getPingAgeMicros(long nowMicros) {
        return pings.isEmpty() ? 0 : nowMicros - pings.element().sentMicros();
    }

    boolean hasPendingPing() {
        return !pings.isEmpty();
    }

    long getEarliestPingMicros() {
        return earliestPingMicros;
    }

    /** Replicas of the range are few and the cheapest coordinators, so their window neither shrinks nor closes. */
    boolean isFull(long nowMicros, boolean isReplica) {
        long pendingCount = requestCount - acknowledgedCount;
        if (isReplica) {
            return pendingCount >= maxCapacity;
        }
        return isClosed || pendingCount >= capacity || getPingAgeMicros(nowMicros) > overdueMicros;
    }

    /** With this capacity on every node, the windows together are too small to be the cause of a slow peer. */
    private int getFairCapacity() {
        return Math.max(minCapacity, maxCapacity / (2 * memberCount.getAsInt()));
    }
}
