package io.rondo.cli.bench;

import com.datastax.oss.driver.api.core.DriverException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rondo.cli.CommandException;
import io.rondo.workload.load.BenchListener;
import io.rondo.workload.load.Benchmark;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.load.Workload;
import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.ReportFormatter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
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
        footer = "%nThe exit code is 1 if an answer was wrong or no request succeeded.")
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

    @Override
    public Integer call() throws IOException {
        BenchReport report = runBenchmark(createBenchmark());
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

    private Benchmark createBenchmark() throws IOException {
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
            return new Benchmark(
                    connectionArguments.toOptions(workload.needsRequestIds()),
                    load,
                    workload,
                    new ProgressPrinter(spec.commandLine().getErr()));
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

    private record ProgressPrinter(PrintWriter output) implements BenchListener {
        @Override
        public void onProgress(String step, long completedCount, long totalCount) {
            output.printf("%s: %,d of %,d%n", step, completedCount, totalCount);
        }

        @Override
        public void onSecond(BenchReport.Second second) {
            output.println(ReportFormatter.formatSecond(second));
        }
    }
}
