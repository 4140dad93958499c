package io.rondo.workload.load;

import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.LatencyHistograms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * What one worker has measured. Only the worker's thread records; {@link #takeRecentLatencies} may run concurrently, and the
 * other queries run after the worker has finished.
 *
 * <p>A request's latency and error count if it was due in the measured interval, however late it completes. It counts
 * toward throughput if it succeeded within that interval.
 *
 * <p>The warm-up runs the same code, on totals that are discarded. A branch that is first taken when the measurement starts would make the
 * JVM discard the generator's compiled code at that moment.
 */
final class Measurements {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int MEASURED_PHASE = 1;
    private static final long INITIAL_MAX_MICROS = 1_000_000;

    private static final class TypeTotals {
        final Histogram latencyMicros = newHistogram();
        long successCount;
        long errorCount;
        long appliedCount;
    }

    private final Schedule schedule;

    // The arrays have one element for each result of Schedule.getPhaseIndex.
    private final StallDetector[] stallDetectors;
    private final Map<OperationType, TypeTotals[]> totalsByType = new HashMap<>();
    private final Map<String, Long> errorCounts = new HashMap<>();
    private final Histogram[] sendLagMicros = {newHistogram(), newHistogram()};

    private final SingleWriterRecorder recentSuccessfulMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    private final SingleWriterRecorder recentConditionalMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    private final SingleWriterRecorder recentFailedMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);

    Measurements(Schedule schedule, StallDetector stallDetector) {
        this.schedule = schedule;
        stallDetectors = new StallDetector[] {new StallDetector(schedule.startNanos()), stallDetector};
    }

    void recordSendLag(long dueNanos, long nowNanos) {
        sendLagMicros[schedule.getPhaseIndex(dueNanos)].recordValue(toMicros(nowNanos - dueNanos));
    }

    void recordSuccess(OperationType type, long dueNanos, long nowNanos, boolean applied) {
        int phaseIndex = schedule.getPhaseIndex(nowNanos);
        TypeTotals totals = recordLatency(type, dueNanos, nowNanos)[phaseIndex];
        recentSuccessfulMicros.recordValue(toMicros(nowNanos - dueNanos));
        totals.successCount++;
        totals.appliedCount += applied ? 1 : 0;
        stallDetectors[phaseIndex].recordSuccess(nowNanos);
    }

    void recordError(OperationType type, long dueNanos, long nowNanos, String kind) {
        int phaseIndex = schedule.getPhaseIndex(dueNanos);
        recordLatency(type, dueNanos, nowNanos)[phaseIndex].errorCount++;
        recentFailedMicros.recordValue(toMicros(nowNanos - dueNanos));
        if (phaseIndex == MEASURED_PHASE) {
            errorCounts.merge(kind, 1L, Long::sum);
        }
    }

    private TypeTotals[] recordLatency(OperationType type, long dueNanos, long nowNanos) {
        long micros = toMicros(nowNanos - dueNanos);
        if (type.access() == OperationType.Access.CONDITIONAL_WRITE) {
            recentConditionalMicros.recordValue(micros);
        }
        TypeTotals[] totals =
                totalsByType.computeIfAbsent(type, _ -> new TypeTotals[] {new TypeTotals(), new TypeTotals()});
        totals[schedule.getPhaseIndex(dueNanos)].latencyMicros.recordValue(micros);
        return totals;
    }

    /** Returns the latencies of the requests that completed since the previous call. */
    static LatencyHistograms takeRecentLatencies(List<Measurements> workers) {
        LatencyHistograms sum = LatencyHistograms.createEmpty(SIGNIFICANT_DIGITS);
        for (Measurements worker : workers) {
            sum.failed().add(worker.recentFailedMicros.getIntervalHistogram());
            sum.all().add(worker.recentSuccessfulMicros.getIntervalHistogram());
            sum.conditional().add(worker.recentConditionalMicros.getIntervalHistogram());
        }
        // The recorders end their intervals at different instants, so a failure is recorded in only one of these two.
        sum.all().add(sum.failed());
        return sum;
    }

    static List<BenchReport.OperationSummary> summarizeTypes(List<Measurements> workers, double seconds) {
        Map<OperationType, TypeTotals> merged =
                new TreeMap<>(Comparator.comparing(OperationType::access).thenComparing(OperationType::name));
        workers.forEach(worker -> worker.totalsByType.forEach((type, totals) ->
                addTotals(merged.computeIfAbsent(type, _ -> new TypeTotals()), totals[MEASURED_PHASE])));
        List<BenchReport.OperationSummary> summaries = new ArrayList<>();
        merged.forEach((type, totals) -> summaries.add(
                summarize(type.name(), totals, type.access() == OperationType.Access.CONDITIONAL_WRITE, seconds)));
        return summaries;
    }

    static BenchReport.OperationSummary summarizeTotal(List<Measurements> workers, double seconds) {
        TypeTotals merged = new TypeTotals();
        workers.forEach(
                worker -> worker.totalsByType.values().forEach(totals -> addTotals(merged, totals[MEASURED_PHASE])));
        return summarize("total", merged, false, seconds);
    }

    static Map<String, Long> countErrors(List<Measurements> workers) {
        Map<String, Long> merged = new TreeMap<>();
        workers.forEach(worker -> worker.errorCounts.forEach((kind, count) -> merged.merge(kind, count, Long::sum)));
        return merged;
    }

    static BenchReport.Latency summarizeSendLag(List<Measurements> workers) {
        Histogram merged = newHistogram();
        workers.forEach(worker -> merged.add(worker.sendLagMicros[MEASURED_PHASE]));
        return BenchReport.Latency.fromMicros(merged);
    }

    private static void addTotals(TypeTotals sum, TypeTotals addend) {
        sum.latencyMicros.add(addend.latencyMicros);
        sum.successCount += addend.successCount;
        sum.errorCount += addend.errorCount;
        sum.appliedCount += addend.appliedCount;
    }

    private static BenchReport.OperationSummary summarize(
            String name, TypeTotals totals, boolean isConditional, double seconds) {
        return new BenchReport.OperationSummary(
                name,
                totals.successCount,
                totals.errorCount,
                seconds > 0 ? totals.successCount / seconds : 0,
                isConditional ? totals.appliedCount : null,
                BenchReport.Latency.fromMicros(totals.latencyMicros));
    }

    private static Histogram newHistogram() {
        Histogram histogram = new Histogram(INITIAL_MAX_MICROS, SIGNIFICANT_DIGITS);
        histogram.setAutoResize(true);
        return histogram;
    }

    private static long toMicros(long nanos) {
        return TimeUnit.NANOSECONDS.toMicros(Math.max(0, nanos));
    }
}
