package io.rondo.protocol.row;

import org.jspecify.annotations.Nullable;

/**
 * One write of one command, for the change feed. Unlike the writes of a transaction, changes are never coalesced.
 *
 * @param previousValue the row that {@code write} replaces. Null if there was none, and for an interval.
 * @param requestId null if the request has none
 * @param requestChangeCount the number of changes of the command, on all its tokens
 * @param schemaVersion no earlier version of the schema can decode the row
 */
public record Change(
        Write write,
        byte @Nullable [] previousValue,
        byte @Nullable [] requestId,
        int requestChangeCount,
        long schemaVersion) {
    /** A change with the index of its command in the transaction. */
    public record Indexed(int commandIndex, Change change) {}

    /** The length of the key and of both values. */
    public int countBytes() {
        return write.key().length + write.getValueBytes() + (previousValue == null ? 0 : previousValue.length);
    }
}
