package io.rondo.protocol.catchup;

/**
 * Limits how fast an engine takes on new ranges, each of which adds load, so that a new process compiles its code under
 * partial load. In each interval their number grows by 2% on a busy engine, and by 0.5% on a saturated one. It never
 * stops, since the cluster may need the move. See journal/slow-start.md.
 */
final class SlowStart {
    private static final int HELD_RANGES_PER_COPY = 4;
    private static final int GROWTH_DIVISOR = 48;
    private static final int SATURATED_SLOWDOWN = 4;
    /** Added to the number of held ranges, so that the first few do not take a minute each. */
    private static final int BASE_RANGE_COUNT = 8;

    /** A copy waits for each chunk, so a rate above the default needs several at once. See journal/large-copies.md. */
    private static final long BYTES_PER_SECOND_PER_COPY = 64L << 20;

    private static final int MAX_INITIAL_COPIES = 4;

    private final long intervalMicros;
    private final int initialCopyCount;
    private long lastStartMicros = Long.MIN_VALUE;
    private long busySpacingMicros;

    /** @param bytesPerSecond the engine's share of the streaming rate */
    SlowStart(long intervalMicros, long bytesPerSecond) {
        this.initialCopyCount = Math.clamp(bytesPerSecond / BYTES_PER_SECOND_PER_COPY, 1, MAX_INITIAL_COPIES);
        this.intervalMicros = intervalMicros;
    }

    /** Whether a new range may be copied beside {@code copyCount} others, by an engine with {@code heldCount} finished ones. */
    boolean mayStartCopy(int heldCount, int copyCount, Load load, long nowMicros) {
        long spacingMicros = switch (load) {
            case NORMAL -> 0;
            case BUSY -> busySpacingMicros;
            case SATURATED -> SATURATED_SLOWDOWN * busySpacingMicros;
        };
        return copyCount < initialCopyCount + heldCount / HELD_RANGES_PER_COPY
                && nowMicros >= lastStartMicros + spacingMicros;
    }

    void recordStart(int heldCount, long nowMicros) {
        lastStartMicros = nowMicros;
        busySpacingMicros = intervalMicros * GROWTH_DIVISOR / (BASE_RANGE_COUNT + heldCount);
    }
}
