package io.rondo.cli;

import io.rondo.simulator.Campaign;
import io.rondo.simulator.Simulation;
import io.rondo.simulator.application.Feature;
import io.rondo.simulator.core.Violation;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs the deterministic simulator. */
@Command(name = "simulate", description = "Run the production protocol under simulated faults and check its promises.")
final class SimulateCommand implements Callable<Integer> {
    /** A shorter campaign may miss a rare path by chance. */
    private static final int MIN_SEEDS_FOR_COVERAGE = 1_000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "The seed to replay, or the first of --seeds.")
    private @Nullable Long seed;

    @Option(
            names = "--seeds",
            paramLabel = "COUNT",
            description = "The number of consecutive seeds: 1 with --seed, otherwise " + MIN_SEEDS_FOR_COVERAGE + ".")
    private @Nullable Long seedCount;

    @Option(names = "--ring-changes", description = "Also run membership, and add, remove and wipe nodes.")
    private boolean hasRingChanges;

    @Option(names = "--cql", description = "Send CQL statements with request IDs and TTLs, and remove expired data.")
    private boolean hasCql;

    @Option(
            names = "--clock-steps",
            description = "Reboot all machines, and step cluster time among the faults. Implies --ring-changes.")
    private boolean hasClockSteps;

    @Option(
            names = "--archive",
            description = "Write an archive during the faults, and compare it with the serial order.")
    private boolean hasArchive;

    @Option(
            names = "--drivers",
            description = "Send frames from models of the four stock drivers, and break their connections.")
    private boolean hasDrivers;

    @Option(
            names = "--feature",
            paramLabel = "NAME",
            description =
                    "Build indexes, or migrate tables, among the faults: ${COMPLETION-CANDIDATES}. Implies --drivers.")
    private Feature feature = Feature.NONE;

    @Option(names = "--trace", description = "Print every message, fault and decision of one --seed.")
    private boolean isTracing;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The number of seeds that run at a time.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "COUNT", description = "Stop after this many failed seeds.")
    private int maxFailureCount = 20;

    @Override
    public Integer call() {
        if ((seedCount != null && seedCount < 1) || threadCount < 1 || maxFailureCount < 1) {
            throw new ParameterException(spec.commandLine(), "--seeds, --threads and --max-failures must be positive");
        }
        if ((hasDrivers || feature != Feature.NONE) && (hasCql || hasClockSteps || hasArchive)) {
            throw new ParameterException(spec.commandLine(), "--drivers excludes --cql, --clock-steps and --archive");
        }
        if (seed != null && seedCount == null) {
            return replaySeed(seed);
        }
        if (isTracing) {
            throw new ParameterException(spec.commandLine(), "--trace needs --seed without --seeds");
        }
        return runCampaign(seed == null ? 1 : seed, seedCount == null ? MIN_SEEDS_FOR_COVERAGE : seedCount);
    }

    private Simulation.Mode createMode() {
        return new Simulation.Mode(
                hasRingChanges || hasClockSteps,
                hasCql,
                hasClockSteps,
                hasArchive,
                hasDrivers || feature != Feature.NONE,
                feature);
    }

    private int replaySeed(long replayedSeed) {
        PrintWriter output = spec.commandLine().getOut();
        Simulation.Result result = Simulation.runSeed(replayedSeed, createMode(), isTracing ? output::println : null);
        Violation violation = result.violation();
        if (violation != null) {
            violation.printStackTrace(output);
        }
        output.printf(
                "seed %d %s: %,d operations, %,d messages, digest %08x%n",
                replayedSeed,
                violation == null ? "passed" : "failed",
                result.operationCount(),
                result.messageCount(),
                result.messageDigest());
        return violation == null ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private int runCampaign(long firstSeed, long count) {
        PrintWriter output = spec.commandLine().getOut();
        long startNanos = System.nanoTime();
        Campaign campaign = Campaign.run(firstSeed, count, createMode(), threadCount, maxFailureCount);
        campaign.getEventCounts().forEach((name, eventCount) -> output.printf("%-32s %,15d%n", name, eventCount));
        campaign.getViolationsBySeed()
                .forEach((failedSeed, violation) -> output.printf("seed %d: %s%n", failedSeed, violation.getMessage()));
        output.printf("%s in %.1f s%n", campaign.getSummary(), (System.nanoTime() - startNanos) / 1e9);
        if (!campaign.getViolationsBySeed().isEmpty()) {
            throw new CommandException("seeds failed; to replay one, replace --seeds with --seed N --trace");
        }
        if (count >= MIN_SEEDS_FOR_COVERAGE && !campaign.getMissedEvents().isEmpty()) {
            throw new CommandException("no seed reached " + campaign.getMissedEvents());
        }
        return ExitCode.OK;
    }
}
