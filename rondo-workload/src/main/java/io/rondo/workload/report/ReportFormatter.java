package io.rondo.workload.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Formats results for a terminal. */
public final class ReportFormatter {
    private ReportFormatter() {}

    public static String formatReport(BenchReport report) {
        List<String> lines = new ArrayList<>();
        lines.add(formatHeading(report));
        lines.add("");
        lines.add(String.format(
                "%-14s %10s %9s %9s %9s %9s %8s %9s",
                "operation", "ops/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "errors", "applied"));
        report.operations().forEach(operation -> lines.add(formatOperation(operation)));
        lines.add(formatOperation(report.total()));
        lines.add("");
        lines.add("Errors:         " + (report.errorsByKind().isEmpty() ? "none" : report.errorsByKind()));
        lines.add("Longest stall:  " + formatNumber(report.longestStallMillis(), 0, " ms"));
        lines.add("Fast path:      " + formatShare(report.server().fastPathShare()));
        lines.add("Server CPU:     " + formatServerCpu(report.server()));
        lines.add("Generator:      " + formatGenerator(report.generator()));
        lines.add("Wrong answers:  " + (report.violationCount() == 0 ? "none" : report.violationCount()));
        report.violations().forEach(violation -> lines.add("  " + violation));
        lines.add("Final check:    " + formatFinalCheck(report.incompleteCheck()));
        return String.join("\n", lines);
    }

    public static String formatSecond(BenchReport.Second second) {
        return String.format(
                Locale.ROOT,
                "%-7s %4d s %,10d ops/s   p99 %8.2f ms   CAS p99 %8.2f ms   max %8.1f ms   %,d errors",
                second.index() < 0 ? "warm-up" : "measure",
                second.index() + 1,
                second.successCount(),
                second.latency().p99Millis(),
                second.conditionalLatency().p99Millis(),
                second.latency().maxMillis(),
                second.errorCount());
    }

    /** Formats a line for each epoch second of the non-empty {@code seconds}, and one for all of them. */
    public static String formatMergedSeconds(NavigableMap<Long, LatencyHistograms> seconds) {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                "%-10s %10s %8s %8s %8s %8s %8s %8s %9s %8s",
                "second", "ops/s", "p50 ms", "p99", "p99.9", "max", "CAS p50", "CAS p99", "CAS p99.9", "errors"));
        LatencyHistograms total = LatencyHistograms.createEmpty(HistogramLog.SIGNIFICANT_DIGITS);
        seconds.forEach((epochSecond, histograms) -> {
            total.add(histograms);
            lines.add(formatInterval(epochSecond.toString(), histograms, 1));
        });
        lines.add(formatInterval("total", total, seconds.lastKey() - seconds.firstKey() + 1));
        return String.join("\n", lines);
    }

    private static String formatInterval(String name, LatencyHistograms histograms, long durationSeconds) {
        BenchReport.Second summary = histograms.summarize(0);
        return String.format(
                Locale.ROOT,
                "%-10s %10d %8.2f %8.2f %8.2f %8.1f %8.2f %8.2f %9.2f %8d",
                name,
                summary.successCount() / durationSeconds,
                summary.latency().p50Millis(),
                summary.latency().p99Millis(),
                summary.latency().p999Millis(),
                summary.latency().maxMillis(),
                summary.conditionalLatency().p50Millis(),
                summary.conditionalLatency().p99Millis(),
                summary.conditionalLatency().p999Millis(),
                summary.errorCount());
    }

    private static String formatHeading(BenchReport report) {
        Integer offeredPerSecond = report.generator().offeredPerSecond();
        String load = offeredPerSecond == null
                ? "closed loop with " + formatNumber((double) report.generator().concurrency(), 0, " in flight")
                : "open loop at " + formatNumber((double) offeredPerSecond, 0, " ops/s");
        return "Workload " + report.workload() + ", " + load + ", " + formatNumber(report.durationSeconds(), 2, " s");
    }

    private static String formatOperation(BenchReport.OperationSummary operation) {
        Long appliedCount = operation.appliedCount();
        return String.format(
                        Locale.ROOT,
                        "%-14s %,10.0f %9.2f %9.2f %9.2f %9.1f %,8d %9s",
                        operation.name(),
                        operation.throughputPerSecond(),
                        operation.latency().p50Millis(),
                        operation.latency().p99Millis(),
                        operation.latency().p999Millis(),
                        operation.latency().maxMillis(),
                        operation.errorCount(),
                        appliedCount == null || operation.successCount() == 0
                                ? ""
                                : formatShare((double) appliedCount / operation.successCount()))
                .stripTrailing();
    }

    private static String formatFinalCheck(BenchReport.@Nullable IncompleteCheck check) {
        if (check == null) {
            return "complete";
        }
        Integer unreadCount = check.unreadPartitionCount();
        return "incomplete, unread partitions: " + (unreadCount == null ? "unknown" : unreadCount) + ". "
                + check.reason();
    }

    private static String formatServerCpu(BenchReport.Server server) {
        if (server.cpuMicrosPerOperation() == null) {
            return "n/a (counters of " + server.sampledCount() + " of " + server.serverCount() + " servers)";
        }
        return formatNumber(server.cpuMicrosPerOperation(), 1, " us/op, ")
                + formatNumber(server.busyCoreCount(), 1, " cores busy");
    }

    private static String formatGenerator(BenchReport.Generator generator) {
        String cost = formatNumber(generator.cpuMicrosPerOperation(), 1, " us of CPU/op") + ", sessions: "
                + generator.sessionCount();
        BenchReport.Latency sendLag = generator.sendLag();
        return sendLag == null
                ? cost
                : cost + ", send lag p50 " + formatNumber(sendLag.p50Millis(), 2, " ms") + ", p99 "
                        + formatNumber(sendLag.p99Millis(), 2, " ms");
    }

    private static String formatShare(@Nullable Double share) {
        return share == null ? "n/a" : formatNumber(100 * share, 2, "%");
    }

    private static String formatNumber(@Nullable Double value, int decimalCount, String unit) {
        return value == null ? "n/a" : String.format(Locale.ROOT, "%,." + decimalCount + "f", value) + unit;
    }
}
