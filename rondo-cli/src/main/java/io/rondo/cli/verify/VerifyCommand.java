package io.rondo.cli.verify;

import com.datastax.oss.driver.api.core.DriverException;
import io.rondo.cli.CommandException;
import io.rondo.verify.check.HistoryChecker;
import io.rondo.verify.fault.CommandRunner;
import io.rondo.verify.fault.LocalCluster;
import io.rondo.verify.history.History;
import io.rondo.verify.history.HistoryFile;
import io.rondo.verify.run.Campaign;
import io.rondo.verify.run.Run;
import io.rondo.verify.run.Scenario;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Records client histories under faults and checks them. */
@Command(
        name = "verify",
        description = "Run a cluster under load and faults, record what clients see, and check each promise.")
public final class VerifyCommand implements Callable<Integer> {
    private static final String ALL_SCENARIOS = "all";

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scenario",
            paramLabel = "S",
            split = ",",
            defaultValue = "mixed",
            completionCandidates = ScenarioNames.class,
            description = "One or more of: ${COMPLETION-CANDIDATES}.")
    private List<String> scenarioNames;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The first seed.")
    private long firstSeed;

    @Option(
            names = "--seeds",
            paramLabel = "COUNT",
            defaultValue = "1",
            description = "The number of seeds for each scenario.")
    private int seedCount;

    @Option(
            names = "--parallel",
            paramLabel = "COUNT",
            defaultValue = "1",
            description = "The number of clusters at a time.")
    private int parallelism;

    @Option(
            names = "--seconds",
            defaultValue = "15",
            description = "How long faults are started, or how long the load on --hosts lasts.")
    private int seconds;

    @Option(
            names = "--rate",
            defaultValue = "500",
            description = "Workload steps per second, of one or a few requests each.")
    private int stepsPerSecond;

    @Option(
            names = "--dir",
            paramLabel = "D",
            defaultValue = "${sys:java.io.tmpdir}/rondo-verify",
            description = "Where histories and node logs go.")
    private Path directory;

    @Option(names = "--keep", description = "Keep the files of passed runs too.")
    private boolean keepPassed;

    @Option(
            names = "--base-address",
            paramLabel = "A",
            defaultValue = "127.0.100.1",
            description = "The first loopback address. Each further cluster starts 256 addresses later.")
    private InetAddress baseAddress;

    @Option(
            names = "--hosts",
            paramLabel = "H",
            split = ",",
            description =
                    "Put the scenario's load on this existing cluster, in a new keyspace, and inject no faults. Every host must serve again at the end.")
    private @Nullable List<InetAddress> hosts;

    @Option(names = "--datacenter", defaultValue = LocalCluster.DATACENTER, description = "The datacenter of --hosts.")
    private String datacenter;

    @Option(
            names = "--upgrade-from",
            paramLabel = "LAUNCHER",
            description =
                    "Start the nodes with this bin/rondo of release 0.7.0, and replace the scenario's faults with a rolling upgrade.")
    private @Nullable Path earlierLauncher;

    @Option(names = "--history", paramLabel = "FILE", description = "Check this saved history, and run nothing.")
    private @Nullable Path historyFile;

    @Option(names = "--json", description = "Print one line of JSON for each run.")
    private boolean json;

    /** The values of {@code --scenario}. */
    static final class ScenarioNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Stream.concat(Scenario.ALL.stream().map(Scenario::name), Stream.of(ALL_SCENARIOS))
                    .iterator();
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        ReportPrinter printer = new ReportPrinter(spec.commandLine().getOut(), json);
        List<Run> runs = listRuns();
        checkArgument(
                earlierLauncher == null || (hosts == null && historyFile == null),
                "--upgrade-from excludes --hosts and --history");
        if (historyFile != null) {
            checkArgument(hosts == null, "--history and --hosts exclude each other");
            printer.printReport(HistoryChecker.checkHistory(HistoryFile.read(historyFile)), historyFile);
        } else if (hosts != null) {
            checkArgument(runs.size() == 1, "--hosts takes one scenario and one seed");
            verifyExistingCluster(runs.getFirst(), hosts, printer);
        } else {
            checkArgument(
                    baseAddress instanceof Inet4Address && baseAddress.isLoopbackAddress(),
                    "--base-address must be in 127.0.0.0/8: " + baseAddress.getHostAddress());
            printProgress("Starting " + runs.size() + " runs with " + seconds + " s of faults each");
            CommandRunner runner = new InProcessRunner();
            CommandRunner initialRunner = earlierLauncher == null ? runner : new LauncherRunner(earlierLauncher);
            new Campaign(initialRunner, runner, directory, baseAddress, parallelism, keepPassed)
                    .executeRuns(runs, printer::printReport);
        }
        return printer.printSummary() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void verifyExistingCluster(Run run, List<InetAddress> addresses, ReportPrinter printer)
            throws IOException, InterruptedException {
        Path file = Files.createTempDirectory(Files.createDirectories(directory), "hosts-")
                .resolve(Campaign.HISTORY_FILE_NAME);
        History history;
        try {
            history = run.recordExistingCluster(
                    addresses.stream()
                            .map(address -> new InetSocketAddress(address, LocalCluster.CQL_PORT))
                            .toList(),
                    datacenter,
                    () -> printProgress("Load started for " + seconds + " s; inject faults now. History: " + file));
        } catch (DriverException e) {
            throw new CommandException("cannot set up the load: " + e.getMessage(), e);
        }
        HistoryFile.write(history, file);
        printer.printReport(HistoryChecker.checkHistory(history), file);
    }

    private List<Run> listRuns() {
        checkArgument(
                seedCount > 0 && parallelism > 0 && seconds > 0 && stepsPerSecond > 0,
                "--seeds, --parallel, --seconds and --rate must be positive");
        List<Scenario> scenarios = scenarioNames.stream()
                .flatMap(this::findScenarios)
                .map(scenario -> earlierLauncher == null ? scenario : scenario.toUpgrade())
                .toList();
        return LongStream.range(firstSeed, firstSeed + seedCount)
                .boxed()
                .flatMap(seed -> scenarios.stream()
                        .map(scenario -> new Run(scenario, seed, Duration.ofSeconds(seconds), stepsPerSecond)))
                .toList();
    }

    private Stream<Scenario> findScenarios(String name) {
        Optional<Scenario> scenario = Scenario.findByName(name);
        checkArgument(
                scenario.isPresent() || name.equals(ALL_SCENARIOS),
                "Unknown scenario '" + name + "'; expected one of " + String.join(", ", new ScenarioNames()));
        return scenario.isPresent() ? scenario.stream() : Scenario.ALL.stream();
    }

    private void checkArgument(boolean valid, String message) {
        if (!valid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }
}
