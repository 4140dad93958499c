package io.rondo.cli.bench;

import io.rondo.cli.CommandException;
import io.rondo.workload.report.HistogramLog;
import io.rondo.workload.report.LatencyHistograms;
import io.rondo.workload.report.ReportFormatter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the combined timeline and percentiles of several generators. */
@Command(
        name = "bench-merge",
        description = "Combines the files that 'bench --histogram-log' wrote on several generators.")
public final class MergeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The histogram logs.")
    private List<Path> files;

    @Option(
            names = "--from",
            paramLabel = "EPOCH_SECOND",
            showDefaultValue = Visibility.NEVER,
            description = "The first second to include.")
    private long fromEpochSecond;

    @Option(
            names = "--to",
            paramLabel = "EPOCH_SECOND",
            showDefaultValue = Visibility.NEVER,
            description = "The first second to exclude.")
    private long toEpochSecond = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        NavigableMap<Long, LatencyHistograms> seconds = HistogramLog.mergeFiles(files);
        String coverage = seconds.firstKey() + " to " + (seconds.lastKey() + 1);
        seconds.keySet().removeIf(second -> second < fromEpochSecond || second >= toEpochSecond);
        if (seconds.isEmpty()) {
            throw new CommandException("No second lies between --from and --to; the logs cover " + coverage);
        }
        spec.commandLine().getOut().println(ReportFormatter.formatMergedSeconds(seconds));
        return 0;
    }
}
