package io.rondo.workload.load;

import io.rondo.workload.report.BenchReport;

/** Receives progress on the thread that runs the benchmark. Methods must return quickly. */
public interface BenchListener {
    BenchListener NONE = new BenchListener() {};

    /** Called about once a second during unmeasured steps such as the preload. */
    default void onProgress(String step, long completedCount, long totalCount) {}

    /** Called after each second of load. Seconds of the warm-up have negative indexes. */
    default void onSecond(BenchReport.Second second) {}
}
