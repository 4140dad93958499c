package io.rondo.cli;

import io.rondo.server.format.Json;
import io.rondo.storage.DurableFiles;
import io.rondo.workload.diorama.DioramaWorkload;
import io.rondo.workload.diorama.Mix;
import io.rondo.workload.load.BenchListener;
import io.rondo.workload.load.Benchmark;
import io.rondo.workload.load.ConnectionOptions;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.LatencyHistograms;
import io.rondo.workload.report.ReportFormatter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A first look at the product, in a temporary directory. */
@Command(
        name = "demo",
        description = "Starts three nodes, runs the game workload, kills a node under load, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
    private static final int PLAYER_COUNT = 2000;
    private static final int CONCURRENCY_PER_PROCESSOR = 8;
    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration DURATION = Duration.ofSeconds(10);
    private static final int KILL_SECOND_INDEX = 4;

    @Option(names = "--base-address", paramLabel = "ADDRESS", description = "The loopback address of node 1.")
    private String baseAddress = "127.0.99.1";

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean isJson;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("rondo-demo-");
        Thread cleanUpHook = new Thread(() -> deleteCluster(directory));
        Runtime.getRuntime().addShutdownHook(cleanUpHook);
        try {
            getProgress().println("Starting three nodes in " + directory);
            runClusterCommand(directory, "start", "--base-address", baseAddress);
            BenchReport report = runWorkload(directory);
            spec.commandLine().getOut().println(isJson ? Json.format(report) : ReportFormatter.formatReport(report));
            return report.isCorrect() && report.total().successCount() > 0
                    ? CommandLine.ExitCode.OK
                    : CommandLine.ExitCode.SOFTWARE;
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanUpHook);
            deleteCluster(directory);
        }
    }

    private BenchReport runWorkload(Path directory) {
        getProgress().printf("Loading %,d players, then running reads, writes and compare-and-set%n", PLAYER_COUNT);
        CompletableFuture<Boolean> killTrigger = new CompletableFuture<>();
        CompletableFuture<Void> kill =
                killTrigger.thenRunAsync(() -> runClusterCommand(directory, "kill", "--node", "3"));
        BenchListener listener = new BenchListener() {
            @Override
            public void onSecond(BenchReport.Second second, LatencyHistograms histograms) {
                getProgress().println(ReportFormatter.formatSecond(second));
                if (second.index() == KILL_SECOND_INDEX) {
                    getProgress().println("Killing node 3 with SIGKILL");
                    killTrigger.complete(true);
                }
            }
        };
        BenchReport report = new Benchmark(
                        ConnectionOptions.forHosts(List.of(baseAddress))
                                .withClientMode(ConnectionOptions.ClientMode.RONDO_CLIENT),
                        LoadOptions.closedLoop(
                                CONCURRENCY_PER_PROCESSOR * Runtime.getRuntime().availableProcessors(),
                                WARM_UP,
                                DURATION),
                        new DioramaWorkload(DataOptions.forPlayers(PLAYER_COUNT), Mix.DEFAULT, Distribution.ZIPF),
                        listener)
                .run();
        killTrigger.completeExceptionally(new IllegalStateException("the run ended before the kill"));
        kill.join();
        return report;
    }

    private void deleteCluster(Path directory) {
        try {
            if (DurableFiles.exists(directory.resolve("node1"))) {
                runClusterCommand(directory, "kill", "--all");
            }
            FileUtils.deleteDirectory(directory.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runClusterCommand(Path directory, String... arguments) {
        String[] allArguments = Stream.of(
                        Stream.of("cluster"), Stream.of(arguments), Stream.of("--dir", directory.toString()))
                .flatMap(Function.identity())
                .toArray(String[]::new);
        if (RondoCommand.createCommandLine()
                        .setOut(getProgress())
                        .setErr(getProgress())
                        .execute(allArguments)
                != 0) {
            throw new CommandException("'rondo " + String.join(" ", allArguments) + "' failed");
        }
    }

    private PrintWriter getProgress() {
        return spec.commandLine().getErr();
    }
}
