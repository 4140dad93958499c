package io.rondo.cql.write;

import io.rondo.cql.command.Check;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.Operand;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.RowLocator;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.DataStatement.Condition;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.StoredColumn;
import io.rondo.cql.term.Term;
import io.rondo.cql.where.ClusteringRestrictions;
import io.rondo.cql.where.ComputedKeys;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Binds a {@link WriteStatement} that reads its own row, or computes its clustering key or its TTL. Its expressions refer to the index
 * of the row, so they are bound once for each row.
 *
 * @param readColumns those that its values and its TTL read
 * @param calculationInputs those of {@code readColumns} from which it calculates a value or its TTL
 * @param condition replaces {@link WriteStatement#conditions}
 * @param testedColumns those that {@code condition} reads
 */
record ComputedWrite(
        Set<Column> readColumns,
        Set<Column> calculationInputs,
        @Nullable Term condition,
        Set<Column> testedColumns,
        boolean hasComputedKey) {
    /** @param readColumns collects the columns that the bound terms read */
    private record OwnRow(int staticIndex, int rowIndex, ToIntFunction<Column> mutationCounts, List<Column> readColumns)
            implements StoredColumn.OwnRow {
        @Override
        public int getRowIndex(Column column) {
            readColumns.add(column);
            return column.kind() == Column.Kind.STATIC ? staticIndex : rowIndex;
        }

        @Override
        public int getMutationCount(Column column) {
            return mutationCounts.applyAsInt(column);
        }
    }

    private static final int NO_ROW = -1;

    boolean readsClusteredRow() {
        return hasClusteredColumn(readColumns) || hasClusteredColumn(testedColumns);
    }

    /** See {@link WriteStatement#bind}. */
    void bind(
            WriteStatement statement,
            Bindings bindings,
            ProgramBuilder program,
            int statementIndex,
            boolean returnsRows) {
        new Binder(
                        this,
                        statement,
                        bindings,
                        program,
                        statementIndex,
                        returnsRows && statement.isConditional(),
                        program.getMutationCount())
                .bindPartitions();
    }

    private boolean readsStaticRow() {
        return hasKind(readColumns, Column.Kind.STATIC) || hasKind(testedColumns, Column.Kind.STATIC);
    }

    static boolean hasClusteredColumn(Set<Column> columns) {
        return hasKind(columns, Column.Kind.REGULAR) || hasKind(columns, Column.Kind.CLUSTERING);
    }

    private static boolean hasKind(Set<Column> columns, Column.Kind kind) {
        return !columns.isEmpty() && columns.stream().anyMatch(column -> column.kind() == kind);
    }

    private record Binder(
            ComputedWrite write,
            WriteStatement statement,
            Bindings bindings,
            ProgramBuilder program,
            int statementIndex,
            boolean isReturned,
            int earlierMutationCount) {
        void bindPartitions() {
            TableLayout layout = statement.layout();
            boolean deletesRows = statement.kind() == WriteStatement.Kind.DELETE_ROWS;
            RowLocator locator = write.hasComputedKey ? bindLocator() : null;
            List<Slice> slices = write.hasComputedKey ? List.of() : statement.bindSlices(bindings);
            boolean usesStaticRow = !statement.staticUpdates().isEmpty() || write.readsStaticRow();
            for (Partition partition : statement.where().bindPartitions(bindings)) {
                program.addToken(partition.token());
                int staticIndex = usesStaticRow
                        ? program.addRow(layout, partition.getKey(Slice.STATIC_ROW.start()), isReturned)
                        : NO_ROW;
                IntArrayList rowIndexes = new IntArrayList(1);
                if (statement.isStaticOnly()) {
                    rowIndexes.add(staticIndex);
                }
                if (locator != null) {
                    if (deletesRows) {
                        program.addDelete(layout, partition, locator);
                    } else {
                        rowIndexes.add(program.addRow(layout, partition, locator));
                    }
                }
                for (Slice slice : slices) {
                    Span span = partition.getSpan(slice);
                    if (deletesRows) {
                        program.addDelete(span);
                    }
                    if (!deletesRows || statement.isConditional()) {
                        rowIndexes.add(program.addRow(layout, span.start(), isReturned));
                    }
                }
                int startIndex = program.getMutationCount();
                boolean needsGroup = false;
                for (int index = 0; index < rowIndexes.size(); index++) {
                    needsGroup |= addUpdates(staticIndex, rowIndexes.getInt(index), index == 0);
                    addCheck(staticIndex, rowIndexes.getInt(index));
                }
                if (needsGroup) {
                    program.groupUpdates(startIndex);
                }
            }
        }

        private RowLocator bindLocator() {
            ClusteringRestrictions clustering = statement.where().getClustering();
            RowLocator.Kind rowKind = statement.layout().needsExactClustering()
                    ? RowLocator.Kind.ROW_WITH_EXACT_CLUSTERING
                    : RowLocator.Kind.ROW;
            return ComputedKeys.bindLocator(
                    clustering, clustering.namesRows() ? rowKind : RowLocator.Kind.SLICE, bindings);
        }

        /** Returns whether the updates of the static row and of the other row would be wrong if they were evaluated in turn. */
        private boolean addUpdates(int staticIndex, int rowIndex, boolean includesStaticRow) {
            OwnRow ownRow = new OwnRow(staticIndex, rowIndex, _ -> earlierMutationCount, new ArrayList<>());
            bindings.setOwnRow(ownRow);
            Term ttl = statement.ttl();
            Operand computedTtl = ttl != null && ttl.isDeferred() ? ttl.bind(bindings) : null;
            int ttlSeconds = computedTtl == null ? statement.bindTtlSeconds(bindings) : 0;
            int ttlReadCount = ownRow.readColumns.size();
            List<Operation> staticOperations = WriteStatement.bindOperations(
                    bindings, includesStaticRow ? statement.staticUpdates() : List.of(), false);
            if (!staticOperations.isEmpty()) {
                program.addUpdate(staticIndex, ttlSeconds, computedTtl, staticOperations);
            }
            boolean needsLocatedRow = write.hasComputedKey
                    && !staticOperations.isEmpty()
                    && ownRow.readColumns.stream().anyMatch(column -> column.kind() != Column.Kind.STATIC);
            ownRow.readColumns.subList(ttlReadCount, ownRow.readColumns.size()).clear();
            List<Operation> operations = WriteStatement.bindOperations(
                    bindings,
                    statement.rowUpdates(),
                    statement.kind() == WriteStatement.Kind.INSERT && !statement.isStaticOnly());
            if (!write.hasComputedKey) {
                operations = statement.bindExactClustering(operations, bindings).apply(program.getRowKey(rowIndex));
            }
            if (!operations.isEmpty() || needsLocatedRow) {
                program.addUpdate(rowIndex, ttlSeconds, computedTtl, operations);
            }
            // The first statement of a request reads the initial rows, which show none of its writes.
            return needsLocatedRow
                    || (earlierMutationCount > 0
                            && !operations.isEmpty()
                            && statement.staticUpdates().stream()
                                    .anyMatch(update -> ownRow.readColumns.contains(
                                            update.target().column())));
        }

        private void addCheck(int staticIndex, int rowIndex) {
            if (write.condition != null) {
                // The condition of a debit must test the value from which it subtracts.
                bindings.setOwnRow(new OwnRow(
                        staticIndex,
                        rowIndex,
                        column -> write.calculationInputs.contains(column) || statement.hasArithmeticOn(column)
                                ? earlierMutationCount
                                : 0,
                        new ArrayList<>()));
                program.addCheck(new Check(statementIndex, write.condition.bind(bindings), 0));
            } else if (statement.isConditional()) {
                program.addCheck(Check.ofPresence(
                        statementIndex,
                        ColumnReference.ofRow(rowIndex),
                        statement.conditionKind() == Condition.Kind.EXISTS));
            }
        }
    }
}
