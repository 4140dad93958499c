package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.LagReply;
import io.rondo.membership.message.ControlMessage.LagRequest;
import io.rondo.membership.message.LagDecrease;
import io.rondo.membership.message.LagLevel;
import io.rondo.membership.runtime.Context;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the {@link LagHistory} of the members, within one epoch. */
final class LagSurvey {
    private final Context context;
    private final int epoch;
    private final LagRequest request;
    private final Map<Integer, LagReply> replies = new TreeMap<>();

    /** @param preparesGaps whether the members store that the next epoch may add gaps */
    LagSurvey(Context context, LagHistory ownHistory, boolean preparesGaps) {
        this.context = context;
        epoch = context.getState().getEpoch();
        request = new LagRequest(context.host.random().nextLong(), preparesGaps ? epoch : 0);
        replies.put(context.getNodeId(), ownHistory.createReply(request));
    }

    int getEpoch() {
        return epoch;
    }

    void sendRequests() {
        context.sendToAll(
                context.getState().nodes().stream()
                        .filter(node -> !hasReply(node.id()))
                        .toList(),
                request);
    }

    void addReply(int nodeId, LagReply reply) {
        if (reply.requestId() == request.requestId()) {
            replies.put(nodeId, reply);
        }
    }

    boolean hasReply(int nodeId) {
        return replies.containsKey(nodeId);
    }

    /** Whether gaps that this node does not know may have been committed, or may still be. */
    boolean mayHavePendingGaps() {
        return replies.values().stream().anyMatch(reply -> reply.preparedEpoch() >= epoch);
    }

    List<LagLevel> getLevels() {
        return replies.values().stream()
                .flatMap(reply -> reply.levels().stream())
                .map(this::applyDecreases)
                .toList();
    }

    /** A node that was down has missed the decreases that its peers have seen. */
    private LagLevel applyDecreases(LagLevel level) {
        long lagMicros = replies.values().stream()
                .flatMap(reply -> reply.decreases().stream())
                .filter(decrease ->
                        decrease.clusterMicros() > level.sinceMicros() + LagHistory.MAX_DETECTION_DELAY_MICROS)
                .mapToLong(LagDecrease::lagMicros)
                .reduce(level.lagMicros(), Math::min);
        return new LagLevel(level.sinceMicros(), lagMicros);
    }
}
