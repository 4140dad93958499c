package io.rondo.protocol.txn;

/** A transaction and one of its tokens: enough to find out what became of it. */
public record TxnRef(TxnId id, long token) {
    /** Identifies the state of {@code id} on {@code token}, which all tokens share unless the transaction is sliced. */
    public static Object createStateKey(TxnId id, long token) {
        return id.isSliced() ? new TxnRef(id, token) : id;
    }
}
