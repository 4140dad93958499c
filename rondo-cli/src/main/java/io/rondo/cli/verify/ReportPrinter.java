package io.rondo.cli.verify;

import io.rondo.server.format.Json;
import io.rondo.verify.check.Promise;
import io.rondo.verify.check.Report;
import io.rondo.verify.check.Violation;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Prints each report as it arrives, and a summary. Thread-safe. */
final class ReportPrinter {
    private final PrintWriter out;
    private final boolean json;
    private final List<Report> reports = new ArrayList<>();

    ReportPrinter(PrintWriter out, boolean json) {
        this.out = out;
        this.json = json;
    }

    /** Prints {@code report}, whose history and logs are at {@code evidence}. */
    synchronized void printReport(Report report, Path evidence) {
        reports.add(report);
        if (json) {
            out.println(Json.MAPPER.valueToTree(report).withObject("").put("evidence", evidence.toString()));
        } else {
            out.printf(
                    "%s %s seed %d: %d faults, %d requests, %d unserved, attempts %s%n",
                    report.isPassed() ? "PASS" : "FAIL",
                    report.scenario(),
                    report.seed(),
                    report.faultCount(),
                    report.requestCount(),
                    report.unservedCount(),
                    report.attemptCounts());
            for (Violation violation : report.examples()) {
                out.printf("  %s: %s; requests %s%n", violation.promise(), violation.message(), violation.requests());
            }
            if (!report.isPassed()) {
                out.println("  Evidence: " + evidence);
            }
        }
        out.flush();
    }

    /** Prints the totals for each promise, and returns whether every run passed. */
    synchronized boolean printSummary() {
        long passedCount = reports.stream().filter(Report::isPassed).count();
        if (!json) {
            out.printf("%n%10s %10s  %s%n", "checked", "violations", "promise");
            for (Promise promise : Promise.values()) {
                out.printf(
                        "%10d %10d  %s%n",
                        sumCounts(Report::checkedCounts, promise),
                        sumCounts(Report::violationCounts, promise),
                        promise.getDescription());
            }
            out.printf("%n%d of %d runs passed%n", passedCount, reports.size());
            out.flush();
        }
        return passedCount == reports.size();
    }

    private long sumCounts(Function<Report, Map<Promise, Integer>> counts, Promise promise) {
        return reports.stream()
                .mapToLong(report -> counts.apply(report).getOrDefault(promise, 0))
                .sum();
    }
}
