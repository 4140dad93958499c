package io.rondo.cql.index;

import io.rondo.cql.StoredValue;
import io.rondo.cql.plan.CommandSink;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes entries agree with their rows: it writes those whose row has their value, and deletes the others. Any node may send it at any time. */
public final class RepairCommand implements Command {
    /** So few rows need no limit on their size. The repair of a unique entry can read two. */
    private static final int MAX_ROW_COUNT = Limits.MAX_INPUT_BYTES / Limits.MAX_REQUEST_BYTES;

    private static final Logger LOGGER = LoggerFactory.getLogger(RepairCommand.class);

    private final IndexLayout layout;
    private final List<EntryReference> references;
    private final Declaration declaration;
    private final long schemaVersion;
    private final long[] tokens;
    private final List<Span> reads;

    private RepairCommand(
            IndexLayout layout, List<EntryReference> references, Declaration declaration, long schemaVersion) {
        this.layout = layout;
        this.references = references;
        this.declaration = declaration;
        this.schemaVersion = schemaVersion;
        Declaration complete = declaration.withKeys(references.stream()
                .flatMap(reference -> Stream.concat(
                        Declaration.listKeys(layout, reference.entryKey()).stream(), Stream.of(reference.rowKey())))
                .toList());
        tokens = complete.extendTokens();
        reads = complete.createSpans();
    }

    /**
     * Repairs {@code references}, one command at a time. The result has the rows that a unique index cannot take.
     *
     * @param schemaVersion the one from which {@code layout} was derived
     */
    public static CompletableFuture<List<Duplicate>> repairEntries(
            CommandSink sink,
            IndexLayout layout,
            List<EntryReference> references,
            long schemaVersion,
            FeatureLevel level) {
        IndexLayout carriedLayout = layout.adaptTo(level);
        List<Duplicate> duplicates = new ArrayList<>();
        CompletableFuture<?> progress = CompletableFuture.completedFuture(true);
        for (List<EntryReference> batch : references.stream()
                .gather(Gatherers.windowFixed(layout.getIndex().isUnique() ? MAX_ROW_COUNT / 2 : MAX_ROW_COUNT))
                .toList()) {
            progress = progress.thenCompose(_ -> {
                CompletableFuture<ByteReader> result = new CompletableFuture<>();
                Submission.submit(
                        (declaration, callback) -> sink.submit(
                                new RepairCommand(carriedLayout, batch, declaration, schemaVersion), callback),
                        new Declaration(List.of(), false),
                        StoredValue.createCallback(result, Failure.TIMEOUT));
                return result.thenAccept(reader -> duplicates.addAll(reader.readList(Duplicate::read)));
            });
        }
        return progress.thenApply(_ -> duplicates);
    }

    static RepairCommand read(ByteReader reader) {
        return new RepairCommand(
                IndexLayout.read(reader),
                reader.readList(EntryReference::read),
                Declaration.read(reader),
                ANY_SCHEMA_VERSION);
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeByte(IndexCommands.REPAIR);
        IndexLayout.write(writer, layout);
        declaration.write(writer.writeList(references, EntryReference::write));
        return writer.toArray();
    }

    /** After an error, the result asks for the same keys again, so that the submission fails. */
    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        WriteBuffer buffer = new WriteBuffer(workspace, null);
        reads.forEach(buffer::scan);
        EntryEditor editor = new EntryEditor(buffer, timestampMicros);
        List<Duplicate> duplicates = new ArrayList<>(0);
        try {
            references.forEach(reference -> repairEntry(reference, buffer, editor, duplicates));
        } catch (RuntimeException e) {
            LOGGER.error("The repair of the {} failed", layout, e);
            return Submission.encodeNeededKeys(List.of(references.getFirst().rowKey()));
        }
        if (!editor.isComplete()) {
            return Submission.encodeNeededKeys(editor.getNeededKeys());
        }
        buffer.flush();
        return Submission.startResult().writeList(duplicates, Duplicate::write).toArray();
    }

    private void repairEntry(
            EntryReference reference, WriteBuffer buffer, EntryEditor editor, List<Duplicate> duplicates) {
        byte[] rowKey = reference.rowKey();
        Entry entry = editor.createEntry(layout, rowKey, buffer.get(rowKey));
        if (entry == null || !entry.hasKey(reference.entryKey())) {
            editor.tryDeleteEntry(layout, reference);
            return;
        }
        byte[] ownerKey = editor.putEntry(layout, entry);
        if (ownerKey != null) {
            duplicates.add(new Duplicate(editor.formatValue(layout, rowKey), ownerKey, rowKey));
        }
    }

    @Override
    public long[] getTokens() {
        return tokens;
    }

    @Override
    public List<Span> getReads() {
        return reads;
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }
}
