package io.rondo.simulator.claim;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The votes of coordinators on their own transactions, which no message reports and a crash can lose. */
final class MemberVotes implements ClaimChecker {
    /** The vote of {@code coordinator}, whose record ends at {@code position}. */
    record MemberVote(Replica coordinator, Definition definition, long position) {}

    private record LoopId(int nodeId, int loopIndex) {}

    /** By {@link TxnRef#createStateKey}. */
    private final Map<Object, MemberVote> votes = new LinkedHashMap<>();

    private final Map<LoopId, Replica> newestReplicas = new HashMap<>();
    private final Map<Replica, Long> recoveredPositions = new HashMap<>();

    @Override
    public void onStart(Replica replica) {
        Replica previous = newestReplicas.put(new LoopId(replica.getNodeId(), replica.getLoopIndex()), replica);
        if (previous != null) {
            recoveredPositions.put(previous, replica.getSyncedPosition());
        }
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        if (message instanceof PreAccept request) {
            for (long token : request.tokens()) {
                Definition definition =
                        request.id().isSliced() ? request.definition().selectToken(token) : request.definition();
                votes.putIfAbsent(
                        TxnRef.createStateKey(request.id(), token),
                        new MemberVote(sender, definition, sender.getEndPosition()));
            }
        }
    }

    Collection<MemberVote> getVotes() {
        return votes.values();
    }

    boolean isDurable(MemberVote vote) {
        return vote.position()
                <= recoveredPositions.getOrDefault(
                        vote.coordinator(), vote.coordinator().getSyncedPosition());
    }

    boolean hasDurableVote(TxnRef ref) {
        MemberVote vote = votes.get(TxnRef.createStateKey(ref.id(), ref.token()));
        // The only replica of all tokens sends no PreAccept.
        return vote == null
                || (vote.definition().isMember()[vote.definition().indexOf(ref.token())] && isDurable(vote));
    }
}
