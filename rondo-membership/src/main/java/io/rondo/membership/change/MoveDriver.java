package io.rondo.membership.change;

import static io.rondo.protocol.Invariants.checkState;

import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.membership.message.ControlMessage.ProgressRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.runtime.Scheduler;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gathers statuses and publishes the next epoch, in rounds, until the ring has reached its plan. The first live
 * metadata replica drives, and the others follow if nothing happens. Any number may drive at once, because a step is a
 * compare-and-set on the epoch that it was computed from.
 */
public final class MoveDriver {
    private static final long MIN_ROUND_INTERVAL_MICROS = 50_000;
    private static final long MAX_ROUND_INTERVAL_MICROS = 1_000_000;
    private static final long REPLY_TIMEOUT_MICROS = 500_000;
    private static final long TAKEOVER_DELAY_MICROS = 5_000_000;
    /** Pending nodes are planned once no other has registered for this long. */
    private static final long JOIN_QUIET_MICROS = 3_000_000;

    private static final long MAX_JOIN_DELAY_MICROS = 30_000_000;

    /** Exceeds the 10 s for which the engines still serve a node that has left. */
    private static final long DRAIN_MICROS = 15_000_000;

    private record JointPhase(int epoch, long startMicros) {}

    private final Context context;
    private final Register register;
    private final Liveness liveness;
    private final int maxLearnersPerNode;
    private final Set<Integer> awaitedNodeIds = new HashSet<>();
    private Map<Integer, JointPhase> jointPhases = Map.of();
    private Map<Integer, Long> pendingSinceMicros = Map.of();
    private ReplicaProgress progress = new ReplicaProgress(0);
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private long epochStartMicros;
    private List<UUID> departedHostIds = List.of();
    private long lastDepartureMicros;
    private long roundIntervalMicros;
    private boolean isWriting;

    public MoveDriver(Context context, Register register, Liveness liveness, int maxLearnersPerNode) {
        this.context = context;
        this.register = register;
        this.liveness = liveness;
        this.maxLearnersPerNode = maxLearnersPerNode;
    }

    public void onStateChange(ClusterState state) {
        timer.cancel();
        awaitedNodeIds.clear();
        progress = new ReplicaProgress(state.getEpoch());
        if (!departedHostIds.equals(state.departedHostIds())) {
            departedHostIds = state.departedHostIds();
            lastDepartureMicros = context.getNowMicros();
        }
        if (state.getMetadataPlacement().isHolder(context.getNodeId())) {
            epochStartMicros = context.getNowMicros();
            roundIntervalMicros = MIN_ROUND_INTERVAL_MICROS;
            recordStartTimes(state);
            if (!state.isStable() || state.drainingRelease().isPresent()) {
                scheduleRound();
            }
        }
    }

    public void onReply(Envelope envelope, ProgressReply reply) {
        if (progress.add(envelope.nodeId(), reply)
                && awaitedNodeIds.remove(envelope.nodeId())
                && awaitedNodeIds.isEmpty()) {
            finishRound();
        }
    }

    private void recordStartTimes(ClusterState state) {
        Map<Integer, JointPhase> phases = new HashMap<>();
        for (int range = 0; range < state.topology().ranges().getCount(); range++) {
            Placement placement = state.topology().getPlacement(range);
            if (placement.phase() == Placement.Phase.JOINT) {
                JointPhase known = jointPhases.get(range);
                phases.put(
                        range,
                        known != null && known.epoch == placement.epoch()
                                ? known
                                : new JointPhase(placement.epoch(), epochStartMicros));
            }
        }
        jointPhases = phases;
        pendingSinceMicros = state.nodes().stream()
                .filter(node -> node.state() == NodeState.PENDING)
                .collect(Collectors.toMap(
                        Node::id, node -> pendingSinceMicros.getOrDefault(node.id(), epochStartMicros)));
    }

    private void scheduleRound() {
        timer = context.scheduler.schedule(roundIntervalMicros, this::startRound);
        roundIntervalMicros = Math.min(roundIntervalMicros * 3 / 2, MAX_ROUND_INTERVAL_MICROS);
    }

    private void startRound() {
        ClusterState state = context.getState();
        if (isWriting || !shouldDrive(state)) {
            scheduleRound();
            return;
        }
        IntStream movingIds = state.topology().placements().stream()
                .filter(placement -> placement.phase() != Placement.Phase.STABLE)
                .flatMapToInt(placement -> IntStream.concat(placement.source().stream(), placement.target().stream()));
        List<Node> holders = IntStream.concat(
                        movingIds, state.listUploadingLeavers().stream().mapToInt(Node::id))
                .distinct()
                .filter(liveness::isUp)
                .mapToObj(state::getNode)
                .toList();
        holders.forEach(node -> awaitedNodeIds.add(node.id()));
        context.sendToAll(holders, new ProgressRequest(state.getEpoch()));
        timer = context.scheduler.schedule(holders.isEmpty() ? 0 : REPLY_TIMEOUT_MICROS, this::finishRound);
    }

    private boolean shouldDrive(ClusterState state) {
        Placement metadata = state.getMetadataPlacement();
        NodeSet holders = metadata.source().union(metadata.target());
        long rank = holders.stream()
                .filter(nodeId -> nodeId < context.getNodeId() && liveness.isUp(nodeId))
                .count();
        // A node that has just started sees its peers as down, and would cancel their moves.
        return liveness.hasMajority(metadata.source())
                && context.getNowMicros() - epochStartMicros >= rank * TAKEOVER_DELAY_MICROS;
    }

    private void finishRound() {
        timer.cancel();
        awaitedNodeIds.clear();
        scheduleRound();
        ClusterState state = context.getState();
        checkState(
                progress.getEpoch() == state.getEpoch(),
                "the statuses have epoch %s, but the state has epoch %s",
                progress.getEpoch(),
                state.getEpoch());
        StateEditor editor = new StateEditor(context.getRegisteredState(), context.clock.getClusterMicros());
        if (context.getNowMicros() - lastDepartureMicros >= DRAIN_MICROS) {
            editor.clearDrainingRelease();
        }
        new MoveRules(editor, progress, liveness, maxLearnersPerNode).advance(this::isJointStalled);
        if (arePendingNodesDue()) {
            editor.requestPlan();
        }
        if (editor.isChanged()) {
            isWriting = true;
            editor.buildAndEncode(
                    context.host,
                    bytes -> register.compareAndSet(
                            state.getEpoch(),
                            bytes,
                            context.<Boolean>createCallback(
                                    isApplied -> isWriting = false, failure -> isWriting = false)));
        }
    }

    private boolean isJointStalled(int range) {
        JointPhase phase = jointPhases.get(range);
        return phase != null && context.getNowMicros() - phase.startMicros > MoveRules.STALL_TIMEOUT_MICROS;
    }

    private boolean arePendingNodesDue() {
        long nowMicros = context.getNowMicros();
        return pendingSinceMicros.keySet().stream().anyMatch(liveness::isUp)
                && (nowMicros - Collections.max(pendingSinceMicros.values()) >= JOIN_QUIET_MICROS
                        || nowMicros - Collections.min(pendingSinceMicros.values()) >= MAX_JOIN_DELAY_MICROS);
    }
}
