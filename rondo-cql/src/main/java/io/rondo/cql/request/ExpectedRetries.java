package io.rondo.cql.request;

import io.rondo.protocol.host.Clock;
import java.util.HashMap;
import java.util.Map;

/** The writes that a connection is about to resend after a {@link ResendException}, by their hash. Thread-safe. */
final class ExpectedRetries {
    /** A driver resends at once, unless it has abandoned the write. */
    private static final long TIMEOUT_MICROS = 250_000;

    private static final int MAX_HASH_COUNT = 256;

    private record Expectation(int retryCount, long deadlineMicros) {}

    private final Map<Long, Expectation> expectations = new HashMap<>();

    synchronized void addRetry(long hash, Clock clock) {
        if (expectations.size() >= MAX_HASH_COUNT) {
            expectations.clear();
        }
        expectations.merge(
                hash,
                new Expectation(1, clock.getMonotonicMicros() + TIMEOUT_MICROS),
                (earlier, added) -> new Expectation(earlier.retryCount() + 1, added.deadlineMicros()));
    }

    /** Whether a write with {@code hash} that has just arrived may be such a retry. */
    synchronized boolean isExpected(long hash, Clock clock) {
        Expectation expectation = expectations.isEmpty() ? null : expectations.get(hash);
        if (expectation != null && clock.getMonotonicMicros() > expectation.deadlineMicros()) {
            expectations.remove(hash);
            return false;
        }
        return expectation != null;
    }

    /** Call once such a write is answered. At its arrival, the true retry may still be behind it. */
    synchronized void removeRetry(long hash) {
        expectations.computeIfPresent(
                hash,
                (_, expected) -> expected.retryCount() == 1
                        ? null
                        : new Expectation(expected.retryCount() - 1, expected.deadlineMicros()));
    }
}
