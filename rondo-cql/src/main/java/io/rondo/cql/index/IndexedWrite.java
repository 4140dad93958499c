package io.rondo.cql.index;

import io.rondo.cql.command.InputSizeCheck;
import io.rondo.cql.command.Mutation;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.RowTarget;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.plan.CommandSink;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.WriteInterceptor;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The indexes that one {@link WriteProgram} can affect. It predicts the entries of the program, and submits its commands with them. */
public final class IndexedWrite implements WriteInterceptor {
    /** So many bytes of the deleted slices of a request are read, to find their entries. */
    private static final int DELETED_SLICE_BYTES = 1 << 20;

    /** A unique entry holds the key of its row: one of the request, or that of another owner. Each kind has half of this limit. */
    private static final int MAX_UNIQUE_ENTRY_BYTES = 2 * Limits.MAX_REQUEST_BYTES;

    private final Execution execution;
    private final Set<IndexLayout> layouts = new LinkedHashSet<>();
    private final NavigableSet<byte[]> entryKeys = new TreeSet<>(Keys.ORDER);
    private final List<byte[]> deletedRowKeys = new ArrayList<>(0);
    private final List<Span> deletedSlices = new ArrayList<>(0);

    private IndexedWrite(Execution execution) {
        this.execution = execution;
    }

    /** Makes the commands of {@code execution} maintain those of {@code layoutsByTableId} that {@code program} can affect. */
    public static void maintainIndexes(
            Execution execution, WriteProgram program, Map<Integer, List<IndexLayout>> layoutsByTableId) {
        IndexedWrite write = new IndexedWrite(execution);
        for (Mutation mutation : program.mutations()) {
            byte[] key = switch (mutation) {
                case Mutation.Update update ->
                    program.rows().get(update.rowIndex()).key();
                case Mutation.Delete delete -> delete.start();
            };
            List<IndexLayout> tableLayouts = layoutsByTableId.getOrDefault(Partition.getTableId(key), List.of());
            if (mutation instanceof Mutation.Update update) {
                tableLayouts.forEach(
                        layout -> write.addUpdate(layout, program.rows().get(update.rowIndex()), update));
            } else if (!tableLayouts.isEmpty()) {
                write.addDelete(tableLayouts, (Mutation.Delete) mutation);
            }
        }
        if (!write.layouts.isEmpty()) {
            execution.setWriteInterceptor(write);
        }
    }

    @Override
    public void submitWrite(CommandSink sink, Command write, Callback<byte[]> callback) {
        FeatureLevel level = execution.getCluster().getFeatureLevel();
        List<IndexLayout> layoutList = layouts.stream()
                .map(layout -> layout.adaptTo(level)
                        .markIfIncomplete(execution.getCluster().getLatestLossMicros()))
                .toList();
        int byteLimit = Math.ceilDiv(DELETED_SLICE_BYTES, Math.max(1, deletedSlices.size()));
        List<Span> limitedSlices = deletedSlices.stream()
                .map(slice -> new Span(slice.start(), slice.end(), false, Span.UNLIMITED, byteLimit))
                .toList();
        Submission.submit(
                (declaration, next) -> checkSizeAndSubmit(
                        sink, write, new IndexedCommand(write, layoutList, declaration, limitedSlices), next),
                new Declaration(deletedRowKeys, true).withKeys(entryKeys),
                new Callback<>() {
                    @Override
                    public void onSuccess(ByteReader result) {
                        deleteStaleEntries(sink, result.readList(EntryReference::read), write.getSchemaVersion());
                        callback.onSuccess(result.readBytes());
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        callback.onFailure(failure);
                    }
                });
    }

    /** The rows of {@code write} have been measured, but not those that {@code command} adds, nor its unique entries. */
    private void checkSizeAndSubmit(
            CommandSink sink, Command write, IndexedCommand command, Callback<byte[]> callback) {
        if (!InputSizeCheck.isNeeded(command.getReads())) {
            sink.submit(command, callback);
            return;
        }
        List<Span> rowReads = command.getReads().stream()
                .filter(span -> !isIndexKey(span.start()))
                .toList();
        List<Span> entryReads = command.getReads().stream()
                .filter(span ->
                        isIndexKey(span.start()) && !Arrays.equals(span.start(), InsertHold.getKey(span.start())))
                .toList();
        Runnable submission = () -> sink.submit(command, callback);
        Runnable entryCheck = InputSizeCheck.isNeeded(entryReads)
                ? () -> InputSizeCheck.run(
                        execution, entryReads, MAX_UNIQUE_ENTRY_BYTES, EntryEditor::createOwnerKeysError, submission)
                : submission;
        if (rowReads.size() > write.getReads().size() && InputSizeCheck.isNeeded(rowReads)) {
            InputSizeCheck.run(execution, rowReads, entryCheck);
        } else {
            entryCheck.run();
        }
    }

    private boolean isIndexKey(byte[] key) {
        return layouts.stream().anyMatch(layout -> layout.isEntryKey(key));
    }

    /** The response does not wait for it, and a failure only leaves entries that queries skip. */
    private void deleteStaleEntries(CommandSink sink, List<EntryReference> staleEntries, long schemaVersion) {
        if (!staleEntries.isEmpty()) {
            for (IndexLayout layout : layouts) {
                List<EntryReference> references = staleEntries.stream()
                        .filter(reference -> layout.isEntryKey(reference.entryKey()))
                        .toList();
                var _ = RepairCommand.repairEntries(
                        sink,
                        layout,
                        references,
                        schemaVersion,
                        execution.getCluster().getFeatureLevel());
            }
        }
    }

    /** The entry of a clustering value changes only with the lifetime of the row, so an UPDATE without a TTL is expected not to need it. */
    private void addUpdate(IndexLayout layout, RowTarget target, Mutation.Update update) {
        if (layout.getColumn().isPrimaryKey()) {
            layouts.add(layout);
            boolean changesLifetime = update.ttlSeconds() > 0
                    || update.computedTtl() != null
                    || update.operations().stream().anyMatch(operation -> operation.columnId() == Cell.ROW_MARKER);
            if (changesLifetime && target.locator() == null && layout.isRowKey(target.key())) {
                addValue(layout, layout.getKeyValue(target.key()));
            }
            return;
        }
        for (Operation operation : update.operations()) {
            if (operation.columnId() == layout.getColumn().id()) {
                layouts.add(layout);
                ByteView value = operation.operand().constant();
                if (operation.kind() == Operation.Kind.SET && value != null) {
                    addValue(layout, value.toArray());
                }
            }
        }
    }

    private void addDelete(List<IndexLayout> tableLayouts, Mutation.Delete delete) {
        layouts.addAll(tableLayouts);
        byte[] end = delete.end();
        if (end == null) {
            deletedRowKeys.add(delete.start());
            for (IndexLayout layout : tableLayouts) {
                if (layout.getColumn().isPrimaryKey() && layout.isRowKey(delete.start())) {
                    addValue(layout, layout.getKeyValue(delete.start()));
                }
            }
        } else if (delete.locator() == null) {
            deletedSlices.add(Span.ofInterval(delete.start(), end));
        }
    }

    /** Above the limit, the command reports the keys that it really needs. */
    private void addValue(IndexLayout layout, byte[] value) {
        if (entryKeys.size() < 2 * IndexUpdate.MAX_INDEX_TOKENS) {
            entryKeys.addAll(Declaration.listKeys(layout, layout.getEntryKey(layout.getPartition(value), new byte[0])));
        }
    }
}
