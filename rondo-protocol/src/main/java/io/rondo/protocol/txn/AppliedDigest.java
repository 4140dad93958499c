package io.rondo.protocol.txn;

/**
 * Stands for a list of transactions in a barrier: those that its initiator has applied and that were proposed below the barrier.
 * Two independent 64-bit sums of hashes identify the set, in any order of application.
 *
 * @param fromMicros the initiator's completeness. The sums leave out the transactions that were proposed below it.
 */
public record AppliedDigest(long fromMicros, long firstSum, long secondSum) {}
