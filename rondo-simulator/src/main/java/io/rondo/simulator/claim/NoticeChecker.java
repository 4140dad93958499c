package io.rondo.simulator.claim;

import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.protocol.message.SurveyReply;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A restart notice disowns exactly the votes that the crash lost, apart from settled transactions and those of a survey. A majority holds it
 * before its engine votes, accepts or answers a barrier.
 */
final class NoticeChecker implements ClaimChecker {
    private record Holder(Replica restarted, int range, int nodeId) {}

    private final Ranges ranges;
    private final Quorums quorums;
    private final MemberVotes memberVotes;
    private final ProtocolChecker decisions;
    private final Trace trace;
    private final Set<Holder> holders = new HashSet<>();
    private final Set<Replica> surveyingReplicas = new HashSet<>();
    private final Set<RestartNotice> checkedNotices = new HashSet<>();

    NoticeChecker(Ranges ranges, Quorums quorums, MemberVotes memberVotes, ProtocolChecker decisions, Trace trace) {
        this.ranges = ranges;
        this.quorums = quorums;
        this.memberVotes = memberVotes;
        this.decisions = decisions;
        this.trace = trace;
    }

    @Override
    public void onReceive(Replica receiver, int senderNodeId, Message message) {
        if (message instanceof NoticeStored reply && reply.incarnation() == receiver.getIncarnation()) {
            holders.add(new Holder(receiver, reply.range(), senderNodeId));
        } else if (message instanceof SurveyReply) {
            surveyingReplicas.add(receiver);
        }
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        switch (message) {
            case RestartNotice request when checkedNotices.add(request) -> checkNotice(sender, request);
            case Vote vote ->
                vote.votes()
                        .forEach(part -> checkHandshake(
                                sender,
                                vote,
                                ranges.getRange(part.token()),
                                vote.id().getEpoch()));
            case Accepted reply ->
                reply.dependencies().stream()
                        // The acceptance of a coordinator's own invalidation below the watermark needs no handshake.
                        .filter(part ->
                                !reply.ballot().isZero() || !part.dependencies().equals(Dependencies.NONE))
                        .forEach(part -> checkHandshake(
                                sender,
                                reply,
                                ranges.getRange(part.token()),
                                reply.id().getEpoch()));
            case BarrierReply reply -> checkHandshake(sender, reply, reply.range(), reply.epoch());
            default -> {}
        }
    }

    private void checkNotice(Replica sender, RestartNotice request) {
        for (MemberVotes.MemberVote vote : memberVotes.getVotes()) {
            TxnId id = vote.definition().id();
            if (!request.notice().supersedes(id)
                    || (surveyingReplicas.contains(sender) && !request.notice().disowns(id))
                    || request.notice().disowns(id) != memberVotes.isDurable(vote)) {
                continue;
            }
            for (int index = 0; index < vote.definition().tokens().length; index++) {
                TxnRef ref = new TxnRef(id, vote.definition().tokens()[index]);
                boolean mayBeEvicted =
                        decisions.isSettled(id, ref.token()) || quorums.mayHaveDropped(sender.getNodeId(), ref);
                if (vote.definition().isMember()[index]
                        && ranges.getRange(ref.token()) == request.range()
                        && !(memberVotes.isDurable(vote) && mayBeEvicted)) {
                    throw trace.createViolation(Invariant.NOTICES, sender, "misstates its vote on", ref, "in", request);
                }
            }
        }
    }

    private void checkHandshake(Replica sender, Message reply, int range, int epoch) {
        IntPredicate isHolder =
                nodeId -> nodeId == sender.getNodeId() || holders.contains(new Holder(sender, range, nodeId));
        if (!quorums.hasShards(
                range,
                epoch,
                shards -> shards.hasMajorityAround(
                        shards.getBit(sender.getNodeId()), Quorums.getMask(shards, isHolder)))) {
            throw trace.createViolation(
                    Invariant.NOTICES, sender, "sends", reply, "before a majority holds its notice");
        }
    }
}
