package io.rondo.protocol.txn;

import java.util.Arrays;
import java.util.List;

/**
 * What a transaction does.
 *
 * @param tokens in ascending order
 * @param isMember for each token, whether the coordinator voted on it before sending {@code PreAccept}
 * @param commands encoded, in execution order
 */
public record Definition(TxnId id, long[] tokens, boolean[] isMember, List<byte[]> commands) {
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
