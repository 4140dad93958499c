package io.rondo.cql.select;

import io.rondo.cql.StoredValue;
import io.rondo.cql.index.EntryReference;
import io.rondo.cql.index.IndexLayout;
import io.rondo.cql.index.RepairCommand;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.where.TokenRange;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the stale entries of an index in one range, a page at a time. It blocks only the rows of those. */
public final class EntrySweep {
    private final IndexLayout layout;
    private final TableScan scan;
    private final List<EntryReference> references = new ArrayList<>();

    public EntrySweep(IndexLayout layout, TokenRange tokens) {
        this.layout = layout;
        Column value = new Column("value", 0, NativeType.BLOB, Column.Kind.PARTITION_KEY, 0, false);
        // With no ID below the next one, the scan takes no cell for that of a dropped column.
        scan = new TableScan(new Table("index", "entries", layout.getIndex().id(), List.of(value), 0, 0, ""), tokens);
    }

    /** Reads a page of entries, and completes {@code execution} with the paging state that continues the scan. */
    public void scanPage(Execution execution) {
        references.clear();
        scan.scanPage(execution, entry -> {
            byte[] rowKey = entry.hasClusteredRow()
                    ? layout.findRowKey(
                            new Row(entry.getKey(), entry.getClusteredRow().encode()))
                    : null;
            if (rowKey != null) {
                references.add(new EntryReference(entry.getKey(), rowKey));
            }
        });
    }

    /**
     * Reads the rows of that page one by one, and repairs the entries that they do not need.
     *
     * @param schemaVersion the one from which the layout was derived
     */
    public CompletableFuture<?> repairPage(Database database, Clock clock, long schemaVersion, FeatureLevel level) {
        List<EntryReference> staleEntries = new ArrayList<>();
        CompletableFuture<?> progress = CompletableFuture.completedFuture(true);
        for (EntryReference reference : references) {
            progress = progress.thenCompose(_ -> {
                List<Span> spans = List.of(Span.ofKey(reference.rowKey()));
                CompletableFuture<ReadResult> read = new CompletableFuture<>();
                database.read(spans, StoredValue.createCallback(read, Failure.TIMEOUT));
                return read.thenAccept(result -> staleEntries.addAll(new IndexedRows(
                                layout,
                                List.of(reference),
                                spans,
                                result,
                                ConsistentReads.getGaps(result, clock),
                                false)
                        .getStaleEntries()));
            });
        }
        return progress.thenCompose(
                _ -> RepairCommand.repairEntries(database::submit, layout, staleEntries, schemaVersion, level));
    }
}
