package io.rondo.protocol.txn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random intervals of one range, whose tokens 1 and 2 can be exceptions. */
class LogIntervalTest {
    private static final int SEED_COUNT = 3000;
    private static final int TOKEN_COUNT = 3;
    private static final int END_MICROS = 16;

    @Test
    void joiningKeepsExactlyTheSameOutcomes() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<LogInterval> intervals = createIntervals(seed);
            assertThat(listOutcomes(LogInterval.joinAll(intervals.stream()).stream()))
                    .as("%s", intervals)
                    .hasSameElementsAs(listOutcomes(intervals.stream()));
        }
    }

    /** The feed passes only the intervals that overlap the window which it reads. */
    @Test
    void chainHasEachOutcomeOfAnyWindowInACommonRunOnce() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<LogInterval> intervals = createIntervals(seed);
            for (LogInterval run : LogInterval.findCommonRuns(intervals)) {
                Random random = new Random(seed);
                long fromMicros = random.nextLong(run.fromMicros(), run.toMicros());
                LogInterval window = new LogInterval(0, 0, fromMicros, random.nextLong(fromMicros, run.toMicros()) + 1);
                List<LogInterval> overlapping = intervals.stream()
                        .filter(each -> each.fromMicros() < window.toMicros() && each.toMicros() > fromMicros)
                        .toList();
                List<LogInterval.Link<LogInterval>> chain = window.selectChain(overlapping, Function.identity());
                assertThat(listOutcomes(chain.stream().map(LogInterval.Link::part)))
                        .as("%s of %s", window, intervals)
                        .containsExactlyInAnyOrderElementsOf(listOutcomes(Stream.of(window)));
                chain.forEach(link -> assertThat(listOutcomes(Stream.of(link.source())))
                        .containsAll(listOutcomes(Stream.of(link.part()))));
            }
        }
    }

    /** U220 */
    @Test
    void commonRunsCoverEveryIntervalWithoutExceptions() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<LogInterval> intervals = createIntervals(seed);
            Stream<LogInterval> plain = intervals.stream()
                    .filter(each -> !each.from().hasExceptions() && !each.to().hasExceptions());
            assertThat(listOutcomes(LogInterval.findCommonRuns(intervals).stream()))
                    .as("%s", intervals)
                    .containsAll(listOutcomes(plain));
        }
    }

    private static List<LogInterval> createIntervals(int seed) {
        Random random = new Random(seed);
        return Stream.generate(() -> {
                    int micros = random.nextInt(END_MICROS / 2);
                    return new LogInterval(0, 0, createBound(random, micros), createBound(random, micros + 3));
                })
                .limit(8)
                .toList();
    }

    private static Bound createBound(Random random, int minMicros) {
        Map<Long, Long> microsByToken = new HashMap<>();
        for (long token = 1; token < TOKEN_COUNT; token++) {
            if (random.nextInt(4) == 0) {
                microsByToken.put(token, random.nextLong(END_MICROS));
            }
        }
        return Bound.of(minMicros + random.nextInt(2), microsByToken);
    }

    /** Numbers the pairs of token and timestamp. A pair occurs once for each interval that contains it. */
    private static List<Integer> listOutcomes(Stream<LogInterval> intervals) {
        return intervals
                .flatMap(interval -> IntStream.range(0, TOKEN_COUNT * END_MICROS)
                        .filter(number -> interval.contains(number % TOKEN_COUNT, number / TOKEN_COUNT))
                        .boxed())
                .toList();
    }
}
