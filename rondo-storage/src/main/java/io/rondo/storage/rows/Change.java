package io.rondo.storage.rows;

import io.rondo.protocol.row.Write;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one {@code RowStore.write} call.
 *
 * @param sequence counts the changes of a loop, across restarts
 * @param repairs the writes that deleted damaged keys
 * @param file a finished {@link SortedFile} that the database ingests
 * @param sizeBytes an estimate of the heap memory that the change retains
 */
record Change(
        long sequence,
        long journalPosition,
        List<Write> writes,
        List<Write.DeleteInterval> repairs,
        @Nullable Path file,
        long sizeBytes) {
    /** The size of the objects around each key and value. */
    private static final int WRITE_OVERHEAD_BYTES = 192;

    static Change of(long sequence, long journalPosition, List<Write> writes, List<Write.DeleteInterval> repairs) {
        long sizeBytes = 0;
        for (Write write : writes) {
            sizeBytes += WRITE_OVERHEAD_BYTES + write.key().length + write.getValueBytes();
        }
        return new Change(sequence, journalPosition, List.copyOf(writes), repairs, null, sizeBytes);
    }
}
