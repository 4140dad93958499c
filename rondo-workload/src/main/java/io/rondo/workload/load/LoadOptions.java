package io.rondo.workload.load;

import java.time.Duration;

/**
 * How much load is offered, and for how long.
 *
 * @param concurrency the operations in flight in a closed loop, or their upper bound in an open loop
 * @param ratePerSecond the mean rate of Poisson arrivals in an open loop; 0 for a closed loop
 * @param sessionCount driver sessions, each with one thread; 0 to derive it from the load
 */
public record LoadOptions(int concurrency, int ratePerSecond, int sessionCount, Duration warmUp, Duration duration) {
    /** The driver allows 1,024 requests on a connection, and a session has one connection to each node. */
    private static final int MAX_CONCURRENCY_PER_SESSION = 1000;

    private static final int EFFICIENT_CONCURRENCY_PER_SESSION = 128;
    private static final int EFFICIENT_RATE_PER_SESSION = 25_000;
    private static final int MAX_SESSION_COUNT = 1000;

    public LoadOptions {
        requireRange("concurrency", concurrency, 1, MAX_SESSION_COUNT * MAX_CONCURRENCY_PER_SESSION);
        requireRange("rate", ratePerSecond, 0, 100_000_000);
        requireRange("session count", sessionCount, 0, Math.min(concurrency, MAX_SESSION_COUNT));
        requireRange(
                "warm-up in seconds", warmUp.toSeconds(), 0, Duration.ofDays(7).toSeconds());
        requireRange(
                "duration in seconds",
                duration.toSeconds(),
                0,
                Duration.ofDays(7).toSeconds());
        if (sessionCount == 0) {
            int efficientCount = ratePerSecond == 0
                    ? Math.ceilDiv(concurrency, EFFICIENT_CONCURRENCY_PER_SESSION)
                    : Math.min(concurrency, countSessionsForRate(ratePerSecond));
            sessionCount = Math.max(
                    Math.min(efficientCount, Runtime.getRuntime().availableProcessors()),
                    Math.ceilDiv(concurrency, MAX_CONCURRENCY_PER_SESSION));
        }
    }

    public static LoadOptions closedLoop(int concurrency, Duration warmUp, Duration duration) {
        return new LoadOptions(concurrency, 0, 0, warmUp, duration);
    }

    public static LoadOptions openLoop(int ratePerSecond, Duration warmUp, Duration duration) {
        return new LoadOptions(getOpenLoopConcurrency(ratePerSecond, 0), ratePerSecond, 0, warmUp, duration);
    }

    /** Returns the bound on operations in flight that fills the sessions of an open loop. */
    public static int getOpenLoopConcurrency(int ratePerSecond, int sessionCount) {
        return MAX_CONCURRENCY_PER_SESSION * (sessionCount > 0 ? sessionCount : countSessionsForRate(ratePerSecond));
    }

    public boolean isOpenLoop() {
        return ratePerSecond > 0;
    }

    /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
    public static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    "The " + name + " must be between " + min + " and " + max + ", but is " + value);
        }
    }

    private static int countSessionsForRate(int ratePerSecond) {
        return Math.clamp(
                Math.ceilDiv(ratePerSecond, EFFICIENT_RATE_PER_SESSION),
                1,
                Runtime.getRuntime().availableProcessors());
    }
}
