package io.rondo.verify.fault;

import io.rondo.verify.Tasks.Task;
import io.rondo.verify.history.Fault;
import io.rondo.verify.history.Timeline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Runs sequences of faults side by side, and records when each was in effect. A sequence reserves the nodes whose
 * processes it controls, so that two sequences never start or stop the same one.
 */
public final class FaultInjector {
    private static final int MIN_GAP_MILLIS = 200;
    private static final int MAX_GAP_MILLIS = 3500;
    private static final int MIN_HOLD_MILLIS = 300;
    private static final int MAX_HOLD_MILLIS = 4000;

    private final LocalCluster cluster;
    private final ClusterMonitor monitor;
    private final Timeline timeline;
    private final BooleanSupplier isDriverConnected;
    private final List<Fault> faults = new CopyOnWriteArrayList<>();
    private final List<String> incidents = new CopyOnWriteArrayList<>();
    private final Set<Integer> reservedNodes = new HashSet<>();
    private final Set<Integer> joiningOrLeavingNodes = ConcurrentHashMap.newKeySet();
    private final Set<Integer> corruptedNodes = ConcurrentHashMap.newKeySet();

    public FaultInjector(LocalCluster cluster, Timeline timeline, BooleanSupplier isDriverConnected) {
        this.isDriverConnected = isDriverConnected;
        this.cluster = cluster;
        this.monitor = new ClusterMonitor(cluster);
        this.timeline = timeline;
    }

    /** Runs {@code actions} one after another, in shuffled rounds, and starts none after {@code endMicros}. */
    public void runSequence(List<FaultAction> actions, long endMicros, RandomGenerator random)
            throws InterruptedException {
        List<FaultAction> round = new ArrayList<>();
        try {
            while (timeline.getMicros() < endMicros) {
                if (round.isEmpty()) {
                    round.addAll(actions);
                    Collections.shuffle(round, random);
                }
                round.removeLast().injectFault(this, random);
                Thread.sleep(random.nextInt(MIN_GAP_MILLIS, MAX_GAP_MILLIS));
            }
        } catch (IOException e) {
            incidents.add(e.toString());
        }
    }

    /** After every sequence has ended: each member must run, be in a stable ring, and agree with the other replicas. */
    public void checkCluster() throws InterruptedException {
        try {
            checkProcesses(cluster.getMembers().keySet());
            monitor.waitUntilStable();
            for (int node : cluster.getMembers().keySet()) {
                monitor.checkMetrics(node);
            }
        } catch (IOException e) {
            incidents.add(e.toString());
        }
    }

    public List<Fault> getFaults() {
        return faults;
    }

    public List<String> getIncidents() {
        return incidents;
    }

    ClusterMonitor getMonitor() {
        return monitor;
    }

    LocalCluster getCluster() {
        return cluster;
    }

    void waitUntilDriverIsConnected() throws IOException, InterruptedException {
        monitor.retryUntilDone(() -> {
            if (!isDriverConnected.getAsBoolean()) {
                throw new IOException("the driver is not connected to all of " + cluster.getMembers());
            }
        });
    }

    static int chooseHoldMillis(RandomGenerator random) {
        return random.nextInt(MIN_HOLD_MILLIS, MAX_HOLD_MILLIS);
    }

    /** Runs {@code inject}, {@code hold} and {@code heal}, and records their times. */
    void recordFault(String description, Fault.Effect effect, Set<Integer> nodes, Task inject, Task hold, Task heal)
            throws IOException, InterruptedException {
        long startMicros = timeline.getMicros();
        cluster.appendToLog("at " + startMicros + " us: " + description + " " + nodes);
        if (!injectUnlessNodeIsAbsent(inject)) {
            return;
        }
        long injectedMicros = timeline.getMicros();
        long healingMicros = injectedMicros;
        long endMicros = Long.MAX_VALUE;
        try {
            hold.run();
            healingMicros = timeline.getMicros();
            heal.run();
            endMicros = timeline.getMicros();
        } finally {
            // A fault whose command failed never ends.
            faults.add(new Fault(description, effect, nodes, startMicros, injectedMicros, healingMicros, endMicros));
        }
    }

    /** Records that {@code node} may find damage, and rejoin, at any later time. */
    void recordCorruptDisk(int node) {
        long nowMicros = timeline.getMicros();
        if (corruptedNodes.add(node)) {
            faults.add(new Fault(
                    "undetected corruption",
                    Fault.Effect.DEGRADED,
                    Set.of(node),
                    nowMicros,
                    nowMicros,
                    nowMicros,
                    Long.MAX_VALUE));
        }
    }

    Optional<Integer> findNodeWithCorruptDisk() {
        return corruptedNodes.stream().findAny();
    }

    /** A random subset of the members, of at most {@code count} nodes. */
    Set<Integer> chooseNodes(int count, RandomGenerator random) {
        return chooseNodes(count, _ -> true, random);
    }

    /** Reserves up to {@code count} random members that pass {@code filter}, which must still be running. */
    synchronized Set<Integer> reserveNodes(int count, Predicate<Integer> filter, RandomGenerator random)
            throws IOException {
        Set<Integer> nodes = chooseNodes(count, filter.and(node -> !reservedNodes.contains(node)), random);
        reservedNodes.addAll(nodes);
        checkProcesses(nodes);
        return nodes;
    }

    synchronized Set<Integer> reserveNewNodes(int count) throws IOException {
        Set<Integer> nodes = cluster.addMembers(count);
        joiningOrLeavingNodes.addAll(nodes);
        reservedNodes.addAll(nodes);
        return nodes;
    }

    void markLeaving(Set<Integer> nodes) {
        joiningOrLeavingNodes.addAll(nodes);
    }

    synchronized void releaseNodes(Set<Integer> nodes) {
        reservedNodes.removeAll(nodes);
    }

    /**
     * A fault may name a joining node before the cluster directory lists it, or a leaving one after. The command then
     * changes nothing, so the fault is not recorded and excuses no request.
     */
    private boolean injectUnlessNodeIsAbsent(Task inject) throws IOException, InterruptedException {
        try {
            inject.run();
            return true;
        } catch (IOException e) {
            if (joiningOrLeavingNodes.stream()
                    .noneMatch(node -> e.toString().contains("there is no node " + node + ";"))) {
                throw e;
            }
            cluster.appendToLog("not injected: " + e.getMessage());
            return false;
        }
    }

    private Set<Integer> chooseNodes(int count, Predicate<Integer> filter, RandomGenerator random) {
        List<Integer> candidates = new ArrayList<>(cluster.getMembers().keySet());
        Collections.shuffle(candidates, random);
        return candidates.stream().filter(filter).limit(count).collect(Collectors.toSet());
    }

    private void checkProcesses(Set<Integer> nodes) throws IOException {
        for (int node : nodes) {
            if (!cluster.isRunning(node)) {
                incidents.add("node " + node + " exited by itself; see " + cluster.getNodeDirectory(node));
            }
        }
    }
}
