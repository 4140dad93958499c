package io.rondo.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long WORK_NANOS = 100_000;
    private static final int TASK_COUNT = 20;

    private final Pacer pacer = new Pacer(0);
    private long nowNanos;

    @Test
    void loopWithIdleTimeIsNotDelayed() {
        assertThat(runIterations(4 * WORK_NANOS)).isZero();
    }

    @Test
    void busyLoopIsDelayedUpToTheMaximumInterval() {
        assertThat(runIterations(0)).isEqualTo(Pacer.MAX_INTERVAL_NANOS - WORK_NANOS);
    }

    @Test
    void longOrSmallIterationIsNotDelayed() {
        runIterations(0);
        assertThat(runIteration(Pacer.MAX_INTERVAL_NANOS, TASK_COUNT)).isZero();
        assertThat(runIteration(WORK_NANOS, Pacer.MIN_TASK_COUNT - 1)).isZero();
    }

    @Test
    void firstIterationAfterIdlePeriodIsNotDelayed() {
        runIterations(0);
        nowNanos += 100 * Pacer.WINDOW_NANOS;
        assertThat(runIteration(WORK_NANOS, TASK_COUNT)).isZero();
    }

    /** Runs iterations that are {@code idleNanos} apart, and returns the last delay. */
    private long runIterations(long idleNanos) {
        long delayNanos = 0;
        for (int index = 0; index < 2000; index++) {
            nowNanos += idleNanos;
            delayNanos = runIteration(WORK_NANOS, TASK_COUNT);
        }
        return delayNanos;
    }

    private long runIteration(long workNanos, int taskCount) {
        nowNanos += workNanos;
        return pacer.finishIteration(nowNanos - workNanos, nowNanos, taskCount);
    }
}
