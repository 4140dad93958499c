package io.rondo.protocol.txn;

import java.util.List;

/**
 * The part of an outcome that the replicas of one token apply and store. It does not tell whether the transaction's other
 * tokens have their parts.
 *
 * @param micros the commit timestamp
 * @param results one for each command that ran, or none if the transaction has other tokens
 */
public record TokenOutcome(TxnId id, long micros, Effect effect, List<byte[]> results) {
    public long token() {
        return effect.token();
    }

    public Timestamp getTimestamp() {
        return id.toTimestamp(micros);
    }

    public TokenOutcome withResults(List<byte[]> newResults) {
        return new TokenOutcome(id, micros, effect, newResults);
    }
}
