package io.rondo.cql.select;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.bytes.ByteReader;
import java.util.function.IntPredicate;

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
        return decode(encoded, tableId, _ -> false);
    }

    /** A state with a table ID that matches {@code isFormerId} continues at the same primary key of {@code tableId}. */
    static PagingState decode(byte[] encoded, int tableId, IntPredicate isFormerId) {
        try {
            ByteReader reader = new ByteReader(encoded);
            if (reader.readByte() == FORMAT_VERSION) {
                PagingState state = new PagingState(reader.readBytes(), reader.readVarint(), reader.readVarint());
                int stateTableId = Partition.getTableId(state.lastKey);
                if ((stateTableId == tableId || isFormerId.test(stateTableId))
                        && state.getPartition().contains(state.lastKey)
                        && state.returnedCount >= 0
                        && state.partitionReturnedCount >= 0) {
                    return stateTableId == tableId
                            ? state
                            : new PagingState(
                                    Partition.replaceTableId(state.lastKey, tableId),
                                    state.returnedCount,
                                    state.partitionReturnedCount);
                }
            }
            throw createError();
        } catch (IndexOutOfBoundsException | ArithmeticException | IllegalArgumentException e) {
            throw createError();
        }
    }

    /** Not a protocol error: the Python driver would close the connection, and resend the other writes on it. */
    static CqlException createError() {
        return CqlException.invalid("The paging state is not from this statement");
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
