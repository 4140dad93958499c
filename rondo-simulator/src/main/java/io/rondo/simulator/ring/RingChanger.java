package io.rondo.simulator.ring;

import io.rondo.membership.Membership;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.DiskCopy;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Acts as an operator who adds, decommissions, removes and wipes nodes, restores old disks, and cancels those changes, at random times. At
 * most one node is lost at a time, so that every range can regain a majority.
 */
public final class RingChanger {
    private static final int MAX_MACHINE_COUNT = 9;
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final double OLD_DISK_SHARE = 0.3;
    private static final long MAX_PEER_OUTAGE_MICROS = 10_000_000;
    private static final long MIN_RETRY_MICROS = 500_000;
    private static final long REPAIR_INTERVAL_MICROS = 5_000_000;

    /** An administrative request of {@link Membership}. */
    @FunctionalInterface
    private interface AdminRequest {
        void send(Membership membership, int nodeId, Consumer<AdminResult> callback);
    }

    private final Cluster cluster;
    private final MembershipRing ring;
    private final Environment environment;
    private final SeededRandom random;
    private final long meanIntervalMicros;
    private int lostNodeId;
    private boolean isRunning;

    /** Plans about {@code changeCount} changes in {@code durationMicros}. */
    public RingChanger(Cluster cluster, MembershipRing ring, int changeCount, long durationMicros) {
        this.cluster = cluster;
        this.ring = ring;
        this.environment = cluster.getEnvironment();
        this.random = environment.random().split();
        this.meanIntervalMicros = durationMicros / changeCount;
    }

    public void start() {
        isRunning = true;
        scheduleChange(meanIntervalMicros / 4);
        if (random.nextChance(OLD_DISK_SHARE)) {
            scheduleOldDisk();
        }
    }

    /** Starts no further random change. The changes in progress continue. */
    public void stop() {
        isRunning = false;
        repairCluster();
    }

    /** Whether the directory still has a node that is wiped or kept down. */
    public boolean hasLostNode() {
        return ring.getState().findNode(lostNodeId) != null;
    }

    private void scheduleChange(long meanDelayMicros) {
        environment.queue().schedule(random.nextLong(2 * meanDelayMicros), () -> {
            if (isRunning) {
                Node node = random.choose(ring.getState().nodes());
                random.<Runnable>choose(List.of(
                                this::join,
                                this::join,
                                () -> sendRequest(
                                        Membership::decommission, node.id(), RingEvent.DECOMMISSION_ACCEPTED, 1),
                                () -> sendRequest(
                                        Membership::decommission, node.id(), RingEvent.DECOMMISSION_ACCEPTED, 1),
                                this::cancel,
                                this::cancel,
                                () -> remove(node),
                                () -> wipe(node)))
                        .run();
                scheduleChange(meanIntervalMicros);
            }
        });
    }

    private void repairCluster() {
        removeDeadNodes();
        restartNodesWithoutSeeds();
        environment.queue().schedule(REPAIR_INTERVAL_MICROS, this::repairCluster);
    }

    /**
     * A cancelled replacement, or a delayed request of a node that has left, leaves a node in the directory that will never
     * run. The operator removes it, after adding a machine if too few would remain.
     */
    private void removeDeadNodes() {
        ClusterState state = ring.getState();
        for (Node node : state.nodes()) {
            if (!isEnabled(findMachine(node)) && node.state() != NodeState.REMOVING) {
                long leaverCount = state.nodes().stream()
                        .filter(other -> !other.state().isOwner() && isEnabled(findMachine(other)))
                        .count();
                if (cluster.getMachines().stream().filter(Machine::isEnabled).count() - leaverCount
                        < state.replicationFactor()) {
                    cluster.addMachine().start();
                }
                sendRequest(Membership::remove, node.id(), RingEvent.REMOVAL_ACCEPTED, MAX_ATTEMPT_COUNT);
            }
        }
    }

    /**
     * No system can connect a node that the directory does not list to a cluster of which it knows no address. The
     * operator restarts such a node, and only such a node, with the current seeds.
     */
    private void restartNodesWithoutSeeds() {
        for (MembershipNode node : ring.getRunningNodes()) {
            Machine machine = node.getProcess().getMachine();
            if (ring.getState().nodes().stream().map(this::findMachine).noneMatch(machine::equals)
                    && node.getKnownAddresses()
                            .map(address -> MembershipRing.findMachine(cluster, address))
                            .noneMatch(other -> !machine.equals(other) && isEnabled(other))) {
                environment.trace().log(machine, "knows no enabled machine, and gets new seeds");
                machine.crash(Machine.CrashKind.KILL);
                machine.start();
            }
        }
    }

    private @Nullable Machine findMachine(Node node) {
        return MembershipRing.findMachine(cluster, node.getAddress());
    }

    private static boolean isEnabled(@Nullable Machine machine) {
        return machine != null && machine.isEnabled();
    }

    private void join() {
        for (int count = random.nextInt(1, 3);
                count > 0 && cluster.getMachines().size() < MAX_MACHINE_COUNT;
                count--) {
            cluster.countEvent(RingEvent.JOIN_STARTED, 1);
            cluster.addMachine().start();
        }
    }

    private void cancel() {
        List<Node> changing = ring.getState().nodes().stream()
                .filter(node -> node.state() != NodeState.ACTIVE)
                .toList();
        if (!changing.isEmpty()) {
            sendRequest(Membership::cancel, random.choose(changing).id(), RingEvent.CANCEL_ACCEPTED, 1);
        }
    }

    private void remove(Node node) {
        Machine machine = tryToLose(node);
        if (machine != null) {
            machine.setEnabled(false);
            sendRequest(Membership::remove, node.id(), RingEvent.REMOVAL_ACCEPTED, 1);
            superviseRemoval(node.id(), machine, random.nextBoolean());
        }
    }

    /** Restarts the node if it is not being removed, and at a random time if {@code isReturning}. */
    private void superviseRemoval(int nodeId, Machine machine, boolean isReturning) {
        environment.queue().schedule(random.nextAround(2 * meanIntervalMicros), () -> {
            Node node = ring.getState().findNode(nodeId);
            boolean isRemoved = node == null || node.state() == NodeState.REMOVING;
            if (!isRemoved || (isReturning && isRunning)) {
                cluster.countEvent(RingEvent.REMOVED_NODE_RESTARTED, isRemoved ? 1 : 0);
                machine.setEnabled(true);
                machine.start();
            } else if (node != null) {
                superviseRemoval(nodeId, machine, isReturning);
            }
        });
    }

    private void wipe(Node node) {
        Machine machine = tryToLose(node);
        if (machine != null) {
            cluster.countEvent(RingEvent.NODE_WIPED, 1);
            machine.wipe();
            machine.start();
        }
    }

    private void scheduleOldDisk() {
        environment.queue().schedule(random.nextLong(meanIntervalMicros), () -> {
            List<NodeProcess> processes = cluster.getServingProcesses();
            if (isRunning && !processes.isEmpty()) {
                Machine machine = random.choose(processes).getMachine();
                DiskCopy copy = machine.copyDisk();
                environment
                        .queue()
                        .schedule(
                                random.nextLogUniform(
                                        environment.parameters().getRoundMicros(), 4 * meanIntervalMicros),
                                () -> {
                                    restoreDisk(machine, copy);
                                    scheduleOldDisk();
                                });
            }
        });
    }

    /** A reboot that leaves no trace of the rollback is beyond any check, and is not injected. */
    private void restoreDisk(Machine machine, DiskCopy copy) {
        Node node = ring.getState().findNode(copy.getNodeId());
        if (!isRunning || node == null || !copy.isOutdated() || tryToLose(node) == null) {
            return;
        }
        boolean isReboot = copy.listWitnessIds().anyMatch(peerId -> ring.sharesRange(node.id(), peerId))
                && random.nextChance(0.75);
        machine.restoreDisk(isReboot ? Machine.CrashKind.POWER_LOSS : Machine.CrashKind.KILL);
        machine.start();
        if (random.nextBoolean()) {
            long outageMicros = random.nextBoolean() ? 0 : random.nextLong(MAX_PEER_OUTAGE_MICROS);
            for (NodeProcess peer : cluster.getServingProcesses()) {
                peer.getMachine().crash(Machine.CrashKind.POWER_LOSS);
                environment.queue().schedule(outageMicros, peer.getMachine()::start);
            }
        }
    }

    /** Returns the machine of {@code node} if the cluster can lose it, and then counts it as lost. */
    private @Nullable Machine tryToLose(Node node) {
        Machine machine = findMachine(node);
        NodeProcess process = machine == null ? null : machine.getProcess();
        if (environment.parameters().replicationFactor() == 1
                || hasLostNode()
                || cluster.hasDamagedRows()
                || process == null
                || process.getNodeId() != node.id()) {
            return null;
        }
        lostNodeId = node.id();
        return machine;
    }

    private void sendRequest(AdminRequest request, int nodeId, RingEvent event, int attemptCount) {
        List<MembershipNode> nodes = ring.getRunningNodes();
        if (!nodes.isEmpty()) {
            random.choose(nodes)
                    .execute(membership -> request.send(membership, nodeId, result -> {
                        environment.trace().log("ring", "request for node:", event, nodeId, result);
                        if (result.isAccepted()) {
                            cluster.countEvent(event, 1);
                        } else if (attemptCount < MAX_ATTEMPT_COUNT) {
                            environment.queue().schedule(Math.max(meanIntervalMicros / 5, MIN_RETRY_MICROS), () -> {
                                if (isRunning) {
                                    sendRequest(request, nodeId, event, attemptCount + 1);
                                }
                            });
                        }
                    }));
        }
    }
}
