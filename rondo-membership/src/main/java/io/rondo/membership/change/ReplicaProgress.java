package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.RangeStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The range statuses that count towards advancing one epoch. */
final class ReplicaProgress {
    private record Replica(int range, int nodeId) {}

    private final int epoch;
    private final Map<Replica, RangeStatus> statuses = new HashMap<>();
    private final BitSet answeringNodeIds = new BitSet();

    ReplicaProgress(int epoch) {
        this.epoch = epoch;
    }

    int getEpoch() {
        return epoch;
    }

    /**
     * Records {@code reply}, unless it was taken in an older epoch, when the node may have held an older copy.
     *
     * @return whether it counts
     */
    boolean add(int nodeId, ProgressReply reply) {
        if (reply.epoch() < epoch) {
            return false;
        }
        answeringNodeIds.set(nodeId);
        reply.statuses().forEach(status -> statuses.put(new Replica(status.range(), nodeId), status));
        return true;
    }

    boolean hasAnswered(int nodeId) {
        return answeringNodeIds.get(nodeId);
    }

    boolean hasRows(int range, int nodeId) {
        RangeStatus status = statuses.get(new Replica(range, nodeId));
        return status != null && status.hasRows();
    }

    boolean hasDrained(int range, int nodeId, int placementEpoch) {
        RangeStatus status = statuses.get(new Replica(range, nodeId));
        return status != null && status.drainedEpoch() >= placementEpoch;
    }

    boolean hasMajorityDrained(int range, NodeSet replicas, int placementEpoch) {
        return replicas.stream()
                        .filter(nodeId -> hasDrained(range, nodeId, placementEpoch))
                        .count()
                > replicas.size() / 2;
    }
}
