package io.rondo.verify.fault;

import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults of the traffic between nodes. {@code heal} ends them all, so one sequence at most may hold these. */
public final class NetworkFaults {
    private NetworkFaults() {}

    public static void isolateNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        partitionNodes(injector, injector.chooseNodes(1, random), false, FaultInjector.chooseHoldMillis(random));
    }

    /** Loses what one node sends, or what it receives. */
    public static void isolateNodeOneWay(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int count =
                random.nextBoolean() ? 1 : injector.getCluster().getMembers().size() - 1;
        partitionNodes(injector, injector.chooseNodes(count, random), true, FaultInjector.chooseHoldMillis(random));
    }

    public static void splitCluster(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        Set<Integer> nodes =
                injector.chooseNodes(injector.getCluster().getMembers().size() / 2, random);
        partitionNodes(injector, nodes, random.nextBoolean(), ProcessFaults.LONG_HOLD_MILLIS);
    }

    public static void isolateZone(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = ProcessFaults.chooseZone(random);
        Set<Integer> nodes = injector.getCluster().getMembers().keySet().stream()
                .filter(node -> LocalCluster.getZone(node) == zone)
                .collect(Collectors.toSet());
        partitionNodes(injector, nodes, false, FaultInjector.chooseHoldMillis(random));
    }

    public static void dropMessages(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        degradeNetwork(injector, "loss", List.of("--percent", random.nextInt(1, 30)), random);
    }

    public static void delayMessages(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int roundTripMillis = random.nextInt(2, 120);
        degradeNetwork(
                injector,
                "delay",
                List.of("--rtt-ms", roundTripMillis, "--jitter-ms", random.nextInt(roundTripMillis)),
                random);
    }

    /** Applies {@code command} to one node or to all. */
    private static void degradeNetwork(
            FaultInjector injector, String command, List<Object> options, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        boolean oneNode = random.nextBoolean();
        Set<Integer> nodes = injector.chooseNodes(oneNode ? 1 : Integer.MAX_VALUE, random);
        Object[] arguments = Stream.concat(options.stream(), oneNode ? Stream.of("--node", nodes) : Stream.empty())
                .toArray();
        injector.recordFault(
                command + " " + options,
                Fault.Effect.DEGRADED,
                nodes,
                () -> cluster.runCommand(command, arguments),
                () -> Thread.sleep(FaultInjector.chooseHoldMillis(random)),
                cluster::healFaults);
    }

    private static void partitionNodes(FaultInjector injector, Set<Integer> nodes, boolean oneWay, int holdMillis)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> others = new HashSet<>(cluster.getMembers().keySet());
        others.removeAll(nodes);
        // The smaller side counts as impaired.
        injector.recordFault(
                oneWay ? "one-way partition" : "partition",
                Fault.Effect.ISOLATED,
                others.size() < nodes.size() ? others : nodes,
                () -> cluster.runCommand("partition", "--nodes", nodes, "--one-way=" + oneWay),
                () -> Thread.sleep(holdMillis),
                cluster::healFaults);
    }
}
