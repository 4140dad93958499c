package io.rondo.workload.load;

/** The phases of a run as {@link System#nanoTime()} values: warm-up from the start, then the measured interval. */
record Schedule(long startNanos, long measurementStartNanos, long endNanos) {
    private static final double MIN_RATE_SHARE = 0.1;

    static Schedule startNow(LoadOptions options) {
        long startNanos = System.nanoTime();
        long measurementStartNanos = startNanos + options.warmUp().toNanos();
        return new Schedule(
                startNanos,
                measurementStartNanos,
                measurementStartNanos + options.duration().toNanos());
    }

    /** The share of an open loop's rate at {@code timeNanos}. It rises in the first half of the warm-up, while code is compiled. */
    double getRateShare(long timeNanos) {
        long rampNanos = (measurementStartNanos - startNanos) / 2;
        return timeNanos - startNanos >= rampNanos
                ? 1
                : Math.max(MIN_RATE_SHARE, (double) (timeNanos - startNanos) / rampNanos);
    }

    /** Returns 1 within the measured interval, and otherwise 0. It has no branch for the JIT compiler to speculate on. */
    int getPhaseIndex(long timeNanos) {
        return (int) (~((timeNanos - measurementStartNanos) | (endNanos - 1 - timeNanos)) >>> (Long.SIZE - 1));
    }
}
