package io.rondo.protocol.txn;

import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * What an executed transaction does to one token.
 *
 * @param predecessor the token's frontier in the rows that the execution read
 * @param changes the encoded records for the change feed, which replicas only journal and archive
 */
public record Effect(long token, Timestamp predecessor, List<Write> writes, byte[] changes) {
    public static final byte[] NO_CHANGES = {};

    /** No row has the empty key. */
    private static final byte[] CHANGES_KEY = {};

    public Effect(long token, Timestamp predecessor, List<Write> writes) {
        this(token, predecessor, writes, NO_CHANGES);
    }

    /** The inverse of {@link #listEncodedWrites}. */
    public static Effect fromEncodedWrites(long token, Timestamp predecessor, List<Write> encodedWrites) {
        return !encodedWrites.isEmpty() && encodedWrites.getLast() instanceof Write.Put last && last.key().length == 0
                ? new Effect(token, predecessor, encodedWrites.subList(0, encodedWrites.size() - 1), last.value())
                : new Effect(token, predecessor, encodedWrites);
    }

    /** The length of the written keys and values, and of the changes. Those of a deletion can be far larger than its writes. */
    public long countBytes() {
        return Write.countBytes(writes) + changes.length;
    }

    /** The writes, and any changes as a last one. An effect without changes thus has the encoding of release 0.6.0. */
    public List<Write> listEncodedWrites() {
        if (changes.length == 0) {
            return writes;
        }
        List<Write> encodedWrites = new ArrayList<>(writes.size() + 1);
        encodedWrites.addAll(writes);
        encodedWrites.add(new Write.Put(CHANGES_KEY, changes));
        return encodedWrites;
    }
}
