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
        BitSet ranges = findRanges();
        if (ranges.isEmpty() && lostIds.size() > 0) {
            return "every range has a majority without the nodes " + lostIds + "; use 'remove', which loses nothing";
        }
        for (int range : ranges.stream().toArray()) {
            if (state.getReplicas(range).stream().allMatch(this::isLost)) {
                return "range " + range + " has lost all of its replicas " + state.getReplicas(range)
                        + ", so it has no survivor";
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

    BitSet findRanges() {
        BitSet ranges = new BitSet();
        IntStream.range(0, state.topology().ranges().getCount())
                .filter(this::needsRecovery)
                .forEach(ranges::set);
        return ranges;
    }

    /**
     * Chooses the most complete replica of each range that lacks a majority. A joiner or leaver is chosen only if no
     * replica has a whole copy. {@code replies} are by node ID.
     */
    List<RangeLoss> selectSurvivors(Map<Integer, SurveyReply> replies) {
        Ranges ranges = state.topology().ranges();
        Comparator<RangeLoss> survivorOrder = Comparator.comparing((RangeLoss loss) -> !loss.isPartial())
                .thenComparing(loss -> state.getReplicas(loss.range()).contains(loss.survivorId()))
                .thenComparingLong(RangeLoss::completeMicros)
                .thenComparingInt(loss -> -loss.survivorId());
        Map<Integer, RangeLoss> losses = new TreeMap<>();
        replies.forEach((nodeId, reply) -> {
            for (RangeStatus status : reply.statuses()) {
                int range = status.range();
                if (state.topology().getPlacement(range).isHolder(nodeId) && needsRecovery(range)) {
                    RangeLoss loss = new RangeLoss(
                            range,
                            ranges.getFirstToken(range),
                            ranges.getLastToken(range),
                            nodeId,
                            status.hasRows() ? status.completeMicros() : RangeLoss.PARTIAL,
                            status.pendingCount());
                    losses.merge(range, loss, BinaryOperator.maxBy(survivorOrder));
                }
            }
        });
        return List.copyOf(losses.values());
    }

    void forceRanges(StateEditor editor, List<RangeLoss> losses, long lossMicros) {
        for (RangeLoss loss : losses) {
            editor.setPlacement(loss.range(), Placement.createStable(editor.getEpoch(), NodeSet.of(loss.survivorId())));
        }
        state.nodes().stream()
                .filter(node -> lostIds.contains(node.id()))
                .forEach(node -> editor.putNode(node.withState(NodeState.REMOVING)));
        editor.addLoss(lossMicros, lostIds, findRanges());
    }

    /** A move can return to its source set, except from cleanup, and from a joint phase of the metadata range itself. */
    private boolean needsRecovery(int range) {
        Placement placement = state.topology().getPlacement(range);
        boolean isMetadata = range == state.topology().ranges().getMetadataRange();
        boolean needsTarget = placement.phase() == Placement.Phase.CLEANUP
                || (isMetadata && placement.phase() == Placement.Phase.JOINT);
        return damagedRanges.get(range)
                || lacksMajority(placement.source())
                || (needsTarget && lacksMajority(placement.target()));
    }

    private boolean lacksMajority(NodeSet replicas) {
        return 2 * replicas.stream().filter(this::isLost).count() >= replicas.size();
    }

    private boolean isLost(int nodeId) {
        return lostIds.contains(nodeId) || state.topology().isLost(nodeId);
    }
}
