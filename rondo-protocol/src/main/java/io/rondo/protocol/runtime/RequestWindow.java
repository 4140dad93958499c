package io.rondo.protocol.runtime;

import java.util.ArrayDeque;

/**
 * The requests that may still be queued at one peer. A response acknowledges one of them. A ping travels behind them, so its pong
 * acknowledges all that were sent before it, whether they were answered or lost.
 */
final class RequestWindow {
    private static final int MAX_PENDING_PINGS = 32;

    private record PendingPing(long sentMicros, long requestCount) {}

    private final ArrayDeque<PendingPing> pings = new ArrayDeque<>(2);
    private long capacity;
    private long requestCount;
    private long acknowledgedCount;

    RequestWindow(long capacity) {
        this.capacity = capacity;
    }

    long getCapacity() {
        return capacity;
    }

    void setCapacity(long newCapacity) {
        capacity = newCapacity;
    }

    void addRequest(int creditCount) {
        requestCount += creditCount;
    }

    void acknowledgeRequest() {
        acknowledgedCount = Math.min(requestCount, acknowledgedCount + 1);
    }

    void addPing(long nowMicros) {
        if (pings.size() == MAX_PENDING_PINGS) {
            pings.removeLast();
        }
        pings.add(new PendingPing(nowMicros, requestCount));
    }

    void acknowledgePing(long sentMicros) {
        while (!pings.isEmpty() && pings.element().sentMicros() <= sentMicros) {
            acknowledgedCount = Math.max(acknowledgedCount, pings.remove().requestCount());
        }
    }

    /** The age of the oldest unanswered ping, or 0 if there is none. */
    long getPingAgeMicros(long nowMicros) {
        return pings.isEmpty() ? 0 : nowMicros - pings.element().sentMicros();
    }

    boolean hasPendingRequest() {
        return acknowledgedCount < requestCount;
    }

    boolean hasPendingPing() {
        return !pings.isEmpty();
    }

    boolean isFull() {
        return requestCount - acknowledgedCount >= capacity;
    }
}
