package io.rondo.verify.fault;

import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** SIGKILL, SIGTERM and SIGSTOP of nodes, zones and the whole cluster. */
public final class ProcessFaults {
    /** Longer than the detection of a lost majority, and than the lag after which peers stop waiting for a replica. */
    static final int LONG_HOLD_MILLIS = 8000;

    private ProcessFaults() {}

    public static void killNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        killNodes(injector, injector.reserveNodes(1, _ -> true, random), FaultInjector.chooseHoldMillis(random));
    }

    public static void pauseNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        pauseNodes(injector, injector.reserveNodes(1, _ -> true, random), FaultInjector.chooseHoldMillis(random));
    }

    public static void stopNodeForLong(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        stopNodes(injector, injector.reserveNodes(1, _ -> true, random), LONG_HOLD_MILLIS, random);
    }

    public static void stopZone(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = chooseZone(random);
        Set<Integer> nodes =
                injector.reserveNodes(Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == zone, random);
        stopNodes(injector, nodes, FaultInjector.chooseHoldMillis(random), random);
    }

    /** Stops a zone and one more node, so that exactly that node's ranges have no majority. */
    public static void stopZoneAndNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int zone = chooseZone(random);
        Set<Integer> nodes = new HashSet<>(
                injector.reserveNodes(Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == zone, random));
        nodes.addAll(injector.reserveNodes(1, node -> LocalCluster.getZone(node) != zone, random));
        stopNodes(injector, nodes, LONG_HOLD_MILLIS, random);
    }

    public static void killTwoNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        killNodes(injector, injector.reserveNodes(2, _ -> true, random), 0);
    }

    public static void killAllNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        killNodes(injector, injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random), 0);
        waitForDriver(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    /** A driver's exponential backoff keeps it away for up to the length of the {@code outage} again. */
    static void waitForDriver(Duration outage) throws InterruptedException {
        Thread.sleep(outage.plusMillis(LONG_HOLD_MILLIS / 2));
    }

    public static void restartNodeGracefully(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        restartNodesGracefully(injector, injector.reserveNodes(1, _ -> true, random));
    }

    static void restartNodesGracefully(FaultInjector injector, Set<Integer> nodes)
            throws IOException, InterruptedException {
        injector.recordFault(
                "graceful restart",
                Fault.Effect.DEGRADED,
                nodes,
                () -> injector.getCluster().runCommand("restart", "--graceful", "--node", nodes),
                () -> {},
                () -> {});
        injector.releaseNodes(nodes);
    }

    /** Kills a node again and again while it replays its journal, announces its restart and catches up. */
    public static void killNodeDuringRestart(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> nodes = injector.reserveNodes(1, _ -> true, random);
        injector.recordFault(
                "kill during restart",
                Fault.Effect.DEGRADED,
                nodes,
                () -> cluster.runCommand("kill", "--node", nodes),
                () -> {
                    for (int count = random.nextInt(1, 4); count > 0; count--) {
                        cluster.runCommand("restart", "--no-wait", "--node", nodes);
                        Thread.sleep(random.nextInt(500, 2500));
                    }
                },
                () -> cluster.runCommand("restart", "--node", nodes));
        injector.releaseNodes(nodes);
    }

    static int chooseZone(RandomGenerator random) {
        return random.nextInt(LocalCluster.ZONE_COUNT) + 1;
    }

    private static void stopNodes(FaultInjector injector, Set<Integer> nodes, int holdMillis, RandomGenerator random)
            throws IOException, InterruptedException {
        if (random.nextInt(3) == 0) {
            pauseNodes(injector, nodes, holdMillis);
        } else {
            killNodes(injector, nodes, holdMillis);
        }
    }

    static void killNodes(FaultInjector injector, Set<Integer> nodes, int holdMillis)
            throws IOException, InterruptedException {
        signalNodes(injector, "kill", "restart", nodes, holdMillis);
        injector.releaseNodes(nodes);
    }

    private static void pauseNodes(FaultInjector injector, Set<Integer> nodes, int holdMillis)
            throws IOException, InterruptedException {
        signalNodes(injector, "pause", "resume", nodes, holdMillis);
        injector.releaseNodes(nodes);
    }

    static void signalNodes(
            FaultInjector injector, String command, String healCommand, Set<Integer> nodes, int holdMillis)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        injector.recordFault(
                command,
                Fault.Effect.DOWN,
                nodes,
                () -> cluster.runCommand(command, "--node", nodes),
                () -> Thread.sleep(holdMillis),
                () -> cluster.runCommand(healCommand, "--node", nodes));
    }
}
