package io.rondo.verify.fault;

import io.rondo.verify.Tasks;
import io.rondo.verify.Tasks.Task;
import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** Joins and removals. By themselves they justify no failed request. */
public final class RingFaults {
    private static final int MAX_NODE_COUNT = 7;
    /** A node starts in about a second, and its ranges start to move three seconds after it has registered. */
    private static final int MAX_INTERRUPTION_DELAY_MILLIS = 7000;

    private static final int POLL_INTERVAL_MILLIS = 50;
    private static final Task NOTHING = () -> {};

    private RingFaults() {}

    /** Adds nodes, or decommissions one. */
    public static void resizeRing(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        Set<Integer> leaver = reserveLeaver(injector, random);
        if (leaver.isEmpty()) {
            Set<Integer> joiners = reserveJoiners(injector, random);
            addNodes(injector, joiners);
            injector.releaseNodes(joiners);
        } else {
            removeNode(injector, leaver);
        }
    }

    /** Kills or pauses a node while it joins, or removes a node that is dead. */
    public static void resizeRingWithFailure(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        Set<Integer> leaver = reserveLeaver(injector, random);
        if (!leaver.isEmpty()) {
            injector.recordFault(
                    "kill for good",
                    Fault.Effect.DOWN,
                    leaver,
                    () -> injector.getCluster().runCommand("kill", "--node", leaver),
                    NOTHING,
                    () -> removeNode(injector, leaver));
            return;
        }
        Set<Integer> joiners = reserveJoiners(injector, random);
        int targetNode = Collections.min(joiners);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> join = Tasks.submitTask(executor, () -> addNodes(injector, joiners));
            while (!join.isDone() && !injector.getCluster().isRunning(targetNode)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            Thread.sleep(random.nextInt(MAX_INTERRUPTION_DELAY_MILLIS));
            boolean pause = random.nextBoolean();
            ProcessFaults.signalNodes(
                    injector,
                    pause ? "pause" : "kill",
                    pause ? "resume" : "restart",
                    Set.of(targetNode),
                    FaultInjector.chooseHoldMillis(random));
            Tasks.awaitAll(List.of(join));
        }
        injector.releaseNodes(joiners);
    }

    /** Replaces a live node by one of another weight. */
    public static void replaceLiveNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> joiner = injector.reserveNewNodes(1);
        int zone = LocalCluster.getZone(Collections.min(joiner));
        Set<Integer> leaver = injector.reserveNodes(1, node -> LocalCluster.getZone(node) == zone, random);
        String weight = "weight=" + (random.nextBoolean() ? 0.5 : 3);
        injector.markLeaving(leaver);
        injector.recordFault(
                "replace",
                Fault.Effect.NONE,
                leaver,
                NOTHING,
                () -> cluster.runCommand("add", "--replace", leaver, "--set", weight),
                () -> leaver.forEach(cluster::removeMember));
        injector.releaseNodes(joiner);
    }

    /** Reserves a node whose zone has another, or none if the ring is to grow. */
    private static Set<Integer> reserveLeaver(FaultInjector injector, RandomGenerator random) throws IOException {
        Set<Integer> members = injector.getCluster().getMembers().keySet();
        if (members.size() < MAX_NODE_COUNT && random.nextInt(2) == 0) {
            return Set.of();
        }
        return injector.reserveNodes(
                1,
                node -> members.stream()
                                .filter(other -> LocalCluster.getZone(other) == LocalCluster.getZone(node))
                                .count()
                        > 1,
                random);
    }

    private static Set<Integer> reserveJoiners(FaultInjector injector, RandomGenerator random) throws IOException {
        return injector.reserveNewNodes(random.nextInt(LocalCluster.ZONE_COUNT) + 1);
    }

    /** A command that another fault interrupts is repeated only if it has started no node. */
    private static void addNodes(FaultInjector injector, Set<Integer> joiners)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Task add = () -> {
            if (!Files.exists(cluster.getNodeDirectory(Collections.min(joiners)))) {
                cluster.runCommand("add", "--nodes", joiners.size());
            }
        };
        injector.recordFault(
                "join",
                Fault.Effect.NONE,
                joiners,
                NOTHING,
                () -> injector.getMonitor().retryUntilDone(add),
                injector.getMonitor()::waitUntilStable);
    }

    private static void removeNode(FaultInjector injector, Set<Integer> leaver)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        injector.markLeaving(leaver);
        injector.recordFault(
                "remove",
                Fault.Effect.NONE,
                leaver,
                NOTHING,
                () -> injector.getMonitor().retryUntilDone(() -> cluster.runCommand("remove", "--node", leaver)),
                () -> leaver.forEach(cluster::removeMember));
    }
}
