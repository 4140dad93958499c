package io.rondo.simulator.driver;

import io.rondo.simulator.core.SeededRandom;

/**
 * How one application process has set up its driver.
 *
 * @param host the address of the process
 * @param speculationDelayMicros after this time, an idempotent request is also sent to another node; 0 if never
 * @param hasRetryPolicy for gocql: whether its {@code SimpleRetryPolicy} is set. The other drivers have their default policies.
 * @param hasPlugIn whether each write gets a request ID
 */
public record DriverOptions(
        DriverKind kind,
        String host,
        long clockOffsetMicros,
        long timeoutMicros,
        long speculationDelayMicros,
        boolean hasRetryPolicy,
        boolean hasPlugIn) {
    private static final long HOUR_MICROS = 3_600_000_000L;

    public static DriverOptions createRandom(DriverKind kind, SeededRandom random) {
        return new DriverOptions(
                kind,
                "client" + random.nextInt(2),
                random.nextInt(-1, 2) * random.nextLogUniform(1_000, random.nextBoolean() ? 1_000_000 : HOUR_MICROS),
                random.nextBoolean() ? kind.defaultTimeoutMicros : random.nextLong(1_000_000, 3_000_000),
                random.nextChance(0.4) ? random.nextLogUniform(2_000, 200_000) : 0,
                kind == DriverKind.GOCQL && random.nextChance(0.3),
                random.nextChance(0.25));
    }
}
