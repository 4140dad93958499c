package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.LossReport.RangeLoss;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.ring.Ranges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which ranges the permanent loss of {@code lostIds} leaves without a majority, and the state that forces them.
 *
 * @param damagedRanges further ranges to force, because their only replica has lost rows
 */
record LossRules(ClusterState state, NodeSet lostIds, BitSet damagedRanges) {
    /** Longer than any request, so that no transaction that had the votes of the lost nodes is still being decided. */
    static final long MIN_DOWN_MICROS = 5_000_000;

    private record Candidate(int nodeId, RangeStatus status) {
        long getCompleteMicros() {
            return status.hasRows() ? status.completeMicros() : RangeLoss.PARTIAL;
        }
    }

    /** A command that names no node concerns the ranges whose only replica reports damage in {@code replies}. */
    static LossRules fromSurvey(ClusterState state, NodeSet lostIds, Map<Integer, SurveyReply> replies) {
        BitSet damagedRanges = new BitSet();
        if (lostIds.size() == 0) {
            replies.forEach((nodeId, reply) -> reply.statuses().stream()
                    .filter(status -> status.completeMicros() == RangeStatus.PARTIAL
                            && state.getReplicas(status.range()).equals(NodeSet.of(nodeId)))
                    .forEach(status -> damagedRanges.set(status.range())));
        }
        return new LossRules(state, lostIds, damagedRanges);
    }

    /** The reason why the ranges must not be forced through the node {@code selfId} now, or null. */
    @Nullable
    String findRefusal(Liveness liveness, int selfId) {
        for (Node node : state.nodes()) {
            if (lostIds.contains(node.id()) && liveness.isUp(node.id())) {
                return node + " is up. If it has replaced a lost node, name that one by its ID";
            } else if (lostIds.contains(node.id()) && liveness.getDownMicros(node.id()) < MIN_DOWN_MICROS) {
                return node + " has been down for less than " + MIN_DOWN_MICROS / 1_000_000 + " s";
            } else if (!isLost(node.id()) && !liveness.isUp(node.id())) {
                return node + " is down; start it, or name it too if it is lost";
            }
        }
        if (!hasEffect() && lostIds.size() > 0) {
            return "every range has a majority without the nodes " + lostIds + "; use 'remove', which loses nothing";
        }
        for (int range : findRanges().stream().toArray()) {
            if (hasNoCopy(range) && listEmptyRangeHosts().isEmpty()) {
                return "range " + range + " has lost all of its replicas " + state.getReplicas(range)
                        + ", and only an active node can recreate it";
            }
        }
        // Without consensus, two nodes could force two different states.
        Node first = getRemainingNodes().getFirst();
        return isMetadataLost() && first.id() != selfId
                ? "the metadata range has no majority, so only " + first + " accepts this command"
                : null;
    }

    List<Node> getRemainingNodes() {
        return state.nodes().stream().filter(node -> !isLost(node.id())).toList();
    }

    boolean isMetadataLost() {
        return needsRecovery(state.topology().ranges().getMetadataRange());
    }

    /**
     * Also true without a range to force, if {@code remove} may never finish. A cleanup can wait for the lost nodes, and so can a
     * transaction that an earlier recovery has to drop.
     */
    boolean hasEffect() {
        boolean mayBlockEarlierRecovery = !state.topology().losses().isEmpty()
                && state.nodes().stream()
                        .anyMatch(node -> lostIds.contains(node.id()) && node.state() == NodeState.REMOVING);
        return !findRanges().isEmpty() || streamBlockedCleanups().findAny().isPresent() || mayBlockEarlierRecovery;
    }

    BitSet findRanges() {
        BitSet ranges = new BitSet();
        IntStream.range(0, state.topology().ranges().getCount())
                .filter(this::needsRecovery)
                .forEach(ranges::set);
        return ranges;
    }

    /**
     * Chooses the most complete replica of each range that lacks a majority. A joiner or leaver is chosen only if no
     * replica has a whole copy. Completeness advances only with barriers, so the last applied write breaks a tie.
     * A range without any copy continues empty. {@code replies} are by node ID.
     */
    List<RangeLoss> selectSurvivors(Map<Integer, SurveyReply> replies) {
        Ranges ranges = state.topology().ranges();
        Comparator<Candidate> survivorOrder = Comparator.comparing(
                        (Candidate each) -> each.getCompleteMicros() != RangeLoss.PARTIAL)
                .thenComparing(each -> state.getReplicas(each.status().range()).contains(each.nodeId()))
                .thenComparingLong(Candidate::getCompleteMicros)
                .thenComparingLong(each -> each.status().appliedBoundMicros())
                .thenComparingInt(each -> -each.nodeId());
        Map<Integer, Candidate> survivors = new TreeMap<>();
        replies.forEach((nodeId, reply) -> {
            for (RangeStatus status : reply.statuses()) {
                int range = status.range();
                if (state.topology().getPlacement(range).isHolder(nodeId) && needsRecovery(range)) {
                    survivors.merge(range, new Candidate(nodeId, status), BinaryOperator.maxBy(survivorOrder));
                }
            }
        });
        List<Node> hosts = listEmptyRangeHosts();
        findRanges().stream()
                .filter(range -> !hosts.isEmpty() && hasNoCopy(range))
                .forEach(range -> survivors.put(
                        range,
                        new Candidate(
                                hosts.get(survivors.size() % hosts.size()).id(),
                                new RangeStatus(range, true, true, 0, RangeLoss.NO_COPY, 0))));
        List<RangeLoss> losses = new ArrayList<>();
        survivors.forEach((range, survivor) -> losses.add(new RangeLoss(
                range,
                ranges.getFirstToken(range),
                ranges.getLastToken(range),
                survivor.nodeId(),
                survivor.getCompleteMicros(),
                survivor.status().pendingCount())));
        return losses;
    }

    private boolean hasNoCopy(int range) {
        Placement placement = state.topology().getPlacement(range);
        return placement.source().union(placement.target()).stream().allMatch(this::isLost);
    }

    private List<Node> listEmptyRangeHosts() {
        return getRemainingNodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .toList();
    }

    void forceRanges(StateEditor editor, List<RangeLoss> losses, long lossMicros) {
        for (RangeLoss loss : losses) {
            editor.setPlacement(loss.range(), Placement.createStable(editor.getEpoch(), NodeSet.of(loss.survivorId())));
        }
        state.nodes().stream()
                .filter(node -> lostIds.contains(node.id()))
                .forEach(node -> editor.putNode(node.withState(NodeState.REMOVING)));
        // As after a cancelled joint phase, one set decides the joint transactions, which have left their evidence in
        // both.
        streamBlockedCleanups().forEach(range -> {
            Placement placement = state.topology().getPlacement(range);
            editor.setPlacement(range, Placement.createStable(placement.epoch(), placement.target()));
        });
        retainLeavers(editor);
        editor.addLoss(lossMicros, lostIds, findRanges());
    }

    /** Cancels the departures that would now leave fewer nodes than the replication factor. */
    private void retainLeavers(StateEditor editor) {
        long ownerCount = editor.getNodes().stream()
                .filter(node -> node.state().isOwner())
                .count();
        editor.getNodes().stream()
                .filter(node -> node.state() == NodeState.LEAVING || node.state() == NodeState.CANCELLED)
                .limit(Math.max(0, state.replicationFactor() - ownerCount))
                .forEach(node -> editor.putNode(node.withState(NodeState.ACTIVE)));
    }

    /** The ranges that serve from their new replicas, and whose cleanup waits for a majority of the old ones. */
    private IntStream streamBlockedCleanups() {
        return IntStream.range(0, state.topology().ranges().dataRangeCount())
                .filter(range -> !needsRecovery(range)
                        && lacksMajority(state.topology().getPlacement(range).source()));
    }

    /** A move can continue on the set that serves. The metadata range needs both sets, since it stores that change itself. */
    private boolean needsRecovery(int range) {
        Placement placement = state.topology().getPlacement(range);
        boolean needsBothSets = range == state.topology().ranges().getMetadataRange()
                && (placement.phase() == Placement.Phase.JOINT || placement.phase() == Placement.Phase.CLEANUP);
        return damagedRanges.get(range)
                || lacksMajority(state.getReplicas(range))
                || (!needsBothSets && mayHaveMovedUnseen(placement))
                || (needsBothSets && (lacksMajority(placement.source()) || lacksMajority(placement.target())));
    }

    /**
     * Without the metadata majority, the state may be stale. Lost nodes may then have ended a joint phase, and accepted writes
     * alone. They cannot have passed one that this state does not show, since that takes a majority of the old replicas.
     */
    private boolean mayHaveMovedUnseen(Placement placement) {
        return placement.phase() == Placement.Phase.JOINT
                && 2 * placement.target().stream().filter(this::isLost).count()
                        > placement.target().size()
                && isMetadataLost();
    }

    private boolean lacksMajority(NodeSet replicas) {
        return 2 * replicas.stream().filter(this::isLost).count() >= replicas.size();
    }

    private boolean isLost(int nodeId) {
        return lostIds.contains(nodeId) || state.topology().isLost(nodeId);
    }
}
