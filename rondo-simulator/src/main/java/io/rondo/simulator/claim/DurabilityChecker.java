package io.rondo.simulator.claim;

import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.OutcomeDecided;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Progress;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.message.StoreParts;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A reply leaves only once the records of its request are synced, and a report of completeness once its record is. */
final class DurabilityChecker implements ClaimChecker {
    /** Identifies a reply, and the request or step that causes it. */
    private record Claim(Replica replica, Class<?> type, Object subject, Object detail) {}

    private final Trace trace;
    private final Map<Claim, Long> requiredPositions = new HashMap<>();
    private final Set<List<Object>> completedRanges = new HashSet<>();

    DurabilityChecker(Trace trace) {
        this.trace = trace;
    }

    @Override
    public void onHandled(Replica receiver, int senderNodeId, Message message) {
        Claim claim = switch (message) {
            case PreAccept request -> new Claim(receiver, Vote.class, request.id(), senderNodeId);
            // Below the watermark, the acceptance of a coordinator's own invalidation has no record.
            case Accept request
            when !request.value().equals(new Acceptance(Ballot.ZERO, Acceptance.INVALID)) ->
                new Claim(
                        receiver, Accepted.class, request.id(), request.value().ballot());
            case Recover request -> new Claim(receiver, Promise.class, request.id(), request.ballot());
            case Barrier request -> new Claim(receiver, BarrierReply.class, request.range(), request.micros());
            case RestartNotice request ->
                new Claim(
                        receiver,
                        NoticeStored.class,
                        request.range(),
                        List.of(senderNodeId, request.notice().incarnation()));
            default -> null;
        };
        if (claim != null) {
            requiredPositions.putIfAbsent(claim, receiver.getEndPosition());
        }
        // A coordinator has already stored and acknowledged the whole outcome when its own copy arrives.
        boolean isOwnOutcome = senderNodeId == receiver.getNodeId() && !(message instanceof StoreParts);
        if ((message instanceof StoreOutcome || message instanceof StoreParts || message instanceof OutcomeDecided)
                && !isOwnOutcome) {
            Message.ForTransaction request = (Message.ForTransaction) message;
            for (long token : request.getDestinationTokens()) {
                requiredPositions.putIfAbsent(
                        new Claim(receiver, OutcomeStored.class, new TxnRef(request.id(), token), senderNodeId),
                        receiver.getEndPosition());
            }
        }
    }

    @Override
    public void onCompletion(Replica replica, int range, Bound complete, int drainedEpoch) {
        // The first completion of an incarnation may repeat the replayed one.
        long position = completedRanges.add(List.of(replica, range)) ? 0 : replica.getEndPosition();
        requiredPositions.putIfAbsent(new Claim(replica, Progress.class, range, complete), position);
        requiredPositions.putIfAbsent(new Claim(replica, RangeStatus.class, range, drainedEpoch), position);
    }

    @Override
    public void onStatus(Replica replica, RangeStatus status) {
        checkSynced(new Claim(replica, RangeStatus.class, status.range(), status.drainedEpoch()), status);
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        Claim claim = switch (message) {
            case Vote reply -> new Claim(sender, Vote.class, reply.id(), receiverNodeId);
            case Accepted reply -> new Claim(sender, Accepted.class, reply.id(), reply.ballot());
            case Promise reply -> new Claim(sender, Promise.class, reply.id(), reply.ballot());
            case BarrierReply reply -> new Claim(sender, BarrierReply.class, reply.range(), reply.micros());
            case NoticeStored reply ->
                new Claim(sender, NoticeStored.class, reply.range(), List.of(receiverNodeId, reply.incarnation()));
            case Progress report -> new Claim(sender, Progress.class, report.range(), report.complete());
            default -> null;
        };
        if (claim != null) {
            checkSynced(claim, message);
        }
        if (message instanceof OutcomeStored reply) {
            for (long token : reply.tokens()) {
                checkSynced(
                        new Claim(sender, OutcomeStored.class, new TxnRef(reply.id(), token), receiverNodeId), reply);
            }
        }
    }

    private void checkSynced(Claim claim, Object report) {
        if (claim.replica().getSyncedPosition() < requiredPositions.getOrDefault(claim, 0L)) {
            throw trace.createViolation(
                    Invariant.DURABILITY, claim.replica(), "sends", report, "before its records are synced");
        }
    }
}
