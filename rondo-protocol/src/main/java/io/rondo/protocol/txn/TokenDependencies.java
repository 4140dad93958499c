package io.rondo.protocol.txn;

/** One replica's dependencies on one token. */
public record TokenDependencies(long token, Dependencies dependencies) {}
