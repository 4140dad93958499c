package io.rondo.simulator;

import io.rondo.simulator.application.DriverWorkload;
import io.rondo.simulator.application.Feature;
import io.rondo.simulator.archive.SimulatedArchive;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.ControlPlane;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.core.Violation;
import io.rondo.simulator.cql.CqlWorkload;
import io.rondo.simulator.ring.ClockOperator;
import io.rondo.simulator.ring.MembershipRing;
import io.rondo.simulator.ring.RingChanger;
import io.rondo.simulator.ring.StaticRing;
import io.rondo.simulator.run.Clients;
import io.rondo.simulator.run.ClockCheck;
import io.rondo.simulator.run.Fault;
import io.rondo.simulator.run.FaultInjector;
import io.rondo.simulator.run.FinalChecks;
import io.rondo.simulator.workload.History;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seeded run: clients under faults, progress with a majority, and the checks on the healed cluster. */
public final class Simulation {
    /**
     * What a run includes.
     *
     * @param hasRingChanges membership, in place of a static ring
     * @param hasCql the {@link CqlWorkload}, in place of commands whose whole history is checked
     * @param hasClockSteps with {@code hasRingChanges}: an uncounted outage before the faults, and steps of cluster time among them
     * @param hasArchive a {@link SimulatedArchive} that runs during the faults
     * @param hasDrivers the {@link DriverWorkload}, in place of any other. It always runs membership.
     * @param feature with {@code hasDrivers}: what runs beside that workload
     */
    public record Mode(
            boolean hasRingChanges,
            boolean hasCql,
            boolean hasClockSteps,
            boolean hasArchive,
            boolean hasDrivers,
            Feature feature) {
        public static Mode ofFeature(Feature feature, boolean hasRingChanges) {
            return new Mode(hasRingChanges, false, false, false, true, feature);
        }

        public static Mode ofDrivers(boolean hasRingChanges) {
            return ofFeature(Feature.NONE, hasRingChanges);
        }

        public Mode(boolean hasRingChanges, boolean hasCql, boolean hasClockSteps, boolean hasArchive) {
            this(hasRingChanges, hasCql, hasClockSteps, hasArchive, false, Feature.NONE);
        }

        public Mode(boolean hasRingChanges, boolean hasCql, boolean hasClockSteps) {
            this(hasRingChanges, hasCql, hasClockSteps, false);
        }

        public Mode(boolean hasRingChanges, boolean hasCql) {
            this(hasRingChanges, hasCql, false);
        }
    }

    /**
     * The result of a run.
     *
     * @param messageDigest equal for two runs that sent the same messages in the same order
     */
    public record Result(
            long seed,
            @Nullable Violation violation,
            Map<String, Long> eventCounts,
            int operationCount,
            long messageCount,
            long messageDigest) {}

    private final Environment environment;
    private final SeededRandom random;
    private final Cluster cluster;
    private final Clients clients;
    private final @Nullable CqlWorkload cql;
    private final @Nullable DriverWorkload drivers;
    private final @Nullable SimulatedArchive archive;
    private final FinalChecks finalChecks;
    private final boolean hasClockSteps;

    private Simulation(long seed, Mode mode, @Nullable Consumer<String> traceOutput) {
        this.hasClockSteps = mode.hasClockSteps();
        this.random = new SeededRandom(seed);
        // The timers of membership and TTLs are fixed, so a slow network is what fits range moves and expiry into a
        // run.
        Parameters parameters = mode.hasRingChanges() || mode.hasCql()
                ? Parameters.createRandom(random, 2_000, 12_000)
                : Parameters.createRandom(random, 50, 2_000);
        if (mode.hasCql()) {
            parameters = parameters.withTokens(CqlWorkload.getTokens(parameters.ranges()));
        }
        if (mode.hasDrivers()) {
            parameters = DriverWorkload.createParameters(random);
        }
        this.environment = Environment.create(parameters, random, traceOutput);
        ProtocolChecker checker = new ProtocolChecker(parameters.ranges(), environment.trace());
        ControlPlane controlPlane = mode.hasRingChanges() || mode.hasDrivers()
                ? new MembershipRing(environment)
                : StaticRing.createRandom(parameters, random);
        this.cluster = new Cluster(environment, controlPlane, checker);
        this.clients = new Clients(cluster, new History(mode.hasArchive()));
        this.cql = mode.hasCql() ? new CqlWorkload(cluster, mode.hasRingChanges()) : null;
        this.drivers =
                mode.hasDrivers() ? new DriverWorkload(cluster, (MembershipRing) controlPlane, mode.feature()) : null;
        this.archive = mode.hasArchive() ? new SimulatedArchive(cluster, checker) : null;
        this.finalChecks = new FinalChecks(cluster, clients, checker);
    }

    /** Runs {@code seed}. A null {@code traceOutput} disables the trace. */
    public static Result runSeed(long seed, Mode mode, @Nullable Consumer<String> traceOutput) {
        Simulation simulation = new Simulation(seed, mode, traceOutput);
        Violation violation = null;
        try {
            simulation.runPhases(mode);
        } catch (Violation caught) {
            violation = caught;
        } catch (RuntimeException | AssertionError | StackOverflowError exception) {
            violation = new Violation(Invariant.NO_INTERNAL_ERROR, exception.toString(), exception);
        }
        return new Result(
                seed,
                violation,
                simulation.cluster.getEventCounts(),
                simulation.drivers != null
                        ? simulation.drivers.getRequestCount()
                        : simulation.cql != null
                                ? simulation.cql.getStatementCount()
                                : simulation
                                        .clients
                                        .getHistory()
                                        .getOperations()
                                        .size(),
                simulation.cluster.getMessageCount(),
                simulation.cluster.getMessageDigest());
    }

    private void runPhases(Mode mode) {
        Parameters parameters = environment.parameters();
        environment.trace().log("run", "has", parameters);
        List<Machine> machines = Stream.generate(cluster::addMachine)
                .limit(parameters.nodeCount())
                .toList();
        if (cql != null) {
            cql.chooseFoundingClocks();
        }
        machines.forEach(Machine::start);
        boolean hasLostNode = false;
        if (cluster.getControlPlane() instanceof MembershipRing ring) {
            ring.initialize(cluster);
            if (drivers != null) {
                runDrivers(drivers, ring, mode.hasRingChanges());
                return;
            }
            startArchive();
            long durationMicros = parameters.getRoundMicros() * random.nextLogUniform(500, 3_000);
            if (hasClockSteps) {
                ClockOperator operator = new ClockOperator(cluster, ring);
                operator.rebootAllAfterOutage();
                operator.scheduleSteps(durationMicros);
            }
            RingChanger changer = new RingChanger(cluster, ring, random.nextInt(3, 16), durationMicros);
            changer.start();
            runFaults(durationMicros, changer::hasLostNode);
            changer.stop();
            hasLostNode = changer.hasLostNode();
        } else {
            environment.trace().log("ring", "is", cluster.getControlPlane().getTopology());
            startArchive();
            runFaults(parameters.getRoundMicros() * random.nextLogUniform(100, 1_500), () -> false);
        }
        if (archive != null) {
            archive.checkAndStop();
        }
        if (cql != null) {
            cql.checkHealedCluster();
            finalChecks.checkRecoveredCluster();
            return;
        }
        Machine downMachine = random.choose(cluster.getMachines());
        if (parameters.replicationFactor() > 1 && !hasLostNode && !cluster.hasDamagedRows() && random.nextBoolean()) {
            downMachine.crash(Machine.CrashKind.TORN_WRITES);
        }
        // Without this traffic, the replicas must find out by themselves what they have missed.
        if (random.nextChance(0.75)) {
            finalChecks.checkProgress();
        }
        downMachine.start();
        finalChecks.checkHealedCluster();
        if (random.nextChance(0.25)) {
            ClockCheck.checkAvailability(cluster, clients);
            finalChecks.checkHealedCluster();
        }
    }

    private void runDrivers(DriverWorkload workload, MembershipRing ring, boolean hasRingChanges) {
        workload.runWithoutFaults((int) random.nextLogUniform(50, 500));
        long durationMicros = random.nextLogUniform(2_000_000, 15_000_000);
        RingChanger changer = new RingChanger(cluster, ring, random.nextInt(1, 6), durationMicros);
        FaultInjector faults =
                new FaultInjector(cluster, (int) random.nextLogUniform(2, 30), durationMicros, changer::hasLostNode);
        // Its fence would belong to no schema. TRUNCATE raises real ones.
        faults.replaceFault(Fault.SCHEMA_CHANGE, Fault.PAUSE);
        workload.start((int) random.nextLogUniform(200, 1_500), durationMicros);
        if (hasRingChanges) {
            changer.start();
        }
        // Faults of the nodes leave many outcomes unknown, which can hide a copy.
        if (random.nextChance(0.6)) {
            faults.start();
        }
        environment.queue().runFor(durationMicros);
        faults.stop();
        changer.stop();
        workload.checkHealedCluster();
    }

    private void startArchive() {
        if (archive != null) {
            archive.start();
        }
    }

    private void runFaults(long durationMicros, BooleanSupplier hasLostNode) {
        FaultInjector faults =
                new FaultInjector(cluster, (int) random.nextLogUniform(4, 120), durationMicros, hasLostNode);
        int operationCount = (int) random.nextLogUniform(50, 500);
        if (cql == null) {
            clients.start(operationCount, durationMicros);
        } else {
            cql.start(operationCount, durationMicros);
        }
        faults.start();
        if (cluster.getControlPlane() instanceof MembershipRing) {
            faults.scheduleDividedOutages(durationMicros);
        }
        environment.queue().runFor(durationMicros);
        clients.stop();
        faults.stop();
    }
}
