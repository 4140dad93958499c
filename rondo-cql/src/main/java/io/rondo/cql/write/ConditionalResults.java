package io.rondo.cql.write;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.ThreadCache;
import io.rondo.cql.command.CommandResult;
import io.rondo.cql.command.ProgramEpilogue;
import io.rondo.cql.command.RowTarget;
import io.rondo.cql.command.Status;
import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.ResultRows;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement.Condition;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result shapes of conditional writes and batches. They are Cassandra's, except for a batch over several tables. */
final class ConditionalResults {
    private static final byte[] TRUE = Values.ofBoolean(true);
    private static final byte[] FALSE = Values.ofBoolean(false);
    private static final ThreadCache<RowView> VIEWS = new ThreadCache<>(RowView::new);

    private final TableLayout layout;
    private final boolean spansTables;
    private final boolean writesStaticRow;
    private final boolean namesClusteredRows;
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
        namesClusteredRows = layout.clusteringKey().isEmpty()
                || statements.stream().anyMatch(statement -> statement.where().restricts(Column.Kind.CLUSTERING));
        List<ColumnSpec> appliedSpecs = List.of(layout.describe("[applied]", NativeType.BOOLEAN));
        applied = Result.Rows.ofRow(appliedSpecs, TRUE);
        notApplied = Result.Rows.ofRow(appliedSpecs, FALSE);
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

    boolean showsFirstRows() {
        return !spansTables && layout.hasStaticColumns();
    }

    /** As in Cassandra, a failure shows the first row of each partition of which the bound conditions test only the static row. */
    void addFirstRows(ProgramBuilder program) {
        Map<byte[], Integer> staticIndexes = new TreeMap<>(Keys.ORDER);
        Set<byte[]> prefixesWithTestedRows = new TreeSet<>(Keys.ORDER);
        List<RowTarget> targets = program.getRows();
        for (int index = 0; index < targets.size(); index++) {
            byte[] key = targets.get(index).key();
            if (targets.get(index).isReturned()) {
                byte[] prefix = Partition.ofKey(key).prefix();
                if (Slice.isStaticRow(key, prefix.length)) {
                    staticIndexes.put(prefix, index);
                } else {
                    prefixesWithTestedRows.add(prefix);
                }
            }
        }
        staticIndexes.keySet().removeAll(prefixesWithTestedRows);
        staticIndexes
                .values()
                .forEach(index -> program.addFirstRow(new ProgramEpilogue.FirstRow(index, !namesClusteredRows)));
    }

    /** See {@link WriteProgram#returnedColumnIds}. */
    int[] getColumnIds() {
        return columnIds;
    }

    Result format(CommandResult result, List<RowTarget> targets) {
        if (result.status() == Status.APPLIED) {
            return applied;
        }
        if (spansTables) {
            return Result.Rows.ofRow(failureSpecs, FALSE, Values.ofInt(result.failedStatement()));
        }
        ResultRows rows = new ResultRows();
        RowView view = VIEWS.take();
        NavigableMap<byte[], byte[]> existingRows = getExistingRows(result, targets);
        existingRows.forEach((key, value) -> {
            if (!view.isInPartitionOf(key)) {
                view.reset(layout);
            }
            view.load(key, value, Long.MIN_VALUE, ClockGaps.NONE);
            if (view.hasClusteredRow() || showsStaticRowAlone(view, existingRows.higherKey(key))) {
                rows.addValue(ByteView.of(FALSE));
                columns.forEach(column -> rows.addValue(view.findValue(column)));
                rows.finishRow();
            }
        });
        VIEWS.release(view.reset(layout));
        return rows.getRowCount() == 0 ? notApplied : new Result.Rows(failureSpecs, rows, null);
    }

    private boolean showsStaticRowAlone(RowView view, byte @Nullable [] nextKey) {
        return (writesStaticRow || view.isStaticRowLive()) && (nextKey == null || !view.isInPartitionOf(nextKey));
    }

    private static NavigableMap<byte[], byte[]> getExistingRows(CommandResult result, List<RowTarget> targets) {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        int index = 0;
        for (RowTarget target : targets) {
            byte[] value = target.isReturned() ? result.rows().get(index++) : null;
            if (value != null) {
                rows.put(target.key(), value);
            }
        }
        for (; index < result.rows().size(); index += 2) {
            rows.put(
                    requireNonNull(result.rows().get(index)),
                    requireNonNull(result.rows().get(index + 1)));
        }
        return rows;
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
        return statements.stream().flatMap(WriteStatement::streamTestedColumns);
    }
}
