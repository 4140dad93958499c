package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.CopyStatement;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code COPY FROM}. It checks the whole file before it writes, and of rows with one primary key the last wins. */
final class CsvImport {
    private static final int MAX_PENDING_WRITES = 256;
    /** A node refuses a large write that has waited behind others for a second. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private final CqlSession session;
    private final CopyOptions options;
    private final CopyTarget target;
    private final Path file;
    private final PrintWriter messages;
    private final Map<List<ColumnMetadata>, PreparedStatement> inserts = new HashMap<>();

    /** By ordering key, oldest first. Writes with one key run one at a time. */
    private final LinkedHashMap<List<Object>, PendingWrite> pendingWrites = new LinkedHashMap<>();

    private long pendingBytes;

    private record Insert(BoundStatement statement, List<Object> orderingKey, long lineNumber) {}

    private record PendingWrite(CompletableFuture<?> result, long lineNumber, int byteCount) {}

    CsvImport(CqlSession session, CopyStatement statement, PrintWriter messages) {
        this.session = session;
        this.messages = messages;
        options = CopyOptions.parse(statement);
        target = CopyTarget.resolve(session, statement);
        file = Path.of(statement.file());
        if (statement.columns().isEmpty() && !options.hasHeader() && !target.isCurrent()) {
            throw new CommandException(
                    "the contact node could not confirm the order of the columns; name them, or connect to another node");
        }
    }

    void run() throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CommandException(file + " does not exist or is not a regular file");
        }
        CopyProgress checked = new CopyProgress("Checked", messages);
        readInserts(_ -> checked.addRow());
        CopyProgress imported = new CopyProgress("Imported", messages);
        readInserts(insert -> {
            startWrite(insert);
            imported.addRow();
        });
        pendingWrites.values().forEach(this::awaitWrite);
        imported.report();
    }

    private void readInserts(Consumer<Insert> action) throws IOException {
        try (CsvRows rows = new CsvRows(file, options, target)) {
            List<ColumnMetadata> columns = rows.readHeader();
            List<ColumnMetadata> primaryKey = target.table().getPrimaryKey();
            List<ColumnMetadata> partitionColumns = columns.stream()
                    .filter(column -> column.isStatic()
                            || target.table().getPartitionKey().contains(column))
                    .toList();
            boolean hasStaticColumn = columns.stream().anyMatch(ColumnMetadata::isStatic);
            for (List<@Nullable ByteBuffer> row = rows.readRow(); row != null; row = rows.readRow()) {
                Map<ColumnMetadata, ByteBuffer> values = new HashMap<>();
                for (int index = 0; index < columns.size(); index++) {
                    ByteBuffer value = row.get(index);
                    if (value != null) {
                        values.put(columns.get(index), value);
                    }
                }
                // A partition with static values and no rows is exported with an empty clustering key.
                boolean isStaticOnly = hasStaticColumn && partitionColumns.containsAll(values.keySet());
                List<Object> key = new ArrayList<>();
                for (ColumnMetadata column : isStaticOnly ? target.table().getPartitionKey() : primaryKey) {
                    ByteBuffer value = values.get(column);
                    if (value == null
                            || (!value.hasRemaining()
                                    && target.table().getPartitionKey().equals(List.of(column)))) {
                        throw rows.createError("the primary key column " + column.getName() + " is empty");
                    }
                    key.add(KeyValues.decodeCanonical(column.getType(), value));
                }
                // All rows of a partition write its static columns, so they must keep their order.
                List<Object> orderingKey = hasStaticColumn
                        ? key.subList(0, target.table().getPartitionKey().size())
                        : key;
                action.accept(new Insert(
                        bind(isStaticOnly ? partitionColumns : columns, values), orderingKey, rows.getLineNumber()));
            }
        }
    }

    private BoundStatement bind(List<ColumnMetadata> columns, Map<ColumnMetadata, ByteBuffer> values) {
        BoundStatementBuilder builder =
                inserts.computeIfAbsent(columns, this::prepareInsert).boundStatementBuilder();
        for (int index = 0; index < columns.size(); index++) {
            builder = builder.setBytesUnsafe(index, values.get(columns.get(index)));
        }
        return builder.build();
    }

    private PreparedStatement prepareInsert(List<ColumnMetadata> columns) {
        String markers = String.join(", ", Collections.nCopies(columns.size(), "?"));
        PreparedStatement insert = session.prepare("INSERT INTO %s (%s) VALUES (%s)"
                .formatted(target.formatTableName(), CopyTarget.formatNames(columns), markers));
        CopyTarget.checkColumns(columns, insert.getVariableDefinitions());
        return insert;
    }

    private void startWrite(Insert insert) {
        PendingWrite conflicting = pendingWrites.remove(insert.orderingKey());
        if (conflicting != null) {
            awaitWrite(conflicting);
        }
        while (pendingWrites.size() == MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES) {
            awaitWrite(pendingWrites.pollFirstEntry().getValue());
        }
        int byteCount = insert.statement().getValues().stream()
                .mapToInt(value -> value == null ? 0 : value.remaining())
                .sum();
        pendingBytes += byteCount;
        pendingWrites.put(
                insert.orderingKey(),
                new PendingWrite(
                        session.executeAsync(insert.statement()).toCompletableFuture(),
                        insert.lineNumber(),
                        byteCount));
    }

    private void awaitWrite(PendingWrite write) {
        try {
            write.result().join();
            pendingBytes -= write.byteCount();
        } catch (CompletionException e) {
            throw new CommandException(
                    "%s, line %d: %s. The file is partly imported; importing it again is safe"
                            .formatted(
                                    file,
                                    write.lineNumber(),
                                    requireNonNull(e.getCause()).getMessage()),
                    e);
        }
    }
}
