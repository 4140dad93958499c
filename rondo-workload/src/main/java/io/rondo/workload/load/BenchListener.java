package io.rondo.workload.load;

import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.LatencyHistograms;
import org.jspecify.annotations.Nullable;

/** Receives progress on the thread that runs the benchmark, unless stated. Methods must return quickly. */
public interface BenchListener {
    BenchListener NONE = new BenchListener() {};

    /** Called about once a second during unmeasured steps such as the preload. */
    default void onProgress(String step, long completedCount, long totalCount) {}

    /** Called after each second of load. Seconds of the warm-up have negative indexes. */
    default void onSecond(BenchReport.Second second, LatencyHistograms histograms) {}

    /**
     * Called on a connection's thread for each request of the load. The times are values of {@link System#nanoTime()}.
     *
     * @param errorKind null if the request succeeded
     */
    default void onRequest(Operation operation, long dueNanos, long completionNanos, @Nullable String errorKind) {}
}
