package io.rondo.simulator.claim;

import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.DelegatedRead;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.SurveyReply;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenDependencies;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a reply omits is harmless. Dependencies and the lists of barriers and notices cover every transaction for which
 * the node has sent a vote or an acceptance and that can still commit, and a yes vote is above all of those.
 */
final class WitnessChecker implements ClaimChecker {
    private final Ranges ranges;
    private final Quorums quorums;
    private final ReceivedRequests requests;
    private final ProtocolChecker decisions;
    private final Trace trace;

    /** By node ID and token, the highest timestamp that the node has acknowledged for each transaction. */
    private final Map<Integer, NavigableMap<Long, Map<TxnId, Long>>> acknowledgements = new HashMap<>();

    private final Map<List<Object>, Long> proposedMicrosByBallot = new HashMap<>();

    WitnessChecker(Ranges ranges, Quorums quorums, ReceivedRequests requests, ProtocolChecker decisions, Trace trace) {
        this.ranges = ranges;
        this.quorums = quorums;
        this.requests = requests;
        this.decisions = decisions;
        this.trace = trace;
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        switch (message) {
            case Vote vote -> vote.votes().forEach(part -> checkVote(sender, vote, part));
            case Accept request ->
                proposedMicrosByBallot.put(
                        List.of(request.id(), request.value().ballot()),
                        request.value().micros());
            case Accepted reply -> checkAcceptance(sender, reply);
            case ProbeReply reply
            when requests.findCurrentRequest() instanceof Probe probe -> checkProbeReply(sender, probe, reply);
            case DelegatedRead read -> checkProbeReply(sender, read.probe(), read.senderReply());
            case BarrierReply reply ->
                checkList(
                        sender,
                        reply,
                        reply.range(),
                        reply.watermark(),
                        reply.witnessed(),
                        ref -> (ref.id().micros() < reply.micros() || ref.id().getEpoch() < reply.epoch())
                                && !(reply.scope().digest() != null && decisions.isReplicated(ref.id(), ref.token())));
            case SurveyReply reply ->
                checkList(
                        sender,
                        reply,
                        reply.range(),
                        reply.watermark(),
                        reply.entries().stream().map(SurveyReply.Entry::ref).toList(),
                        _ -> true);
            case NoticeStored reply ->
                checkList(
                        sender,
                        reply,
                        reply.range(),
                        reply.watermark(),
                        reply.witnessed(),
                        ref -> ref.id().getNodeId() == receiverNodeId
                                && ref.id().getIncarnation() < reply.incarnation());
            default -> {}
        }
    }

    private void checkVote(Replica sender, Vote vote, Vote.TokenVote part) {
        Map<TxnId, Long> acknowledged = getAcknowledged(sender, part.token());
        if (!acknowledged.containsKey(vote.id()) && !requests.mayHaveVotedEarlier(sender, vote.id())) {
            acknowledged.forEach((id, micros) -> {
                Timestamp committed = decisions.findTimestamp(id);
                if (micros >= part.micros() && (committed == null || committed.micros() >= part.micros())) {
                    reportOmission(sender, vote, new TxnRef(id, part.token()));
                }
            });
        }
        checkDependencies(
                sender,
                vote,
                part.token(),
                part.dependencies(),
                id -> id.micros() < vote.id().micros());
        acknowledged.merge(vote.id(), part.micros(), Math::max);
    }

    private void checkAcceptance(Replica sender, Accepted reply) {
        long micros = proposedMicrosByBallot.getOrDefault(List.of(reply.id(), reply.ballot()), Acceptance.INVALID);
        if (micros != Acceptance.INVALID) {
            for (TokenDependencies part : reply.dependencies()) {
                checkDependencies(
                        sender,
                        reply,
                        part.token(),
                        part.dependencies(),
                        id -> id.micros() < micros && !id.equals(reply.id()));
                getAcknowledged(sender, part.token()).merge(reply.id(), micros, Math::max);
            }
        }
    }

    private void checkProbeReply(Replica sender, Probe probe, ProbeReply reply) {
        for (long token : getTokens(sender)
                .subMap(probe.firstToken(), true, probe.lastToken(), true)
                .keySet()) {
            Dependencies dependencies = reply.dependencies().stream()
                    .filter(part -> part.token() == token)
                    .map(TokenDependencies::dependencies)
                    .reduce(
                            new Dependencies(
                                    Timestamp.createBound(reply.watermark().getMicros(token)), List.of()),
                            Dependencies::merge);
            checkDependencies(sender, reply, token, dependencies, _ -> true);
        }
    }

    private void checkList(
            Replica sender, Message reply, int range, Bound watermark, List<TxnRef> listed, Predicate<TxnRef> scope) {
        for (long token : getTokens(sender).keySet()) {
            if (ranges.getRange(token) == range) {
                List<TxnId> ids = listed.stream()
                        .filter(ref -> ref.token() == token)
                        .map(TxnRef::id)
                        .toList();
                Timestamp frontier = Timestamp.createBound(watermark.getMicros(token));
                checkDependencies(
                        sender, reply, token, new Dependencies(frontier, ids), id -> scope.test(new TxnRef(id, token)));
            }
        }
    }

    private void checkDependencies(
            Replica sender, Message reply, long token, Dependencies dependencies, Predicate<TxnId> scope) {
        Set<TxnId> listed = Set.copyOf(dependencies.pending());
        for (TxnId id : getAcknowledged(sender, token).keySet()) {
            if (scope.test(id) && !listed.contains(id)) {
                Timestamp timestamp = decisions.findTimestamp(id);
                if (timestamp == null || timestamp.isAfter(dependencies.frontier())) {
                    reportOmission(sender, reply, new TxnRef(id, token));
                }
            }
        }
    }

    private void reportOmission(Replica sender, Message reply, TxnRef omitted) {
        if (!decisions.isRuledOut(omitted.id(), omitted.token())
                && !quorums.mayHaveDropped(sender.getNodeId(), omitted)) {
            throw trace.createViolation(Invariant.WITNESSES, sender, "has acknowledged", omitted, "but sends", reply);
        }
    }

    private NavigableMap<Long, Map<TxnId, Long>> getTokens(Replica replica) {
        return acknowledgements.computeIfAbsent(replica.getNodeId(), _ -> new TreeMap<>());
    }

    private Map<TxnId, Long> getAcknowledged(Replica replica, long token) {
        return getTokens(replica).computeIfAbsent(token, _ -> new LinkedHashMap<>());
    }
}
