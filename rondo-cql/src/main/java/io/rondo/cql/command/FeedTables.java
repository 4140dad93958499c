package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.history.ForwardingWorkspace;
import io.rondo.cql.row.Limits;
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
 * @param isBounded whether the program fails above {@link Limits#MAX_PREVIOUS_ROW_BYTES}. Release 0.7.0 has no such limit.
 */
public record FeedTables(int[] tableIds, long schemaVersion, boolean isBounded) {
    // The first byte of the encoding.
    private static final int ABSENT = 0;
    private static final int UNBOUNDED = 1;
    private static final int BOUNDED = 2;

    static @Nullable FeedTables readNullable(ByteReader reader) {
        int tag = reader.readByte();
        return tag == ABSENT ? null : new FeedTables(Commands.readIds(reader), reader.readVarlong(), tag == BOUNDED);
    }

    static void writeNullable(@Nullable FeedTables tables, ByteWriter writer) {
        writer.writeByte(tables == null ? ABSENT : tables.isBounded ? BOUNDED : UNBOUNDED);
        if (tables != null) {
            Commands.writeIds(tables.tableIds, writer);
            writer.writeVarint(tables.schemaVersion);
        }
    }

    /** Declares the rows that {@code mutations} delete by key, which other tables need not read. */
    void addReads(List<Mutation> mutations, List<Span> reads) {
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.Delete delete && containsRow(delete.start())) {
                if (delete.end() == null) {
                    reads.add(Span.ofKey(delete.start()));
                } else if (delete.locator() != null) {
                    reads.add(delete.getFirstRowSpan());
                }
            }
        }
    }

    /** Refuses {@code writes} if their changes would exceed the limit. The arguments are those of {@link #publishChanges}. */
    void checkPreviousRows(List<Write> writes, boolean hasComputedKeys, Workspace workspace) {
        long byteCount = 0;
        for (int index = 0; isBounded && index < writes.size(); index++) {
            if (containsRow(writes.get(index).key())) {
                byte[] value = readPreviousValue(writes.get(index), hasComputedKeys, workspace);
                byteCount += value == null ? 0 : value.length;
            }
        }
        if (byteCount > Limits.MAX_PREVIOUS_ROW_BYTES) {
            // The measured size would reveal stored values to a role that may only write.
            throw invalid(
                    "The stored size in bytes of the rows that the request changes or deletes in tables with cdc = true is above"
                            + " the limit of " + Limits.MAX_PREVIOUS_ROW_BYTES + "; nothing was applied");
        }
    }

    /**
     * Publishes those of {@code writes} that belong to these tables. {@code workspace} must not have them yet.
     *
     * <p>A program that is not bounded must apply as in release 0.7.0, whose replicas may have run it. So beyond the limit, its changes
     * omit the previous rows.
     *
     * @param writes start with the deleted intervals
     * @param hasComputedKeys whether a deleted row may not be loaded
     */
    void publishChanges(
            List<Write> writes, @Nullable RequestId requestId, boolean hasComputedKeys, Workspace workspace) {
        int changeCount = 0;
        IntervalUnion deletedKeys = null;
        for (Write write : writes) {
            changeCount += containsRow(write.key()) ? 1 : 0;
            if (isBounded && write instanceof Write.DeleteInterval(byte[] start, byte[] end)) {
                deletedKeys = deletedKeys == null ? new IntervalUnion() : deletedKeys;
                deletedKeys.add(start, end);
            }
        }
        long byteCount = 0;
        for (Write write : writes) {
            if (!containsRow(write.key())) {
                continue;
            }
            boolean isOmitted = byteCount > Limits.MAX_PREVIOUS_ROW_BYTES;
            byte[] value = null;
            // Unless a wrapper holds the changes back, their size ends the transaction at a missing row, here as in
            // release 0.7.0.
            if (!isOmitted || !(workspace instanceof ForwardingWorkspace)) {
                value = readPreviousValue(write, hasComputedKeys, workspace);
                byteCount += value == null ? 0 : value.length;
            }
            workspace.addChange(new Change(
                    write,
                    isOmitted || (deletedKeys != null && deletedKeys.contains(write.key())) ? null : value,
                    requestId == null ? null : requestId.uuid(),
                    changeCount,
                    schemaVersion));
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
