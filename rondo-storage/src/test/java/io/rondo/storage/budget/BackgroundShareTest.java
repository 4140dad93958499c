package io.rondo.storage.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class BackgroundShareTest {
    private static final int CORE_COUNT = 4;
    private static final int SLICE_COUNT = 10_000;

    private final BackgroundShare share = new BackgroundShare(CORE_COUNT, 0);
    private long nowNanos;

    @Test
    void idleNodeNeverPauses() {
        assertThat(measureUsedCoreCount()).isEqualTo(1);
    }

    @Test
    void shareFallsWithTheLoad() {
        share.setBusyRatio(0.5);
        assertThat(measureUsedCoreCount()).isCloseTo(0.25, withinPercentage(1));
        share.setBusyRatio(1);
        assertThat(measureUsedCoreCount()).isCloseTo(0.12, withinPercentage(1));
    }

    @Test
    void urgencyRaisesTheShareOfASaturatedNode() {
        share.setBusyRatio(1);
        share.setUrgency(4);
        assertThat(measureUsedCoreCount()).isCloseTo(0.48, withinPercentage(1));
    }

    @Test
    void otherWorkLengthensThePauseUpToALimit() {
        share.setBusyRatio(1);
        long ownPauseNanos = share.addCost(BackgroundBudget.SLICE_NANOS, 0);
        assertThat(share.addCost(BackgroundBudget.SLICE_NANOS, 0)).isGreaterThan(2 * ownPauseNanos - 10);
        assertThat(share.addCost(1_000_000_000, 0)).isEqualTo(BackgroundShare.MAX_PAUSE_NANOS);
    }

    private double measureUsedCoreCount() {
        long startNanos = nowNanos;
        for (int count = 0; count < SLICE_COUNT; count++) {
            nowNanos += BackgroundBudget.SLICE_NANOS;
            nowNanos += share.addCost(BackgroundBudget.SLICE_NANOS, nowNanos);
        }
        return (double) SLICE_COUNT * BackgroundBudget.SLICE_NANOS / (nowNanos - startNanos);
    }
}
