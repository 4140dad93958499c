package io.rondo.protocol;

/**
 * The limits and intervals of an engine.
 *
 * @param requestTimeoutMicros the deadline of a client request
 * @param minRetryMicros the lower bound of every adaptive timeout
 * @param barrierIntervalMicros the time between barriers on a busy range
 * @param maxLagMicros how long a replica may hold back the watermark
 * @param checkpointBytes the growth of the node's journal between checkpoints
 * @param historyBytes the length of the node's journal that is retained for replicas that lag
 * @param chunkBytes the size of a catch-up message
 * @param maxRequests the number of unanswered writes, and of unanswered reads, above which new ones are refused
 * @param maxBatchCommands the number of commands in one transaction
 * @param anchorUseRatio how many times as often one token of a command must be in use as another, to become the anchor
 * @param maxInputBytes the size of a transaction's rows above which it reads and runs one command at a time
 * @param maxStateBytes the heap of unevicted transactions at which the engine votes on no new one
 * @param snapshotBytesPerSecond the rate at which the node copies rows from its peers, and that at which it sends them
 * @param limits the thresholds of admission control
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
        int maxBatchCommands,
        int anchorUseRatio,
        int maxInputBytes,
        long maxStateBytes,
        long snapshotBytesPerSecond,
        Limits limits) {

    /**
     * How long a coordinator drives a transaction. It still counts as in flight after its clients have timed out, or a slow
     * token would receive new transactions faster than it executes them.
     */
    public long getProposalLifetimeMicros() {
        return 4 * requestTimeoutMicros;
    }

    /** The upper bound of every adaptive timeout. */
    public long getMaxTimeoutMicros() {
        return Math.max(minRetryMicros, requestTimeoutMicros / 3);
    }

    /** Production values. The deadline is below the drivers' default of 2 s. */
    public static Settings createDefault() {
        long requestTimeoutMicros = 1_500_000;
        return new Settings(
                requestTimeoutMicros,
                10_000,
                1_000_000,
                1_500_000,
                96L << 20,
                2L << 30,
                256 << 10,
                32_768,
                1024,
                8,
                64 << 20,
                512L << 20,
                64L << 20,
                Limits.createDefault(requestTimeoutMicros));
    }
}
