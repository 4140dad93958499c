package io.rondo.verify.fault;

import io.rondo.verify.Tasks.Task;
import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * In a cluster of three, two nodes acknowledge writes while the third is down. One of the two is then restored to a copy
 * from before those writes, and starts together with the third: a majority that has none of them.
 */
public final class OldDiskFaults {
    private static final int MIN_WRITE_MILLIS = 1000;

    private final FaultInjector injector;
    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final Set<Integer> nodes;
    private final int restoredNode;
    private final int currentNode;
    private final int laggingNode;

    private OldDiskFaults(FaultInjector injector, RandomGenerator random) throws IOException {
        this.injector = injector;
        this.random = random;
        cluster = injector.getCluster();
        nodes = injector.reserveNodes(3, _ -> true, random);
        List<Integer> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        restoredNode = shuffled.get(0);
        currentNode = shuffled.get(1);
        laggingNode = shuffled.get(2);
    }

    public static void restoreWithoutReboot(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        new OldDiskFaults(injector, random).restoreWhileCurrentNodeIsAway(false);
    }

    public static void restoreWithReboot(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        new OldDiskFaults(injector, random).restoreWhileCurrentNodeIsAway(true);
    }

    public static void restoreAfterPowerLoss(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        new OldDiskFaults(injector, random).restoreAndRebootCurrentNode();
    }

    /** All disks are current, so the cluster must resume without an operator. */
    public static void rebootAllNodes(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> nodes = injector.reserveNodes(Integer.MAX_VALUE, _ -> true, random);
        long startNanos = System.nanoTime();
        injector.recordFault(
                "reboot",
                Fault.Effect.DOWN,
                nodes,
                () -> cluster.runCommand("kill", "--reboot", "--node", nodes),
                () -> {},
                () -> cluster.runCommand("restart", "--node", nodes));
        injector.releaseNodes(nodes);
        ProcessFaults.waitForDriver(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    /** The rebooted node runs on the ranges that it does not share with the dead one, until that returns. */
    public static void rebootBesideDeadNode(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        Set<Integer> deadNodes = injector.reserveNodes(1, _ -> true, random);
        Set<Integer> rebootedNodes = injector.reserveNodes(1, _ -> true, random);
        Set<Integer> nodes = new HashSet<>(deadNodes);
        nodes.addAll(rebootedNodes);
        injector.recordFault(
                "reboot beside a dead node",
                Fault.Effect.DEGRADED,
                nodes,
                () -> {
                    cluster.runCommand("kill", "--node", deadNodes);
                    cluster.runCommand("kill", "--reboot", "--node", rebootedNodes);
                    cluster.runCommand("restart", "--no-wait", "--node", rebootedNodes);
                },
                () -> Thread.sleep(2 * ProcessFaults.LONG_HOLD_MILLIS),
                () -> cluster.runCommand("restart", "--node", deadNodes));
        injector.releaseNodes(nodes);
    }

    private void restoreWhileCurrentNodeIsAway(boolean isReboot) throws IOException, InterruptedException {
        boolean isPause = random.nextBoolean();
        restoreDisk(isReboot, () -> cluster.runCommand(isPause ? "pause" : "kill", "--node", currentNode), () -> {
            cluster.runCommand("restart", "--no-wait", "--node", restoredNode);
            cluster.runCommand("restart", "--no-wait", "--node", laggingNode);
            Thread.sleep(2 * ProcessFaults.LONG_HOLD_MILLIS);
            cluster.runCommand(isPause ? "resume" : "restart", "--node", currentNode);
        });
    }

    /** The restored node may quarantine its disk before it has answered the current one, which then needs an operator. */
    private void restoreAndRebootCurrentNode() throws IOException, InterruptedException {
        restoreDisk(true, () -> cluster.runCommand("kill", "--reboot", "--node", currentNode), () -> {
            cluster.runCommand("restart", "--no-wait", "--node", nodes);
            injector.getMonitor().retryUntilDone(() -> cluster.confirmDisk(currentNode));
        });
    }

    private void restoreDisk(boolean isReboot, Task stopCurrentNode, Task startAllNodes)
            throws IOException, InterruptedException {
        int oldId = injector.getMonitor().readIdentity(restoredNode);
        degradeNodes("lag", Set.of(laggingNode), () -> {
            cluster.runCommand("kill", "--node", laggingNode);
            Task restoreCopy = DiskFaults.copyDisk(injector, restoredNode, random);
            Thread.sleep(MIN_WRITE_MILLIS + FaultInjector.chooseHoldMillis(random));
            degradeNodes("old disk", Set.of(restoredNode, currentNode), () -> {
                stopCurrentNode.run();
                cluster.runCommand("kill", "--reboot=" + isReboot, "--node", restoredNode);
                restoreCopy.run();
                startAllNodes.run();
                injector.getMonitor().waitUntilRejoined(restoredNode, oldId);
            });
        });
        injector.releaseNodes(nodes);
        ProcessFaults.waitForDriver(Duration.ofMillis(2 * ProcessFaults.LONG_HOLD_MILLIS));
    }

    private void degradeNodes(String description, Set<Integer> affectedNodes, Task task)
            throws IOException, InterruptedException {
        injector.recordFault(description, Fault.Effect.DEGRADED, affectedNodes, () -> {}, task, () -> {});
    }
}
