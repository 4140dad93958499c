package io.rondo.workload.report;

import org.HdrHistogram.Histogram;

/**
 * The latencies, in microseconds, of the requests that completed in one interval.
 *
 * @param conditional the conditional writes among {@code all}
 * @param failed the failed requests among {@code all}
 */
public record LatencyHistograms(Histogram all, Histogram conditional, Histogram failed) {
    public static LatencyHistograms createEmpty(int significantDigits) {
        return new LatencyHistograms(
                new Histogram(significantDigits), new Histogram(significantDigits), new Histogram(significantDigits));
    }

    public void add(LatencyHistograms other) {
        all.add(other.all);
        conditional.add(other.conditional);
        failed.add(other.failed);
    }

    public BenchReport.Second summarize(int index) {
        return new BenchReport.Second(
                index,
                all.getTotalCount() - failed.getTotalCount(),
                failed.getTotalCount(),
                BenchReport.Latency.fromMicros(all),
                BenchReport.Latency.fromMicros(conditional));
    }
}
