package io.rondo.simulator.load;

import io.rondo.protocol.api.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The answers to one load. Latency counts from the intended start, and an answer belongs to the second in which it arrives. */
final class Measurements {
    /** The latencies are those of all answers, failures included. */
    record Summary(
            double successesPerSecond,
            int failureCount,
            double p50Millis,
            double p99Millis,
            Map<String, Integer> failureCounts) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%7.0f/s %6d failed  p50 %7.1f  p99 %7.1f",
                    successesPerSecond,
                    failureCount,
                    p50Millis,
                    p99Millis);
        }
    }

    private record Sample(
            int second, long latencyMicros, @Nullable Failure failure) {}

    private final List<Sample> samples = new ArrayList<>();

    void recordAnswer(long elapsedMicros, long latencyMicros, @Nullable Failure failure) {
        samples.add(new Sample((int) (elapsedMicros / LoadSimulation.SECOND), latencyMicros, failure));
    }

    /** {@code endSecond} is exclusive. */
    Summary summarizeSeconds(int firstSecond, int endSecond) {
        List<Sample> selected = samples.stream()
                .filter(sample -> sample.second() >= firstSecond && sample.second() < endSecond)
                .toList();
        Map<String, Integer> failureCounts = new TreeMap<>();
        int failureCount = 0;
        for (Sample sample : selected) {
            if (sample.failure() != null) {
                failureCounts.merge(sample.failure().getLabel(), 1, Integer::sum);
                failureCount++;
            }
        }
        long[] latencies =
                selected.stream().mapToLong(Sample::latencyMicros).sorted().toArray();
        return new Summary(
                (double) (selected.size() - failureCount) / (endSecond - firstSecond),
                failureCount,
                getQuantileMillis(latencies, 0.5),
                getQuantileMillis(latencies, 0.99),
                failureCounts);
    }

    private static double getQuantileMillis(long[] sortedMicros, double quantile) {
        return sortedMicros.length == 0 ? Double.NaN : sortedMicros[(int) (quantile * sortedMicros.length)] / 1e3;
    }
}
