package io.rondo.simulator.load;

import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.EventQueue;
import io.rondo.simulator.core.SeededRandom;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Schedules the faults of a load simulation. Each ends with the loads at the latest. */
final class Faults {
    static final Set<String> KINDS = Set.of("slow", "steal", "pause", "crash");

    private final LoadCluster cluster;
    private final EventQueue queue;
    private final SeededRandom random;
    private final long runMicros;

    Faults(LoadCluster cluster, long runMicros) {
        this.cluster = cluster;
        this.queue = cluster.getQueue();
        this.random = cluster.createRandom();
        this.runMicros = runMicros;
    }

    void scheduleFault(Options options) {
        long startMicros = options.getSecondsAsMicros("at", 0);
        long endMicros = Math.min(runMicros, startMicros + options.getSecondsAsMicros("for", 1e6));
        for (Machine machine : selectMachines(options.getList("nodes", "1"))) {
            switch (options.getKind()) {
                case "slow" -> {
                    Hardware hardware = Hardware.parse(options, cluster.getHardware());
                    queue.schedule(startMicros, () -> hardware.applyTo(machine));
                    queue.schedule(endMicros, () -> cluster.getHardware().applyTo(machine));
                }
                case "steal" -> {
                    double share = options.getDouble("percent", 30) / 100;
                    long meanMicros = options.getMillisAsMicros("ms", 10);
                    queue.schedule(startMicros, () -> stealTime(machine, share, meanMicros, endMicros));
                }
                case "pause" -> schedulePause(machine, startMicros, endMicros);
                case "crash" -> {
                    queue.schedule(startMicros, () -> cluster.crash(machine));
                    queue.schedule(endMicros, machine::start);
                }
                default -> throw new IllegalArgumentException("unknown fault " + options.getKind());
            }
        }
    }

    /** A selector is a node ID, "all", "drop" for the replicas of the first drop, or "/N" for every Nth node. */
    private List<Machine> selectMachines(List<String> selectors) {
        int nodeCount = cluster.getCluster().getMachines().size();
        return selectors.stream()
                .flatMapToInt(selector -> switch (selector) {
                    case "all" -> IntStream.rangeClosed(1, nodeCount);
                    case "drop" -> cluster.getReplicas(Workload.getDropToken(1)).stream();
                    default ->
                        selector.startsWith("/")
                                ? IntStream.rangeClosed(1, nodeCount)
                                        .filter(nodeId -> nodeId % Integer.parseInt(selector.substring(1)) == 0)
                                : IntStream.of(Integer.parseInt(selector));
                })
                .distinct()
                .mapToObj(cluster::getMachine)
                .toList();
    }

    /** Pauses the machine for {@code share} of the time, as a busy host does. */
    private void stealTime(Machine machine, double share, long meanMicros, long endMicros) {
        long gapMicros = (long) (random.nextExponential() * meanMicros * (1 - share) / share);
        long resumeMicros = gapMicros + (long) (random.nextExponential() * meanMicros);
        if (cluster.getElapsedMicros() + resumeMicros < endMicros) {
            schedulePause(machine, gapMicros, resumeMicros);
            queue.schedule(resumeMicros, () -> stealTime(machine, share, meanMicros, endMicros));
        }
    }

    private void schedulePause(Machine machine, long startDelayMicros, long endDelayMicros) {
        queue.schedule(startDelayMicros, () -> runOnProcess(machine, NodeProcess::pause));
        queue.schedule(endDelayMicros, () -> runOnProcess(machine, NodeProcess::resume));
    }

    private static void runOnProcess(Machine machine, Consumer<NodeProcess> action) {
        if (machine.getProcess() != null) {
            action.accept(machine.getProcess());
        }
    }
}
