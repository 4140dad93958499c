package io.rondo.cli.bench;

import com.datastax.oss.driver.api.core.DriverException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rondo.cli.CommandException;
import io.rondo.workload.load.BenchListener;
import io.rondo.workload.load.Benchmark;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.RequestLog;
import io.rondo.workload.load.Workload;
import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.HistogramLog;
import io.rondo.workload.report.LatencyHistograms;
import io.rondo.workload.report.ReportFormatter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a workload and prints its report. Progress goes to standard error. */
@Command(
        name = "bench",
        description = "Generates load through the Apache Java driver and checks every answer.",
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = "%nThe exit code is 1 if an answer was wrong, the final check is incomplete, or no request succeeded.")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private WorkloadArguments workloadArguments;

    @Mixin
    private LoadArguments loadArguments;

    @Mixin
    private ConnectionArguments connectionArguments;

    @Option(names = "--json", description = "Print the report, with its timeline, as JSON.")
    private boolean json;

    @Option(
            names = "--histogram-log",
            paramLabel = "FILE",
            description = "Write each second's latencies, warm-up included, for 'rondo bench-merge'.")
    private @Nullable Path histogramLogFile;

    @Option(names = "--request-log", paramLabel = "FILE", description = "Write a CSV line for each request.")
    private @Nullable Path requestLogFile;

    @Override
    public Integer call() throws IOException {
        BenchReport report;
        try (HistogramLog histogramLog = histogramLogFile == null ? null : new HistogramLog(histogramLogFile);
                RequestLog requestLog = requestLogFile == null ? null : new RequestLog(requestLogFile)) {
            report = runBenchmark(
                    createBenchmark(new ProgressWriter(spec.commandLine().getErr(), histogramLog, requestLog)));
        }
        spec.commandLine()
                .getOut()
                .println(
                        json
                                ? new ObjectMapper()
                                        .writerWithDefaultPrettyPrinter()
                                        .writeValueAsString(report)
                                : ReportFormatter.formatReport(report));
        boolean allFailed = report.total().successCount() == 0 && report.total().errorCount() > 0;
        return report.isCorrect() && !allFailed ? 0 : 1;
    }

    private Benchmark createBenchmark(BenchListener listener) throws IOException {
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            String name = option.longestName();
            if (WorkloadArguments.SPECIFIC_OPTIONS.contains(name)
                    && !workloadArguments.getSupportedOptions().contains(name)) {
                throw new ParameterException(
                        spec.commandLine(), "Workload " + workloadArguments.getName() + " does not take " + name);
            }
        }
        try {
            LoadOptions load = loadArguments.toOptions(workloadArguments.getDefaultConcurrency());
            Workload workload = workloadArguments.createWorkload(load.concurrency());
            return new Benchmark(connectionArguments.toOptions(workload.needsRequestIds()), load, workload, listener);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private static BenchReport runBenchmark(Benchmark benchmark) {
        try {
            return benchmark.run();
        } catch (DriverException | IllegalArgumentException | IllegalStateException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    private record ProgressWriter(
            PrintWriter output,
            @Nullable HistogramLog histogramLog,
            @Nullable RequestLog requestLog) implements BenchListener {
        @Override
        public void onProgress(String step, long completedCount, long totalCount) {
            output.printf("%s: %,d of %,d%n", step, completedCount, totalCount);
        }

        @Override
        public void onSecond(BenchReport.Second second, LatencyHistograms histograms) {
            output.println(ReportFormatter.formatSecond(second));
            if (histogramLog != null) {
                histogramLog.writeSecond(Instant.now(), histograms);
            }
        }

        @Override
        public void onRequest(Operation operation, long dueNanos, long completionNanos, @Nullable String errorKind) {
            if (requestLog != null) {
                requestLog.writeRequest(operation, dueNanos, completionNanos, errorKind);
            }
        }
    }
}
