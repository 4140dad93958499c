package io.rondo.client;

import java.time.Duration;

/**
 * Timing of a {@link RondoClient}.
 *
 * @param minHedgeDelay the shortest wait before an unanswered request is also sent to another replica; the actual wait
 *     rises with the observed latency
 * @param timeout how long a request is retried, in place of the driver's timeout. The status query that then resolves a
 *     write goes on while its range has a majority.
 */
public record ClientOptions(Duration minHedgeDelay, Duration timeout) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofMillis(15), Duration.ofSeconds(10));

    public ClientOptions {
        if (minHedgeDelay.compareTo(Duration.ZERO) <= 0 || timeout.compareTo(minHedgeDelay) < 0) {
            throw new IllegalArgumentException("Expected 0 < minHedgeDelay <= timeout, but minHedgeDelay is "
                    + minHedgeDelay + " and timeout is " + timeout);
        }
    }
}
