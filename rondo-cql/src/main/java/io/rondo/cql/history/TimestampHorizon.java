package io.rondo.cql.history;

/**
 * An upper bound of the driver timestamps of the entries that a {@link WriteHistory} has dropped, in milliseconds. A write above it is
 * no copy of those that keeps or lowers their timestamp, whatever the clocks of clients and nodes show.
 *
 * <pre>
 * horizon = millis:6 appliedMillis:6 lapsingMillis:6
 * </pre>
 */
final class TimestampHorizon {
    static final int ENCODED_LENGTH = 3 * Chunks.MILLIS_LENGTH;

    /** Lower than any result of {@link #toMillis}. */
    static final long NO_MILLIS = 0;

    /** Leaves room for a lead in {@link Chunks#MILLIS_LENGTH} bytes. */
    private static final long MAX_MILLIS = 1L << 46;

    private long millis;
    private long appliedMillis;

    /** A bound that is no longer raised, and ends with the current hour. */
    private long lapsingMillis;

    /** Keeps the order of any two driver timestamps, or makes them equal. */
    static long toMillis(long driverTimestamp) {
        return Math.clamp(driverTimestamp / 1000, NO_MILLIS + 1, MAX_MILLIS);
    }

    void read(byte[] bytes, int offset) {
        millis = Chunks.getField(bytes, offset, Chunks.MILLIS_LENGTH);
        appliedMillis = Chunks.getField(bytes, offset + Chunks.MILLIS_LENGTH, Chunks.MILLIS_LENGTH);
        lapsingMillis = Chunks.getField(bytes, offset + 2 * Chunks.MILLIS_LENGTH, Chunks.MILLIS_LENGTH);
    }

    void write(byte[] bytes, int offset) {
        Chunks.setField(bytes, offset, Chunks.MILLIS_LENGTH, millis);
        Chunks.setField(bytes, offset + Chunks.MILLIS_LENGTH, Chunks.MILLIS_LENGTH, appliedMillis);
        Chunks.setField(bytes, offset + 2 * Chunks.MILLIS_LENGTH, Chunks.MILLIS_LENGTH, lapsingMillis);
    }

    /** Whether a dropped entry may have a timestamp of at least {@code timestampMillis}, among the applied ones if {@code mustBeApplied}. */
    boolean covers(long timestampMillis, boolean mustBeApplied) {
        return timestampMillis <= Math.max(lapsingMillis, mustBeApplied ? appliedMillis : millis);
    }

    void raise(long timestampMillis, boolean isApplied) {
        millis = Math.max(millis, timestampMillis);
        if (isApplied) {
            appliedMillis = Math.max(appliedMillis, timestampMillis);
        }
    }

    /**
     * Call for the first write of an hour, with its {@code timestampMillis}. A bound far above that lasts for this hour only. No copy is
     * delayed for longer, and one timestamp from the future would otherwise make all writes of the token suspect for good.
     */
    void startHour(long timestampMillis) {
        lapsingMillis = NO_MILLIS;
        if (millis - timestampMillis > WriteHistory.RETENTION_MICROS / 1000) {
            lapsingMillis = millis;
            millis = NO_MILLIS;
            appliedMillis = NO_MILLIS;
        }
    }
}
