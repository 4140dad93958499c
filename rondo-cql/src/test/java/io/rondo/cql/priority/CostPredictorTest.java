package io.rondo.cql.priority;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CostPredictorTest {
    private static final long EXPENSIVE_NANOS = 4 * Costs.MIN_EXPENSIVE_NANOS;
    private static final long OTHER_TOKEN = -1000;
    private final CostPredictor predictor = new CostPredictor();

    @Test
    void fewExpensiveTokensDoNotAffectOthers() {
        LongStream.range(0, 10_000).forEach(index -> predictor.recordCost(index % 10, EXPENSIVE_NANOS));
        assertThat(predictor.predictNanos(3)).isEqualTo(EXPENSIVE_NANOS);
        assertThat(predictor.predictNanos(OTHER_TOKEN)).isZero();

        predictor.recordCost(3, 1000);
        assertThat(predictor.predictNanos(3)).isZero();
    }

    @Test
    void manyExpensiveTokensPredictAllUntilOneIsCheap() {
        LongStream.range(0, 100).forEach(token -> predictor.recordCost(token, EXPENSIVE_NANOS));
        assertThat(predictor.predictNanos(OTHER_TOKEN)).isEqualTo(EXPENSIVE_NANOS);

        predictor.recordCost(1000, 1000);
        assertThat(predictor.predictNanos(OTHER_TOKEN)).isZero();
    }
}
