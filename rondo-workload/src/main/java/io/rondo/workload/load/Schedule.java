package io.rondo.workload.load;

/** The phases of a run as {@link System#nanoTime()} values: warm-up from the start, then the measured interval. */
record Schedule(long startNanos, long measurementStartNanos, long endNanos) {
    static Schedule startNow(LoadOptions options) {
        long startNanos = System.nanoTime();
        long measurementStartNanos = startNanos + options.warmUp().toNanos();
        return new Schedule(
                startNanos,
                measurementStartNanos,
                measurementStartNanos + options.duration().toNanos());
    }

    boolean isMeasured(long timeNanos) {
        return timeNanos >= measurementStartNanos && timeNanos < endNanos;
    }
}
