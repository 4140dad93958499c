package io.rondo.cql.command;

import io.rondo.cql.row.Partition;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables with {@code cdc = true} that a {@link WriteProgram} writes.
 *
 * @param tableIds sorted
 * @param schemaVersion see {@link Change#schemaVersion}
 */
public record FeedTables(int[] tableIds, long schemaVersion) {
    static FeedTables read(ByteReader reader) {
        return new FeedTables(Commands.readIds(reader), reader.readVarlong());
    }

    void write(ByteWriter writer) {
        Commands.writeIds(tableIds, writer);
        writer.writeVarint(schemaVersion);
    }

    /** Declares the rows that {@code mutations} delete by key, which other tables need not read. */
    void addReads(List<Mutation> mutations, List<Span> reads) {
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.Delete delete && containsRow(delete.start())) {
                if (delete.end() == null) {
                    reads.add(Span.ofKey(delete.start()));
                } else if (delete.locator() != null) {
                    reads.add(new Span(delete.start(), delete.end(), false, 1, Span.UNLIMITED));
                }
            }
        }
    }

    /**
     * Publishes those of {@code writes} that belong to these tables. {@code workspace} must not have them yet.
     *
     * @param hasComputedKeys whether a deleted row may not be loaded
     */
    void publishChanges(
            List<Write> writes, @Nullable RequestId requestId, boolean hasComputedKeys, Workspace workspace) {
        int changeCount = 0;
        for (Write write : writes) {
            changeCount += containsRow(write.key()) ? 1 : 0;
        }
        for (Write write : writes) {
            if (containsRow(write.key())) {
                workspace.addChange(new Change(
                        write,
                        readPreviousValue(write, hasComputedKeys, workspace),
                        requestId == null ? null : requestId.uuid(),
                        changeCount,
                        schemaVersion));
            }
        }
    }

    private static byte @Nullable [] readPreviousValue(Write write, boolean hasComputedKeys, Workspace workspace) {
        if (write instanceof Write.Delete && hasComputedKeys) {
            List<Row> rows = workspace.scanOnDemand(Span.ofKey(write.key())).rows();
            return rows.isEmpty() ? null : rows.getFirst().value();
        }
        return write instanceof Write.DeleteInterval ? null : workspace.get(write.key());
    }

    private boolean containsRow(byte[] key) {
        return Arrays.binarySearch(tableIds, Partition.getTableId(key)) >= 0;
    }
}
