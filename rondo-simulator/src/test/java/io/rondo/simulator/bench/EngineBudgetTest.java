package io.rondo.simulator.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Budgets on the counts of one operation in the engines. Times are no part of any test. */
class EngineBudgetTest {
    @Test
    void operationStaysWithinItsBudgets() {
        EngineBenchmark benchmark = new EngineBenchmark();
        var _ = benchmark.apply(100_000);
        double[] costs = benchmark.apply(200_000);

        // The budget holds without escape analysis too, so that it does not depend on the progress of the JIT compiler.
        assertThat(costs[EngineBenchmark.COST_NAMES.indexOf("bytes allocated")]).isLessThan(4_500);
        assertThat(costs[EngineBenchmark.COST_NAMES.indexOf("messages")]).isBetween(3.0, 3.7);
        assertThat(costs[EngineBenchmark.COST_NAMES.indexOf("bytes sent")]).isBetween(150.0, 430.0);
        assertThat(costs[EngineBenchmark.COST_NAMES.indexOf("bytes journaled")]).isBetween(250.0, 425.0);
    }
}
