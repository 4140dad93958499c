package io.rondo.verify.fault;

import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Nodes that restart at other addresses, while the driver stays connected. */
public final class AddressFaults {
    /** Longer than a node needs to replace one that is down. */
    private static final int REPLACEMENT_HOLD_MILLIS = 10_000;

    private AddressFaults() {}

    /** Restarts a node or a zone at unused addresses. */
    public static void moveNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = ProcessFaults.chooseZone(random);
        Set<Integer> nodes = injector.reserveNodes(
                random.nextBoolean() ? 1 : Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == zone, random);
        restartAtOtherAddresses(injector, nodes, nodes.size(), random);
    }

    /** Stops all nodes, and restarts each at the address of another. */
    public static void shuffleAllNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        restartAtOtherAddresses(injector, injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random), 0, random);
    }

    /** Stops all nodes, and restarts them at unused addresses, except for one at which the driver can find the cluster. */
    public static void moveAllNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        Set<Integer> nodes = injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random);
        restartAtOtherAddresses(injector, nodes, nodes.size() - 1, random);
    }

    /** Starts a wiped node at the address of a stopped node of another zone, which must keep its identity. */
    public static void startEmptyNodeInWrongZone(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        ClusterMonitor monitor = injector.getMonitor();
        int stopped = injector.reserveNodes(1, _ -> true, random).iterator().next();
        int wiped = injector.reserveNodes(
                        1, node -> LocalCluster.getZone(node) != LocalCluster.getZone(stopped), random)
                .iterator()
                .next();
        Set<Integer> nodes = Set.of(stopped, wiped);
        int stoppedId = monitor.readIdentity(stopped);
        int wipedId = monitor.readIdentity(wiped);
        String wipedHost = cluster.getHost(wiped);
        injector.recordFault(
                "empty node " + wiped + " at the address of node " + stopped,
                Fault.Effect.DEGRADED,
                nodes,
                () -> {
                    cluster.runCommand("kill", "--node", stopped);
                    cluster.runCommand("wipe", "--node", wiped);
                    cluster.runCommand("set-address", "--node", wiped, "--addresses", cluster.getHost(stopped));
                    cluster.runCommand("restart", "--node", wiped, "--no-wait");
                },
                () -> Thread.sleep(REPLACEMENT_HOLD_MILLIS),
                () -> {
                    cluster.setHost(wiped, wipedHost);
                    cluster.runCommand("restart", "--node", nodes);
                    monitor.waitUntilRejoined(wiped, wipedId);
                });
        if (monitor.readIdentity(stopped) != stoppedId) {
            throw new IOException("node " + stopped + " was replaced by an empty node of another zone");
        }
        injector.releaseNodes(nodes);
    }

    private static void restartAtOtherAddresses(
            FaultInjector injector, Set<Integer> nodes, int unusedCount, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        List<Integer> order = new ArrayList<>(nodes);
        Collections.shuffle(order, random);
        List<String> hosts = new ArrayList<>();
        for (int index = 0; index < order.size(); index++) {
            hosts.add(
                    index < unusedCount
                            ? cluster.allocateHost()
                            : cluster.getHost(order.get((index + 1) % order.size())));
        }
        injector.recordFault(
                "move " + order + " to " + hosts,
                Fault.Effect.DOWN,
                nodes,
                () -> cluster.runCommand("kill", "--node", nodes, "--reboot"),
                () -> {
                    for (int index = 0; index < order.size(); index++) {
                        cluster.setHost(order.get(index), hosts.get(index));
                    }
                },
                () -> cluster.runCommand("restart", "--node", nodes));
        // The next fault may leave no address that the driver knew before this one.
        injector.waitUntilDriverIsConnected();
        injector.releaseNodes(nodes);
    }
}
