package io.rondo.protocol.txn;

import java.util.Arrays;
import java.util.List;

/**
 * What a transaction does.
 *
 * @param tokens in ascending order
 * @param isMember for each token, whether the coordinator voted on it before sending {@code PreAccept}
 * @param commands encoded, in execution order
 * @param hasMixedReplicaSets whether the commands need different replica sets. The coordinator then reveals no result before the
 *     outcome is stored, and the loss of a range drops only the commands that need it.
 */
public record Definition(
        TxnId id, long[] tokens, boolean[] isMember, List<byte[]> commands, boolean hasMixedReplicaSets) {
    public Definition(TxnId id, long[] tokens, boolean[] isMember, List<byte[]> commands) {
        this(id, tokens, isMember, commands, false);
    }

    public long countBytes() {
        long byteCount = (long) Long.BYTES * tokens.length;
        for (int index = 0; index < commands.size(); index++) {
            byteCount += commands.get(index).length;
        }
        return byteCount;
    }

    /** The index of {@code token}, or a negative value. */
    public int indexOf(long token) {
        return Arrays.binarySearch(tokens, token);
    }
}
