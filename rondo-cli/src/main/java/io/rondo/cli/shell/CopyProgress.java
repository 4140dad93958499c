package io.rondo.cli.shell;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Counts rows, and reports the count every two seconds. */
final class CopyProgress {
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String verb;
    private final PrintWriter output;
    private final long startNanos = System.nanoTime();
    private long reportNanos = startNanos;
    private long rowCount;

    /** {@code verb} is in the past tense. */
    CopyProgress(String verb, PrintWriter output) {
        this.verb = verb;
        this.output = output;
    }

    void addRow() {
        rowCount++;
        if (System.nanoTime() - reportNanos > REPORT_INTERVAL_NANOS) {
            report();
        }
    }

    void report() {
        reportNanos = System.nanoTime();
        output.printf(Locale.ROOT, "%s %d rows in %.1f s%n", verb, rowCount, (reportNanos - startNanos) / 1e9);
    }
}
