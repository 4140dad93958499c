package io.rondo.protocol.recovery;

import io.rondo.protocol.message.Commit;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import java.util.ArrayList;
import java.util.List;

/** Follows the dependencies of committed transactions at one replica. */
final class Chains {
    private Chains() {}

    /** What this replica must apply or see decided before it can apply {@code id}, if that is committed. */
    static List<TxnRef> findBlockers(ReplicaState state, TxnId id, long awaitedToken) {
        TxnState txn = state.findTxn(id, awaitedToken);
        if (txn == null || !txn.isCommitted() || txn.getUnreplicatedOutcome() != null) {
            return List.of();
        }
        List<TxnRef> blockers = new ArrayList<>(0);
        Commit commit = txn.getCommit();
        for (TokenEntry entry : txn.getEntries()) {
            TokenState token = entry.getTokenState();
            TokenEntry lowest = token.getRange().isCurrent() ? token.findLowestCommitted() : null;
            if (lowest != null && txn.getTimestamp().isAfter(lowest.getTxn().getTimestamp())) {
                blockers.add(lowest.toRef());
            } else if (lowest != null && commit != null) {
                commit.dependencies().get(commit.definition().indexOf(token.getToken())).pending().stream()
                        .filter(other ->
                                state.isBlocking(token.getRange(), token.getToken(), other, txn.getTimestamp()))
                        .forEach(other -> blockers.add(new TxnRef(other, token.getToken())));
            }
        }
        return blockers;
    }
}
