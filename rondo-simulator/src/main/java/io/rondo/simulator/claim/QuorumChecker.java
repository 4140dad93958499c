package io.rondo.simulator.claim;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.AnchorFinished;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.OutcomeDecided;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.message.StoreParts;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.TokenDependencies;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/** Each commit, invalidation and claim of replication rests on the durable replies of a quorum. */
final class QuorumChecker implements ClaimChecker {
    private record Round(Accept request, Set<NodeRef> acceptances) {}

    private final Quorums quorums;
    private final MemberVotes memberVotes;
    private final ProtocolChecker decisions;
    private final Trace trace;

    /** The end of the coordinator's journal after it had handled each yes vote. */
    private final Map<NodeRef, Long> yesVotePositions = new HashMap<>();

    /** By {@link TxnRef#createStateKey}. */
    private final Map<Object, Map<Ballot, Round>> rounds = new HashMap<>();

    private final Map<TxnId, TxnRef> anchors = new HashMap<>();
    private final Set<Object> keysWithoutRecord = new HashSet<>();
    private final Set<TxnRef> refsWithFinishedAnchor = new HashSet<>();
    private final Map<Ballot, Set<NodeRef>> promises = new HashMap<>();
    private final Set<TxnRef> proposedParts = new HashSet<>();
    private final Set<NodeRef> storedOutcomes = new HashSet<>();

    QuorumChecker(Quorums quorums, MemberVotes memberVotes, ProtocolChecker decisions, Trace trace) {
        this.quorums = quorums;
        this.memberVotes = memberVotes;
        this.decisions = decisions;
        this.trace = trace;
    }

    @Override
    public void onReceive(Replica receiver, int senderNodeId, Message message) {
        recordYesVotes(senderNodeId, message, Long.MAX_VALUE);
    }

    @Override
    public void onHandled(Replica receiver, int senderNodeId, Message message) {
        recordYesVotes(senderNodeId, message, receiver.getEndPosition());
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        switch (message) {
            case Accept request -> recordRound(request);
            case Accepted reply -> {
                for (TokenDependencies part : reply.dependencies()) {
                    TxnRef ref = new TxnRef(reply.id(), part.token());
                    requireNonNull(getRounds(ref).get(reply.ballot()))
                            .acceptances()
                            .add(new NodeRef(sender.getNodeId(), ref));
                }
            }
            case Promise reply
            when reply.id().isSliced() ->
                promises.computeIfAbsent(reply.ballot(), _ -> new HashSet<>())
                        .add(new NodeRef(
                                sender.getNodeId(),
                                new TxnRef(reply.id(), reply.tokens().getFirst().token())));
            case AnchorFinished reply -> {
                decisions.checkAnchorFinished(sender, reply.id());
                refsWithFinishedAnchor.add(new TxnRef(reply.id(), reply.token()));
            }
            case StoreOutcome outcome when !outcome.id().isSliced() -> checkAnchoredOutcome(sender, outcome);
            case StoreOutcome _, StoreParts _, OutcomeDecided _ ->
                checkAcceptedOutcome(sender, requireNonNull(anchors.get(((Message.ForTransaction) message).id())));
            case OutcomeStored reply ->
                LongStream.of(reply.tokens())
                        .forEach(token ->
                                storedOutcomes.add(new NodeRef(sender.getNodeId(), new TxnRef(reply.id(), token))));
            case Refusal refusal
            when refusal.reason() instanceof Refusal.NoRecord ->
                keysWithoutRecord.add(TxnRef.createStateKey(refusal.id(), refusal.token()));
            // A replica also infers this from its completeness, without a quorum.
            case Invalidate invalidate -> decisions.checkInvalidation(invalidate.id(), invalidate.tokens());
            default -> {}
        }
    }

    @Override
    public void onCommit(Replica replica, TxnId id, long micros, long[] tokens) {
        List<TxnRef> refs = toRefs(id, tokens);
        if (id.isSliced()) {
            refs.forEach(ref -> checkSlicedOrder(replica, ref, micros));
            return;
        }
        boolean isFast = micros == id.micros()
                && (refs.stream().allMatch(ref -> hasYesVotes(ref, Long.MAX_VALUE, false))
                        || refs.stream().allMatch(ref -> hasYesVotes(ref, replica.getSyncedPosition(), true)));
        if (!isFast
                && getRounds(id).values().stream()
                        .noneMatch(round -> round.request().value().micros() == micros
                                && refs.stream().allMatch(ref -> isAccepted(round, ref)))) {
            throw trace.createViolation(Invariant.QUORUMS, replica, "commits", id, "without a durable quorum");
        }
    }

    @Override
    public void onAnchor(TxnId id, long token) {
        anchors.put(id, new TxnRef(id, token));
    }

    @Override
    public void onInvalidation(Replica replica, TxnId id, long[] tokens) {
        if (id.isSliced()) {
            toRefs(id, tokens).forEach(ref -> checkOmission(replica, ref));
            return;
        }
        boolean isWithdrawn = anchors.containsKey(id)
                && replica.getNodeId() == id.getNodeId()
                && !getRounds(id).containsKey(Ballot.OUTCOME);
        if (!isWithdrawn
                && !keysWithoutRecord.contains(id)
                && getRounds(id).values().stream()
                        .noneMatch(round -> round.request().value().isInvalidation()
                                && toRefs(id, round.request().tokens()).stream()
                                        .anyMatch(ref -> isAccepted(round, ref)))) {
            throw trace.createViolation(Invariant.QUORUMS, replica, "invalidates", id, "without a majority");
        }
    }

    @Override
    public void onReplication(Replica replica, TxnId id) {
        for (TxnRef ref : toRefs(id, decisions.getTokens(id))) {
            if (!quorums.hasMajority(ref, nodeId -> storedOutcomes.contains(new NodeRef(nodeId, ref)))) {
                throw trace.createViolation(Invariant.REPLICATION, replica, "claims that a majority has stored", ref);
            }
        }
    }

    /** An outcome without results drops the commands after a loss. */
    private void checkAnchoredOutcome(Replica sender, StoreOutcome outcome) {
        TxnRef anchor = anchors.get(outcome.id());
        if (anchor != null && !outcome.results().isEmpty()) {
            checkAcceptedOutcome(sender, anchor);
        }
        anchors.remove(outcome.id());
    }

    private void checkAcceptedOutcome(Replica sender, TxnRef anchor) {
        if (getRounds(anchor).values().stream()
                .noneMatch(round -> round.request().value().outcome() != null && isAccepted(round, anchor))) {
            throw trace.createViolation(Invariant.QUORUMS, sender, "sends an outcome without a majority of", anchor);
        }
    }

    private void recordRound(Accept request) {
        for (TxnRef ref : toRefs(request.id(), request.tokens())) {
            getRounds(ref).putIfAbsent(request.value().ballot(), new Round(request, new HashSet<>()));
        }
        byte[] outcome = request.value().outcome();
        if (request.id().isSliced()
                && outcome != null
                && request.value().ballot().equals(Ballot.OUTCOME)) {
            proposedParts.addAll(
                    toRefs(request.id(), StoreOutcome.decode(outcome).tokens()));
        }
    }

    private void checkSlicedOrder(Replica replica, TxnRef ref, long micros) {
        IntPredicate hasVotedYes = nodeId -> yesVotePositions.containsKey(new NodeRef(nodeId, ref))
                || (nodeId == ref.id().getNodeId() && memberVotes.hasDurableVote(ref));
        Round round = getRounds(ref).get(Ballot.ZERO);
        if (!(micros == ref.id().micros() && quorums.hasMajority(ref, hasVotedYes))
                && !(round != null && round.request().value().micros() == micros && isAccepted(round, ref))) {
            throw trace.createViolation(Invariant.QUORUMS, replica, "orders", ref, "without a durable majority");
        }
    }

    /** The coordinator may omit any token of which it has proposed no part. Anyone else needs a majority of that token. */
    private void checkOmission(Replica replica, TxnRef ref) {
        boolean isWithdrawn = replica.getNodeId() == ref.id().getNodeId()
                && replica.getIncarnation() == ref.id().getIncarnation()
                && replica.getLoopIndex() == ref.id().getLoopIndex()
                && !proposedParts.contains(ref);
        if (!isWithdrawn
                && getRounds(ref).values().stream()
                        .noneMatch(round -> round.request().value().isInvalidation() && isAccepted(round, ref))
                && !((refsWithFinishedAnchor.contains(ref) || keysWithoutRecord.contains(ref))
                        && hasPromisedMajority(ref))) {
            throw trace.createViolation(Invariant.QUORUMS, replica, "omits", ref, "without a majority");
        }
    }

    private boolean hasPromisedMajority(TxnRef ref) {
        return promises.values().stream()
                .anyMatch(replies -> quorums.hasMajority(ref, nodeId -> replies.contains(new NodeRef(nodeId, ref))));
    }

    private void recordYesVotes(int senderNodeId, Message message, long position) {
        if (message instanceof Vote vote) {
            for (Vote.TokenVote part : vote.votes()) {
                if (part.micros() == vote.id().micros()) {
                    yesVotePositions.merge(
                            new NodeRef(senderNodeId, new TxnRef(vote.id(), part.token())), position, Math::min);
                }
            }
        }
    }

    /** The commit record of the quorum path follows its last vote, so only votes up to {@code maxPosition} count. */
    private boolean hasYesVotes(TxnRef ref, long maxPosition, boolean isQuorumPath) {
        return quorums.hasShards(ref, shards -> {
            int memberBit =
                    memberVotes.hasDurableVote(ref) ? shards.getBit(ref.id().getNodeId()) : 0;
            int mask = Quorums.getMask(shards, nodeId -> {
                Long position = yesVotePositions.get(new NodeRef(nodeId, ref));
                return position != null && position <= maxPosition;
            });
            return shards.hasFastQuorum(mask | memberBit, isQuorumPath ? memberBit : 0);
        });
    }

    private boolean isAccepted(Round round, TxnRef ref) {
        return quorums.hasMajority(ref, nodeId -> round.acceptances().contains(new NodeRef(nodeId, ref)));
    }

    private Map<Ballot, Round> getRounds(TxnRef ref) {
        return rounds.computeIfAbsent(TxnRef.createStateKey(ref.id(), ref.token()), _ -> new HashMap<>());
    }

    /** {@code id} is not sliced. */
    private Map<Ballot, Round> getRounds(TxnId id) {
        return rounds.computeIfAbsent(id, _ -> new HashMap<>());
    }

    private static List<TxnRef> toRefs(TxnId id, long[] tokens) {
        return LongStream.of(tokens).mapToObj(token -> new TxnRef(id, token)).toList();
    }
}
