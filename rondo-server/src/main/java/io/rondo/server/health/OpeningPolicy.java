package io.rondo.server.health;

/**
 * Decides when a started node opens its client port. Drivers give a connected node its share at once, and a refusal is as slow as the
 * node, so it stays closed while it catches up and compiles, if the other replicas serve its clients meanwhile. It reads no clock. See
 * journal/tail.md.
 */
final class OpeningPolicy {
    /** The copies start a barrier interval after the first contact, and the compiler pauses between bursts. */
    private static final long SETTLING_MICROS = 1_000_000;

    /** A copy of many rows is throttled, and may take hours. */
    private static final long MAX_DELAY_MICROS = 30_000_000;

    private long delayMicros;
    private long settledMicros;

    /** Returns whether the port opens now. */
    boolean addSample(HealthSample sample) {
        delayMicros += sample.elapsedMicros();
        settledMicros = sample.isCatchingUp() || sample.isCompiling() ? 0 : settledMicros + sample.elapsedMicros();
        return !sample.hasBusyPeers() || settledMicros >= SETTLING_MICROS || delayMicros >= MAX_DELAY_MICROS;
    }
}
