package io.rondo.protocol.state;

import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Transactions by ID. Most of them have left the processor's cache by the time of the next lookup, so the table compares
 * 64-bit fingerprints and visits no transaction but the one that it returns. Equal fingerprints form a chain.
 */
final class TxnIndex {
    private final Long2ObjectMap<TxnState> chains = new Long2ObjectOpenHashMap<>();
    private int size;

    int size() {
        return size;
    }

    @Nullable
    TxnState find(TxnId id) {
        TxnState txn = chains.get(getFingerprint(id));
        while (txn != null && !txn.id.equals(id)) {
            txn = txn.nextInChain;
        }
        return txn;
    }

    void add(TxnState txn) {
        txn.nextInChain = chains.put(getFingerprint(txn.id), txn);
        size++;
    }

    void remove(TxnState txn) {
        long fingerprint = getFingerprint(txn.id);
        for (TxnState other = chains.remove(fingerprint), next; other != null; other = next) {
            next = other.nextInChain;
            if (other != txn) {
                other.nextInChain = chains.put(fingerprint, other);
            }
        }
        size--;
    }

    private static long getFingerprint(TxnId id) {
        return HashCommon.murmurHash3(id.origin()) ^ id.sequence();
    }
}
