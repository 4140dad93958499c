package io.rondo.cli.shell;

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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code COPY FROM}. It checks the whole file before it writes, and of rows with one primary key the last wins. */
final class CsvImport {
    private final CqlSession session;
    private final CopyOptions options;
    private final CopyTarget target;
    private final Path file;
    private final PrintWriter messages;
    private final Map<List<ColumnMetadata>, PreparedStatement> inserts = new HashMap<>();

    private record Insert(BoundStatement statement, List<Object> orderingKey, long lineNumber) {}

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
        try (ImportWriter writer = new ImportWriter(session, file)) {
            readInserts(insert -> {
                writer.startWrite(insert.statement(), insert.orderingKey(), insert.lineNumber());
                imported.addRow();
            });
        }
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
}
