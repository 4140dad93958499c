package io.rondo.protocol;

/**
 * The limits and intervals of an engine.
 *
 * @param requestTimeoutMicros the deadline of a client request
 * @param minRetryMicros the lower bound of every adaptive timeout
 * @param barrierIntervalMicros the time between barriers on a busy range
 * @param maxLagMicros how far a replica may hold back the watermark
 * @param checkpointBytes the journal growth between checkpoints
 * @param historyBytes the journal length that is retained for replicas that lag
 * @param chunkBytes the size of a catch-up message
 * @param maxRequests the number of unanswered client requests above which new ones are refused
 * @param maxBatchCommands the number of commands in one transaction
 */
public record Settings(
        long requestTimeoutMicros,
        long minRetryMicros,
        long barrierIntervalMicros,
        long maxLagMicros,
        long checkpointBytes,
        long historyBytes,
        int chunkBytes,
        int maxRequests,
        int maxBatchCommands) {

    /** Production values for one of {@code loopCount} engines. */
    public static Settings createDefault(int loopCount) {
        return new Settings(
                1_500_000,
                10_000,
                1_000_000,
                2_000_000,
                (32L << 20) / loopCount,
                (2L << 30) / loopCount,
                256 << 10,
                16_384,
                1024);
    }
}
