package io.rondo.membership.state;

/** What {@code admin init} fixes for the life of a cluster. */
public record ClusterParameters(int replicationFactor, int dataRangeCount) {
    public static final int MAX_REPLICATION_FACTOR = 7;
    public static final int MAX_DATA_RANGE_COUNT = 1 << 16;
    public static final ClusterParameters DEFAULT = new ClusterParameters(3, 4096);

    public ClusterParameters {
        if (replicationFactor < 1 || replicationFactor > MAX_REPLICATION_FACTOR) {
            throw new IllegalArgumentException(
                    "replicationFactor must be from 1 to " + MAX_REPLICATION_FACTOR + ": " + replicationFactor);
        }
        if (dataRangeCount < 2 || dataRangeCount > MAX_DATA_RANGE_COUNT || Integer.bitCount(dataRangeCount) != 1) {
            throw new IllegalArgumentException(
                    "dataRangeCount must be a power of two from 2 to " + MAX_DATA_RANGE_COUNT + ": " + dataRangeCount);
        }
    }
}
