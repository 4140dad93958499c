package io.rondo.simulator.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.rollback.Observations;
import io.rondo.membership.rollback.RollbackCheck;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.api.DiskEvidence;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.DiskCopy;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeContext;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.core.Invariant;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production {@link RollbackCheck} of one process, and compares its verdict with the truth. It also acts as the
 * operator, who confirms a current disk only if a node that the check waits for is down or lost.
 */
final class DiskCheck implements RollbackCheck.Host {
    private static final long ANSWER_TIMEOUT_MICROS = 300_000;
    private static final long OPERATOR_INTERVAL_MICROS = 500_000;

    private record Question(int incarnation) {}

    private final MembershipRing ring;
    private final MembershipNode node;
    private final NodeProcess process;
    private final Machine machine;
    private final Cluster cluster;
    private final NodeContext context;
    private final boolean hasMarker;
    private final RollbackCheck check;
    private boolean isFinished;

    DiskCheck(MembershipRing ring, MembershipNode node, NodeContext context) {
        this.ring = ring;
        this.node = node;
        this.context = context;
        process = node.getProcess();
        machine = process.getMachine();
        cluster = process.getCluster();
        hasMarker = machine.getMarker() != null;
        check = new RollbackCheck(
                this, context.nodeId(), process.openStorage(context).getRuns(), machine.getMarker());
    }

    void start() {
        check.start();
        scheduleOperator();
    }

    @Override
    public ClusterState getState() {
        return requireNonNull(node.getState());
    }

    /** A simulated rollback always loses a journal record, so the schema is not needed as evidence. */
    @Override
    public long getSchemaVersion() {
        return 0;
    }

    @Override
    public void askPeer(Node peer, Consumer<Optional<RollbackCheck.Answer>> callback) {
        AtomicBoolean isAnswered = new AtomicBoolean();
        Consumer<Optional<RollbackCheck.Answer>> answerOnce = answer -> {
            if (!isAnswered.getAndSet(true)) {
                callback.accept(answer);
            }
        };
        schedule(ANSWER_TIMEOUT_MICROS, () -> answerOnce.accept(Optional.empty()));
        Machine peerMachine = MembershipRing.findMachine(cluster, peer.getAddress());
        if (peerMachine == null) {
            return;
        }
        cluster.getNetwork().send(new Packet(machine, peerMachine, new Question(context.incarnation())), () -> {
            DiskCheck peerCheck = findCheck(peer);
            if (peerCheck == null) {
                schedule(0, () -> answerOnce.accept(Optional.empty()));
            } else {
                peerCheck.schedule(0, () -> {
                    RollbackCheck.Answer answer = peerCheck.createAnswer(context);
                    cluster.getNetwork()
                            .send(
                                    new Packet(peerMachine, machine, answer),
                                    () -> schedule(0, () -> answerOnce.accept(Optional.of(answer))));
                });
            }
        });
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
        process.schedule(delayMicros, task);
    }

    /** An old disk stays idle, since the claim checkers would object to its lost replies. Scenarios cover its survey. */
    @Override
    public void onEvidence(DiskEvidence evidence) {
        if (process.isServing()) {
            process.runAfterTopologies(
                    () -> process.getLoops().forEach(loop -> loop.execute(engine -> engine.setDiskEvidence(evidence))));
        } else if (machine.findRestoredCopy() == null) {
            process.startEngines(context, getState().topology(), evidence);
        }
    }

    @Override
    public void fetchAwaitedPeerIds(Consumer<Set<Integer>> callback) {
        Set<Integer> peerIds = new TreeSet<>();
        AtomicInteger remainingCount = new AtomicInteger(process.getLoops().size());
        if (process.getLoops().isEmpty()) {
            schedule(0, () -> callback.accept(peerIds));
        }
        process.runAfterTopologies(() -> process.getLoops()
                .forEach(loop -> loop.execute(engine -> {
                    peerIds.addAll(engine.listAwaitedPeerIds());
                    if (remainingCount.decrementAndGet() == 0) {
                        schedule(0, () -> callback.accept(peerIds));
                    }
                })));
    }

    @Override
    public void onDiskCurrent(String proof) {
        cluster.getEnvironment().trace().log(machine, "has a current disk:", proof);
        DiskCopy copy = machine.findRestoredCopy();
        isFinished = true;
        if (process.isServing()) {
            process.trustDisk();
            return;
        } else if (copy == null) {
            process.startEngines(context, getState().topology(), null);
            return;
        }
        Invariant.ROLLBACK.require(
                !hasMarker && copy.listWitnessIds().noneMatch(peerId -> ring.sharesRange(context.nodeId(), peerId)),
                "n%d starts on an old disk: %s",
                context.nodeId(),
                proof);
        // Since the restore, the marker was lost or the witnesses' ranges have moved.
        replaceDisk();
    }

    @Override
    public void onDiskRolledBack(String reason) {
        Invariant.ROLLBACK.require(
                machine.findRestoredCopy() != null, "n%d rejects its current disk: %s", context.nodeId(), reason);
        cluster.countEvent(hasMarker ? RingEvent.OLD_DISK_DETECTED_BY_MARKER : RingEvent.OLD_DISK_DETECTED_BY_PEER, 1);
        replaceDisk();
    }

    private void replaceDisk() {
        schedule(0, () -> {
            machine.wipe();
            machine.start();
        });
    }

    private RollbackCheck.Answer createAnswer(NodeContext asker) {
        Observations observations = process.openStorage(context).getObservations();
        observations.rejectEarlierRuns(asker.nodeId(), asker.incarnation());
        return new RollbackCheck.Answer(
                getState().getEpoch(), getSchemaVersion(), observations.getProgress(asker.nodeId()));
    }

    /** The check of the process that runs as {@code peer}, or null. */
    private @Nullable DiskCheck findCheck(Node peer) {
        Machine peerMachine = MembershipRing.findMachine(cluster, peer.getAddress());
        MembershipNode peerNode = peerMachine == null ? null : ring.findNode(peerMachine);
        DiskCheck peerCheck = peerNode == null ? null : peerNode.getDiskCheck();
        return peerCheck != null && peerCheck.context.nodeId() == peer.id() ? peerCheck : null;
    }

    private void scheduleOperator() {
        schedule(OPERATOR_INTERVAL_MICROS, () -> {
            // The engines report their awaited peers asynchronously, so one may have left the ring since.
            Stream<Node> peers = check.listMissingPeerIds().stream()
                    .flatMap(peerId -> Stream.ofNullable(getState().findNode(peerId)));
            if (machine.findRestoredCopy() == null && peers.anyMatch(peer -> findCheck(peer) == null)) {
                cluster.countEvent(RingEvent.DISK_CONFIRMED, 1);
                check.confirmDisk();
            } else if (!isFinished) {
                scheduleOperator();
            }
        });
    }
}
