package io.rondo.simulator.core;

import io.rondo.protocol.Limits;
import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.TreeSet;

/**
 * The dimensions of a simulated cluster.
 *
 * @param maxLoopCount each node has from 1 to this many event loops
 * @param tokens the tokens that clients use
 * @param latencyMicros the mean one-way delay of a message
 * @param syncMicros the mean duration of a journal sync
 * @param flushIntervalMicros the mean time between flushes of a row store
 * @param delayedReadShare the probability that the row store answers a read after the call returns
 */
public record Parameters(
        int nodeCount,
        int replicationFactor,
        int maxLoopCount,
        Ranges ranges,
        List<Long> tokens,
        long latencyMicros,
        long syncMicros,
        long flushIntervalMicros,
        double delayedReadShare,
        int segmentBytes,
        Settings settings) {

    /**
     * Draws a cluster whose settings are so small that barriers, checkpoints and snapshots occur within a run.
     *
     * @param minDelayMicros the lower bound of the mean latency and sync time
     * @param maxDelayMicros their upper bound
     */
    public static Parameters createRandom(SeededRandom random, long minDelayMicros, long maxDelayMicros) {
        int replicationFactor = random.choose(List.of(1, 3, 3, 3, 3, 3, 3, 3, 5, 5));
        int nodeCount = Math.min(7, replicationFactor + random.choose(List.of(0, 0, 0, 1, 1, 2, 3, 4)));
        Ranges ranges = new Ranges(random.choose(List.of(2, 2, 4, 8)));
        long latencyMicros = random.nextLogUniform(minDelayMicros, maxDelayMicros);
        long syncMicros = random.nextLogUniform(minDelayMicros, maxDelayMicros);
        long roundMicros = 2 * latencyMicros + syncMicros;
        long barrierIntervalMicros = roundMicros * random.nextLogUniform(5, 100);
        long requestTimeoutMicros = roundMicros * random.nextLogUniform(100, 400);
        Settings settings = new Settings(
                requestTimeoutMicros,
                roundMicros * random.nextLogUniform(1, 8),
                barrierIntervalMicros,
                barrierIntervalMicros * random.nextLogUniform(1, 4),
                random.nextLogUniform(1_000, 20_000),
                random.nextLogUniform(1_000, 200_000),
                (int) random.nextLogUniform(100, 10_000),
                random.choose(List.of(4, 1_000, 1_000, 1_000)),
                random.choose(List.of(1, 3, 100, 100)),
                // A ratio of 1 gives every multi-token transaction an anchor.
                List.of(1, 2, 8).get((int) (roundMicros % 3)),
                // Small enough for some batches in every fourth run.
                latencyMicros % 4 == 0 ? 100 : Integer.MAX_VALUE,
                // Reached in about every eighth run.
                syncMicros % 8 == 0 ? 30_000 : Long.MAX_VALUE,
                random.nextLogUniform(100_000_000, 10_000_000_000L) / roundMicros,
                random.nextChance(0.25)
                        ? createSmallLimits(requestTimeoutMicros, random)
                        : Limits.createDefault(requestTimeoutMicros));
        return new Parameters(
                nodeCount,
                replicationFactor,
                random.nextInt(1, 4),
                ranges,
                createTokens(ranges, (int) random.nextLogUniform(1, 12), random),
                latencyMicros,
                syncMicros,
                roundMicros * random.nextLogUniform(2, 500),
                random.choose(List.of(0.0, 0.2, 1.0)),
                (int) random.nextLogUniform(2_000, 20_000),
                settings);
    }

    public Parameters withTokens(List<Long> newTokens) {
        return withTokensAndSettings(newTokens, settings);
    }

    public Parameters withTokensAndSettings(List<Long> newTokens, Settings newSettings) {
        return new Parameters(
                nodeCount,
                replicationFactor,
                maxLoopCount,
                ranges,
                newTokens,
                latencyMicros,
                syncMicros,
                flushIntervalMicros,
                delayedReadShare,
                segmentBytes,
                newSettings);
    }

    /** The duration of a commit on the fast path, and the unit of every other duration in a run. */
    public long getRoundMicros() {
        return 2 * latencyMicros + syncMicros;
    }

    /** How long the cluster may take for anything that must happen eventually. */
    public long getProgressTimeoutMicros() {
        return 50 * (settings.requestTimeoutMicros() + settings.barrierIntervalMicros() + settings.maxLagMicros());
    }

    /** Limits that the few clients of a run reach. */
    private static Limits createSmallLimits(long requestTimeoutMicros, SeededRandom random) {
        return new Limits(
                /* maxWaitMicros= */ requestTimeoutMicros / random.nextInt(2, 5),
                /* sheddingMicros= */ requestTimeoutMicros / random.nextInt(1, 10),
                /* standingQueueLength= */ random.nextInt(1, 4),
                /* targetDelayMicros= */ requestTimeoutMicros / 15,
                /* minCredit= */ 1,
                /* maxCredit= */ (int) random.nextLogUniform(2, 32),
                /* largeCommandBytes= */ (int) random.nextLogUniform(10, 200),
                /* maxLargeBytes= */ (int) random.nextLogUniform(50, 1_000),
                /* maxUnsyncedBytes= */ random.nextLogUniform(2_000, 100_000),
                /* maxChainLength= */ random.nextInt(1, 4),
                /* maxChainMicros= */ random.nextLogUniform(100, 100_000),
                /* leaseMicros= */ requestTimeoutMicros / random.nextLogUniform(3, 50),
                /* longWaitMicros= */ requestTimeoutMicros / random.nextLogUniform(30, 200),
                /* minStallMicros= */ requestTimeoutMicros / random.nextLogUniform(15, 100),
                /* minPauseMicros= */ requestTimeoutMicros / random.nextLogUniform(6, 50));
    }

    private static List<Long> createTokens(Ranges ranges, int tokenCount, SeededRandom random) {
        TreeSet<Long> tokens = new TreeSet<>();
        while (tokens.size() < tokenCount) {
            int range = random.nextInt(ranges.dataRangeCount());
            long first = ranges.getFirstToken(range);
            long last = ranges.getLastToken(range);
            // Token 0 would make every zero in a trace look like a token.
            long token =
                    random.choose(List.of(first, last, random.nextLong(first, last), random.nextLong(first, last)));
            if (token != 0 && token != -1 && token != Long.MAX_VALUE) {
                tokens.add(token);
            }
        }
        return List.copyOf(tokens);
    }
}
