package io.rondo.protocol.txn;

/** A transaction and one of its tokens: enough to find out what became of it. */
public record TxnRef(TxnId id, long token) {}
