package io.rondo.cql.select;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.bytes.ByteReader;

/**
 * Where the previous page ended. It comes from the client, so it only ever narrows what the statement selects.
 *
 * @param lastKey the key of the last row that the previous pages cover
 * @param returnedCount the rows returned so far
 * @param partitionReturnedCount those of them in the partition of {@code lastKey}
 */
record PagingState(byte[] lastKey, int returnedCount, int partitionReturnedCount) {
    private static final int FORMAT_VERSION = 1;

    static PagingState decode(byte[] encoded, int tableId) {
        try {
            ByteReader reader = new ByteReader(encoded);
            if (reader.readByte() == FORMAT_VERSION) {
                PagingState state = new PagingState(reader.readBytes(), reader.readVarint(), reader.readVarint());
                if (Partition.getTableId(state.lastKey) == tableId
                        && state.getPartition().contains(state.lastKey)
                        && state.returnedCount >= 0
                        && state.partitionReturnedCount >= 0) {
                    return state;
                }
            }
            throw createError();
        } catch (IndexOutOfBoundsException | ArithmeticException | IllegalArgumentException e) {
            throw createError();
        }
    }

    /** Not a protocol error: the Python driver would close the connection, and resend the other writes on it. */
    static CqlException createError() {
        return CqlException.invalid(
                "The paging state is not from this statement, or the table has since been truncated or dropped");
    }

    Partition getPartition() {
        return Partition.ofKey(lastKey);
    }

    byte[] encode() {
        return Writers.create(lastKey.length + 8)
                .writeByte(FORMAT_VERSION)
                .writeBytes(lastKey)
                .writeVarint(returnedCount)
                .writeVarint(partitionReturnedCount)
                .toArray();
    }
}
