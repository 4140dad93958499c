package io.rondo.simulator.claim;

import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.Message;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** The result of a barrier has the lists and watermarks of a majority, and drains an epoch only if it passes their fences. */
final class BarrierChecker implements ClaimChecker {
    private record Question(Replica asker, Barrier barrier, int nodeId) {}

    private final Quorums quorums;
    private final Trace trace;
    private final Map<Question, List<BarrierReply>> replies = new HashMap<>();

    BarrierChecker(Quorums quorums, Trace trace) {
        this.quorums = quorums;
        this.trace = trace;
    }

    @Override
    public void onReceive(Replica receiver, int senderNodeId, Message message) {
        if (message instanceof BarrierReply reply) {
            Barrier barrier = new Barrier(reply.scope().withoutDigest(), reply.micros());
            replies.computeIfAbsent(new Question(receiver, barrier, senderNodeId), _ -> new ArrayList<>())
                    .add(reply);
        }
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        if (message instanceof BarrierResult result) {
            Barrier barrier =
                    new Barrier(result.scope().withoutDigest(), result.bound().micros());
            IntPredicate isIncluded =
                    nodeId -> replies.getOrDefault(new Question(sender, barrier, nodeId), List.of()).stream()
                            .anyMatch(reply -> includesReply(result, reply));
            if (!quorums.hasShards(
                    result.range(),
                    result.epoch(),
                    shards -> shards.hasMajority(Quorums.getMask(shards, isIncluded)))) {
                throw trace.createViolation(Invariant.QUORUMS, sender, "sends", result, "without a majority's replies");
            }
        }
    }

    private static boolean includesReply(BarrierResult result, BarrierReply reply) {
        return Set.copyOf(result.witnessed()).containsAll(reply.witnessed())
                && result.watermark().covers(reply.watermark())
                && (result.drainedEpoch() == 0
                        || reply.fenceMicros() <= result.bound().micros());
    }
}
