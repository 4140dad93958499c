package io.rondo.server.loop;

import static io.rondo.server.loop.ThreadCountPolicy.MAX_SHARED_DURATION_NANOS;
import static io.rondo.server.loop.ThreadCountPolicy.OVERLOAD_BACKOFF_NANOS;
import static io.rondo.server.loop.ThreadCountPolicy.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.server.loop.IterationStatistics.Totals;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadCountPolicyTest {
    private static final int LOOP_COUNT = 12;
    private static final Totals SHORT_ITERATIONS = new Totals(800, 800 * 60_000, 0);
    private static final Totals LONG_ITERATIONS = new Totals(400, 400 * 200_000, 0);
    private static final Totals FEW_ITERATIONS = new Totals(50, 50 * 20_000, 0);

    private final ThreadCountPolicy policy = new ThreadCountPolicy(0);

    @Test
    void manyShortIterationsHalveTheThreadsDownToTwo() {
        assertThat(List.of(12, 6, 3, 2))
                .map(threadCount -> selectThreadCount(Collections.nCopies(threadCount, SHORT_ITERATIONS), 0))
                .containsExactly(6, 3, 2, 2);
    }

    @Test
    void oneThreadWithLongIterationsKeepsTheCount() {
        assertThat(selectThreadCount(List.of(SHORT_ITERATIONS, LONG_ITERATIONS, SHORT_ITERATIONS), 0))
                .isEqualTo(3);
    }

    @Test
    void oneLongIterationAmongManyShortOnesKeepsTheCount() {
        IterationStatistics statistics = new IterationStatistics();
        for (int index = 0; index < 800; index++) {
            statistics.recordIteration(0, index == 0 ? 10_000_000 : 30_000, true);
        }

        assertThat(selectThreadCount(List.of(SHORT_ITERATIONS, statistics.getTotals(), SHORT_ITERATIONS), 0))
                .isEqualTo(3);
    }

    @Test
    void lightLoadGetsAllThreads() {
        assertThat(selectThreadCount(Collections.nCopies(2, FEW_ITERATIONS), 0)).isEqualTo(LOOP_COUNT);
        assertThat(selectThreadCount(Collections.nCopies(LOOP_COUNT, FEW_ITERATIONS), 0))
                .isEqualTo(LOOP_COUNT);
    }

    @Test
    void overloadPostponesTheNextHalving() {
        List<Totals> iterations = Collections.nCopies(LOOP_COUNT, SHORT_ITERATIONS);

        policy.recordOverload(0);

        assertThat(selectThreadCount(iterations, OVERLOAD_BACKOFF_NANOS - 1)).isEqualTo(LOOP_COUNT);
        assertThat(selectThreadCount(iterations, OVERLOAD_BACKOFF_NANOS)).isEqualTo(LOOP_COUNT / 2);
    }

    @Test
    void onePauseIsNoOverloadButAFewLongIterationsAre() {
        IterationStatistics statistics = new IterationStatistics();

        statistics.recordIteration(0, 50_000_000, true);
        assertThat(statistics.getRecentDurationNanos()).isLessThan(MAX_SHARED_DURATION_NANOS);
        assertThat(statistics.getTotals().stallNanos()).isEqualTo(50_000_000);

        for (int index = 0; index < 8; index++) {
            statistics.recordIteration(0, 1_000_000, true);
        }
        assertThat(statistics.getRecentDurationNanos()).isGreaterThan(MAX_SHARED_DURATION_NANOS);
    }

    private int selectThreadCount(List<Totals> iterations, long nowNanos) {
        return policy.selectThreadCount(LOOP_COUNT, iterations, WINDOW_NANOS, nowNanos);
    }
}
