package io.rondo.cli.backup;

import io.rondo.membership.state.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Sends idempotent requests that any node can serve. A failed one is repeated, with 43 s of delays in all. The node that
 * failed is avoided for a multiple of the time that it cost, so a paused node does not cost a timeout for each request.
 * Thread-safe.
 */
final class NodeSelector {
    private static final int MAX_ATTEMPTS = 30;
    private static final Duration DELAY_INCREMENT = Duration.ofMillis(100);
    private static final Duration MIN_PENALTY = Duration.ofSeconds(5);
    private static final int PENALTY_FACTOR = 20;

    /** One attempt of a request. */
    @FunctionalInterface
    interface Request<T> {
        T sendRequest(Address node) throws IOException, InterruptedException;
    }

    private final List<Address> nodes;
    private final long originNanos = System.nanoTime();
    /** By node index, relative to {@link #originNanos}. */
    private final AtomicLongArray penaltyEndNanos;

    NodeSelector(List<Address> nodes) {
        this.nodes = nodes;
        penaltyEndNanos = new AtomicLongArray(nodes.size());
    }

    /** Prefers the node at {@code preferredIndex}, modulo the node count, and then its successors. */
    <T> T runWithRetries(int preferredIndex, Request<T> request) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            long startNanos = readElapsedNanos();
            int index = selectIndex(preferredIndex, startNanos);
            try {
                return request.sendRequest(nodes.get(index));
            } catch (IOException e) {
                if (attempt == MAX_ATTEMPTS) {
                    throw e;
                }
                long endNanos = readElapsedNanos();
                penaltyEndNanos.set(index, endNanos + MIN_PENALTY.toNanos() + PENALTY_FACTOR * (endNanos - startNanos));
                Thread.sleep(DELAY_INCREMENT.multipliedBy(attempt));
            }
        }
    }

    /** The first node without a penalty, or else the one whose penalty ends first. */
    private int selectIndex(int preferredIndex, long nowNanos) {
        int bestIndex = preferredIndex % nodes.size();
        for (int offset = 1; offset < nodes.size() && penaltyEndNanos.get(bestIndex) > nowNanos; offset++) {
            int index = (preferredIndex + offset) % nodes.size();
            if (penaltyEndNanos.get(index) < penaltyEndNanos.get(bestIndex)) {
                bestIndex = index;
            }
        }
        return bestIndex;
    }

    private long readElapsedNanos() {
        return System.nanoTime() - originNanos;
    }
}
