package io.rondo.workload.report;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The results of one run. Violations cover the whole run; all other figures cover the measured interval.
 *
 * @param longestStallMillis the longest time in which no request succeeded
 * @param violations descriptions of the first wrong answers
 * @param incompleteCheck null if the final check has read everything
 */
public record BenchReport(
        String workload,
        long startEpochMillis,
        double durationSeconds,
        OperationSummary total,
        List<OperationSummary> operations,
        Map<String, Long> errorsByKind,
        double longestStallMillis,
        Server server,
        Generator generator,
        long violationCount,
        List<String> violations,
        @Nullable IncompleteCheck incompleteCheck,
        List<Second> timeline) {

    /**
     * The failure of the final check.
     *
     * @param unreadPartitionCount the partitions that the failed step could not read; null if it failed before reading
     */
    public record IncompleteCheck(@Nullable Integer unreadPartitionCount, String reason) {}

    /** Percentiles over successful and failed requests. */
    public record Latency(double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
        public static Latency fromMicros(Histogram micros) {
            return new Latency(
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }

    /**
     * The figures of one operation type.
     *
     * @param appliedCount the successful requests whose condition was true; null unless they are conditional writes
     */
    public record OperationSummary(
            String name,
            long successCount,
            long errorCount,
            double throughputPerSecond,
            @Nullable Long appliedCount,
            Latency latency) {}

    /** The requests that completed in one second. */
    public record Second(int index, long successCount, long errorCount, Latency latency, Latency conditionalLatency) {}

    /**
     * Figures from the servers' own counters, or null where they are not available.
     *
     * @param sampledCount the servers whose counters could be read at both ends of the interval
     * @param cpuMicrosPerOperation the CPU time of all servers divided by this generator's successful requests
     */
    public record Server(
            int serverCount,
            int sampledCount,
            @Nullable Double cpuMicrosPerOperation,
            @Nullable Double busyCoreCount,
            @Nullable Double fastPathShare) {}

    /**
     * The generator's settings and its own cost.
     *
     * @param sendLag in an open loop, how long after their due time requests were handed to the driver
     */
    public record Generator(
            int sessionCount,
            int concurrency,
            @Nullable Integer offeredPerSecond,
            @Nullable Double cpuMicrosPerOperation,
            @Nullable Latency sendLag) {}

    /** Returns whether every answer passed its checks, and the final check has read everything. */
    public boolean isCorrect() {
        return violationCount == 0 && incompleteCheck == null;
    }
}
