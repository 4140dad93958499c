package io.rondo.protocol.txn;

import java.util.ArrayList;
import java.util.List;

/**
 * What must be ordered before a transaction or read on one token.
 *
 * @param frontier covers every transaction that commits at or below it: the highest of a replica's watermark, its last
 *     applied transaction, and the committed transactions that it leaves out of {@code pending}
 * @param pending transactions that a replica has witnessed and not applied
 */
public record Dependencies(Timestamp frontier, List<TxnId> pending) {
    public static final Dependencies NONE = new Dependencies(Timestamp.ZERO, List.of());

    public Dependencies merge(Dependencies other) {
        if (other.pending.isEmpty() && !other.frontier.isAfter(frontier)) {
            return this;
        }
        List<TxnId> union = pending.isEmpty() ? other.pending : pending;
        if (!pending.isEmpty() && !pending.containsAll(other.pending)) {
            union = new ArrayList<>(pending);
            for (TxnId id : other.pending) {
                if (!pending.contains(id)) {
                    union.add(id);
                }
            }
        }
        return new Dependencies(Timestamp.max(frontier, other.frontier), union);
    }
}
