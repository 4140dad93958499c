package io.rondo.cql.write;

import io.rondo.cql.command.CommandResult;
import io.rondo.cql.command.Status;
import io.rondo.cql.plan.ColumnSpec;
import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement.Condition;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result shapes of conditional writes and batches. They are Cassandra's, except for a batch over several tables. */
final class ConditionalResults {
    private static final byte[] TRUE = Values.ofBoolean(true);
    private static final byte[] FALSE = Values.ofBoolean(false);

    private final TableLayout layout;
    private final boolean spansTables;
    private final boolean writesStaticRow;
    private final Result applied;
    private final Result notApplied;

    /** The columns that a failure shows after {@code [applied]}. */
    private final List<Column> columns;

    private final List<ColumnSpec> failureSpecs = new ArrayList<>();
    private final int[] columnIds;

    ConditionalResults(List<WriteStatement> statements, boolean isBatch) {
        layout = statements.getFirst().layout();
        spansTables = statements.stream()
                .anyMatch(statement ->
                        statement.layout().table().id() != layout.table().id());
        writesStaticRow = statements.stream()
                .anyMatch(statement -> !statement.staticUpdates().isEmpty());
        List<ColumnSpec> appliedSpecs = List.of(layout.describe("[applied]", NativeType.BOOLEAN));
        applied = new Result.Rows(appliedSpecs, Collections.singletonList(new byte[][] {TRUE}), null);
        notApplied = new Result.Rows(appliedSpecs, Collections.singletonList(new byte[][] {FALSE}), null);
        columns = spansTables ? List.of() : getFailureColumns(statements, isBatch);
        failureSpecs.addAll(appliedSpecs);
        columns.forEach(column -> failureSpecs.add(layout.describe(column)));
        if (spansTables) {
            failureSpecs.add(layout.describe("[failed_statement]", NativeType.INT));
        }
        // As in Cassandra, a static column shows its value only if the request tests it or writes the static row.
        Set<Column> subjects = getSubjects(statements).collect(Collectors.toSet());
        Stream<Column> shown = columns.stream()
                .filter(column -> column.kind() == Column.Kind.REGULAR || writesStaticRow || subjects.contains(column));
        columnIds = IntStream.concat(IntStream.of(Cell.EXACT_CLUSTERING), shown.mapToInt(Column::id))
                .sorted()
                .toArray();
    }

    /** Whether a failure shows the rows that the conditions read. */
    boolean returnsRows() {
        return !spansTables;
    }

    /** See {@link WriteProgram#returnedColumnIds}. */
    int[] getColumnIds() {
        return columnIds;
    }

    Result format(CommandResult result, List<ProgramBuilder.ReturnedRow> targets) {
        if (result.status() == Status.APPLIED) {
            return applied;
        }
        if (spansTables) {
            return new Result.Rows(
                    failureSpecs,
                    Collections.singletonList(new byte[][] {FALSE, Values.ofInt(result.failedStatement())}),
                    null);
        }
        List<byte[] @Nullable []> rows = new ArrayList<>(1);
        for (RowView view : assembleRows(result.rows(), targets)) {
            byte[] @Nullable [] values = new byte[failureSpecs.size()][];
            values[0] = FALSE;
            for (int index = 0; index < columns.size(); index++) {
                values[index + 1] = view.getValue(columns.get(index));
            }
            rows.add(values);
        }
        return rows.isEmpty() ? notApplied : new Result.Rows(failureSpecs, rows, null);
    }

    /** The distinct existing rows in key order. A static row stands alone only if its partition has no other. */
    private List<RowView> assembleRows(List<byte @Nullable []> values, List<ProgramBuilder.ReturnedRow> targets) {
        NavigableMap<byte[], Integer> indexByKey = new TreeMap<>(Keys.ORDER);
        for (int index = 0; index < values.size(); index++) {
            if (values.get(index) != null) {
                indexByKey.put(targets.get(index).key(), index);
            }
        }
        List<RowView> views = new ArrayList<>(indexByKey.size());
        indexByKey.forEach((key, index) -> {
            Partition partition = targets.get(index).partition();
            Integer staticIndex =
                    layout.hasStaticColumns() ? indexByKey.get(partition.getKey(Slice.STATIC_ROW.start())) : null;
            StoredRow staticRow = StoredRow.decodeAll(staticIndex == null ? null : values.get(staticIndex));
            byte[] nextKey = indexByKey.higherKey(key);
            if (!partition.isStaticRow(key)) {
                views.add(new RowView(layout, partition, staticRow, key, StoredRow.decodeAll(values.get(index))));
            } else if ((writesStaticRow || staticRow.isLive()) && (nextKey == null || !partition.contains(nextKey))) {
                views.add(new RowView(layout, partition, staticRow, null, StoredRow.createEmpty()));
            }
        });
        return views;
    }

    private static List<Column> getFailureColumns(List<WriteStatement> statements, boolean isBatch) {
        Table table = statements.getFirst().layout().table();
        if (statements.stream()
                .anyMatch(statement ->
                        statement.isConditional() && statement.conditionKind() != Condition.Kind.COLUMNS)) {
            return table.columns();
        }
        Stream<Column> primaryKey = table.columns().stream().filter(column -> isBatch && column.isPrimaryKey());
        return Stream.concat(primaryKey, getSubjects(statements)).distinct().toList();
    }

    /** The columns that conditions test; in each statement, regular before static ones. */
    private static Stream<Column> getSubjects(List<WriteStatement> statements) {
        return statements.stream()
                .flatMap(statement -> statement.conditions().stream()
                        .sorted(Comparator.comparing(
                                condition -> condition.subject().isStatic())))
                .map(condition -> condition.subject().column());
    }
}
