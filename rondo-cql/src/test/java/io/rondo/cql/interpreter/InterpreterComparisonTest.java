package io.rondo.cql.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.interpreter.Interpreter.Verdict;
import io.rondo.protocol.ring.FeatureLevel;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares generated requests with the {@link Interpreter}. {@code -Drondo.interpreter.seeds=10000} runs more seeds. */
final class InterpreterComparisonTest {
    private static final int SEED_COUNT = Integer.getInteger("rondo.interpreter.seeds", 40);
    private static final int REQUEST_COUNT = 150;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resultsRowsIndexesAndChangesEqualThoseOfTheInterpreter(boolean isUpgradeComplete) {
        Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
        LongStream.rangeClosed(1, SEED_COUNT).forEach(seed -> {
            Comparison comparison =
                    new Comparison(seed, isUpgradeComplete ? FeatureLevel.LATEST : FeatureLevel.PREVIOUS);
            for (int index = 0; index < REQUEST_COUNT; index++) {
                counts.merge(comparison.compareNextRequest(), 1, Integer::sum);
            }
        });
        int totalCount = SEED_COUNT * REQUEST_COUNT;
        assertThat(counts.get(Verdict.APPLIED)).isGreaterThan(totalCount / 3);
        assertThat(counts.get(Verdict.NOT_APPLIED)).isGreaterThan(totalCount / 20);
        assertThat(counts.get(Verdict.ERROR)).isGreaterThan(totalCount / 20);
    }
}
