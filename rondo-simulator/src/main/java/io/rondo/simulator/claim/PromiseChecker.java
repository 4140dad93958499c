package io.rondo.simulator.claim;

import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.DelegatedRead;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** No reply of a node contradicts or omits an earlier vote, promise, acceptance, fence or notice, even after a restart. */
final class PromiseChecker implements ClaimChecker {
    private static final class TxnPromises {
        @Nullable
        Long voteMicros;

        Ballot promised = Ballot.ZERO;

        @Nullable
        Ballot accepted;
    }

    private static final class RangePromises {
        final Map<Integer, Integer> incarnationsByNodeId = new HashMap<>();
        long fenceMicros = Long.MIN_VALUE;
        int fenceEpoch;

        boolean excludes(TxnId id) {
            return id.micros() < fenceMicros
                    || id.getEpoch() < fenceEpoch
                    || id.getIncarnation() < incarnationsByNodeId.getOrDefault(id.getNodeId(), 0);
        }
    }

    private final Ranges ranges;
    private final Quorums quorums;
    private final ReceivedRequests requests;
    private final Trace trace;
    private final Map<NodeRef, TxnPromises> txnPromises = new HashMap<>();
    private final Map<NodeRange, RangePromises> rangePromises = new HashMap<>();

    PromiseChecker(Ranges ranges, Quorums quorums, ReceivedRequests requests, Trace trace) {
        this.ranges = ranges;
        this.quorums = quorums;
        this.requests = requests;
        this.trace = trace;
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        int nodeId = sender.getNodeId();
        boolean isConsistent = switch (message) {
            case Vote vote -> vote.votes().stream().allMatch(part -> recordVote(sender, vote.id(), part));
            case Accepted reply ->
                reply.dependencies().stream()
                        .allMatch(part ->
                                recordAcceptance(getPromises(nodeId, reply.id(), part.token()), reply.ballot()));
            case Promise reply -> reply.tokens().stream().allMatch(part -> recordPromise(nodeId, reply, part));
            case ProbeReply _
            when requests.findCurrentRequest() instanceof Probe probe ->
                probe.epoch() >= getPromises(nodeId, ranges.getRange(probe.firstToken())).fenceEpoch;
            case DelegatedRead read ->
                read.probe().epoch()
                        >= getPromises(nodeId, ranges.getRange(read.probe().firstToken())).fenceEpoch;
            case BarrierReply reply -> recordFence(getPromises(nodeId, reply.range()), reply);
            case NoticeStored reply -> {
                getPromises(nodeId, reply.range())
                        .incarnationsByNodeId
                        .merge(receiverNodeId, reply.incarnation(), Math::max);
                yield true;
            }
            default -> true;
        };
        if (!isConsistent) {
            throw trace.createViolation(Invariant.PROMISES, sender, "contradicts an earlier reply with", message);
        }
    }

    private boolean recordVote(Replica sender, TxnId id, Vote.TokenVote vote) {
        int nodeId = sender.getNodeId();
        TxnPromises promises = getPromises(nodeId, id, vote.token());
        Long previousMicros = promises.voteMicros;
        promises.voteMicros = vote.micros();
        return promises.promised.isZero()
                && (previousMicros == null
                        ? !getPromises(nodeId, ranges.getRange(vote.token())).excludes(id)
                                || requests.mayHaveVotedEarlier(sender, id)
                        : previousMicros == vote.micros());
    }

    private static boolean recordAcceptance(TxnPromises promises, Ballot ballot) {
        promises.accepted = ballot;
        return raiseBallot(promises, ballot);
    }

    private boolean recordPromise(int nodeId, Promise reply, Promise.TokenPromise part) {
        TxnPromises promises = getPromises(nodeId, reply.id(), part.token());
        boolean reportsVote = promises.voteMicros == null
                || part.hasVotedYes() == (promises.voteMicros == reply.id().micros());
        boolean reportsAcceptance = promises.accepted == null
                || (reply.accepted() != null
                        && !promises.accepted.isAfter(reply.accepted().ballot()));
        return raiseBallot(promises, reply.ballot()) && reportsVote && reportsAcceptance;
    }

    private static boolean raiseBallot(TxnPromises promises, Ballot ballot) {
        boolean isAllowed = !promises.promised.isAfter(ballot);
        promises.promised = ballot;
        return isAllowed;
    }

    private static boolean recordFence(RangePromises promises, BarrierReply reply) {
        boolean isAllowed = reply.fenceMicros() >= promises.fenceMicros && reply.epoch() >= promises.fenceEpoch;
        promises.fenceMicros = reply.fenceMicros();
        promises.fenceEpoch = reply.epoch();
        return isAllowed;
    }

    private TxnPromises getPromises(int nodeId, TxnId id, long token) {
        TxnRef ref = new TxnRef(id, token);
        return quorums.mayHaveDropped(nodeId, ref)
                ? new TxnPromises()
                : txnPromises.computeIfAbsent(new NodeRef(nodeId, ref), _ -> new TxnPromises());
    }

    private RangePromises getPromises(int nodeId, int range) {
        return rangePromises.compute(
                new NodeRange(nodeId, range),
                (_, promises) -> promises == null || quorums.mayHaveDropped(nodeId, range, promises.fenceEpoch)
                        ? new RangePromises()
                        : promises);
    }
}
