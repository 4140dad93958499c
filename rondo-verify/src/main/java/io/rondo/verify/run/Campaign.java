package io.rondo.verify.run;

import io.rondo.verify.Tasks;
import io.rondo.verify.check.HistoryChecker;
import io.rondo.verify.check.Report;
import io.rondo.verify.fault.CommandRunner;
import io.rondo.verify.fault.LocalCluster;
import io.rondo.verify.history.History;
import io.rondo.verify.history.HistoryFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.apache.commons.io.FileUtils;

/**
 * Runs on local clusters, several at a time.
 *
 * @param initialRunner starts each cluster; the same as {@code runner} unless the runs are upgrades
 * @param outputDirectory gets a directory for each run; those of passed runs are deleted unless {@code keepPassed}
 * @param baseAddress the first loopback address; each concurrent run takes {@link #ADDRESSES_PER_RUN}
 */
public record Campaign(
        CommandRunner initialRunner,
        CommandRunner runner,
        Path outputDirectory,
        InetAddress baseAddress,
        int parallelism,
        boolean keepPassed) {
    public static final int ADDRESSES_PER_RUN = 256;
    public static final String HISTORY_FILE_NAME = "history.jsonl";

    /** Passes the report and the directory of each run to {@code listener}, from several threads. */
    public void executeRuns(List<Run> runs, BiConsumer<Report, Path> listener)
            throws IOException, InterruptedException {
        ConcurrentLinkedQueue<Run> pending = new ConcurrentLinkedQueue<>(runs);
        List<Future<?>> workers = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(parallelism)) {
            for (int index = 0; index < parallelism; index++) {
                int addressOffset = index * ADDRESSES_PER_RUN;
                workers.add(Tasks.submitTask(executor, () -> {
                    for (Run run = pending.poll(); run != null; run = pending.poll()) {
                        executeRun(run, LocalCluster.addOffset(baseAddress, addressOffset), listener);
                    }
                }));
            }
        }
        Tasks.awaitAll(workers);
    }

    private void executeRun(Run run, InetAddress address, BiConsumer<Report, Path> listener)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(
                Files.createDirectories(outputDirectory), run.scenario().name() + "-" + run.seed() + "-");
        History history = recordRun(run, new LocalCluster(initialRunner, runner, directory, address));
        HistoryFile.write(history, directory.resolve(HISTORY_FILE_NAME));
        Report report = HistoryChecker.checkHistory(history);
        listener.accept(report, directory);
        if (report.isPassed() && !keepPassed) {
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    /** A run that cannot be completed yields a history that fails the check, so that the other runs go on. */
    private static History recordRun(Run run, LocalCluster cluster) throws InterruptedException {
        // Nodes are detached processes, which an interrupt of this one would leave behind, paused ones too.
        Thread shutdownHook = new Thread(cluster::close);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try (cluster) {
            return run.recordLocalCluster(cluster);
        } catch (IOException | RuntimeException e) {
            StringWriter stackTrace = new StringWriter();
            e.printStackTrace(new PrintWriter(stackTrace));
            List<String> incidents = List.of("the run did not complete: " + stackTrace);
            return new History(
                    run.scenario().name(), run.seed(), false, Map.of(), Map.of(), List.of(), incidents, List.of());
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }
}
