package io.rondo.cql.write;

import io.rondo.cql.command.Check;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.RowConstraints;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.DataStatement.Condition;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.type.Values;
import io.rondo.cql.where.ClusteringRestrictions;
import io.rondo.cql.where.WhereClause;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A validated INSERT, UPDATE or DELETE.
 *
 * @param isStaticOnly whether the statement names no row but the static one
 * @param constraints those of the table that this statement could violate
 * @param jsonParser for INSERT JSON, computes the values of the columns
 * @param computed null unless the statement reads its own row, or computes its clustering key or its TTL
 */
record WriteStatement(
        Kind kind,
        TableLayout layout,
        WhereClause where,
        List<ColumnUpdate> staticUpdates,
        List<ColumnUpdate> rowUpdates,
        Condition.Kind conditionKind,
        List<ColumnCondition> conditions,
        boolean isStaticOnly,
        boolean hasArithmetic,
        boolean hasReturning,
        List<RowConstraints> constraints,
        @Nullable Term ttl,
        @Nullable Term requestId,
        @Nullable Function<Bindings, List<byte @Nullable []>> jsonParser,
        @Nullable ComputedWrite computed) {

    private static final Operation MARK_ROW = Operation.ofCell(Cell.ROW_MARKER, new byte[0]);
    private static final List<Slice> WHOLE_PARTITION = List.of(Slice.WHOLE_PARTITION);
    private static final int NO_ROW = -1;

    enum Kind {
        INSERT,
        /** UPDATE, and DELETE of columns. */
        UPDATE,
        DELETE_ROWS
    }

    boolean isConditional() {
        return conditionKind != Condition.Kind.NONE;
    }

    /** The columns that the condition reads; regular before static ones. */
    Stream<Column> streamTestedColumns() {
        Stream<Column> columns = computed != null
                ? computed.testedColumns().stream()
                : conditions.stream().map(condition -> condition.subject().column());
        return columns.sorted(Comparator.comparing(column -> column.kind() == Column.Kind.STATIC));
    }

    boolean isOnCounterTable() {
        return layout.hasCounters();
    }

    /** Adds this statement to {@code program}. With {@code returnsRows}, a failed condition reports what it read. */
    void bind(Bindings bindings, ProgramBuilder program, int statementIndex, boolean returnsRows) {
        bindJson(bindings);
        for (int index = 0; index < constraints.size(); index++) {
            program.addConstraints(constraints.get(index));
        }
        if (layout.table().hasChangeFeed()) {
            program.addFeedTable(layout.table().id());
        }
        if (computed != null) {
            computed.bind(this, bindings, program, statementIndex, returnsRows);
            return;
        }
        int earlierMutationCount = program.getMutationCount();
        int ttlSeconds = bindTtlSeconds(bindings);
        List<Operation> staticOperations = bindOperations(bindings, staticUpdates, false);
        List<Operation> rowOperations = bindOperations(bindings, rowUpdates, kind == Kind.INSERT);
        Function<byte[], List<Operation>> operationsOfRow = bindExactClustering(rowOperations, bindings);
        boolean usesStaticRow = !staticUpdates.isEmpty() || hasCondition(true);
        if (where.namesOneRow() && !usesStaticRow) {
            Span span = Span.ofKey(where.bindRowKey(bindings));
            program.addToken(span.getFirstToken());
            int rowIndex = addSpan(span, operationsOfRow, ttlSeconds, returnsRows, program);
            addChecks(bindings, program, statementIndex, NO_ROW, rowIndex, earlierMutationCount);
            return;
        }
        List<Slice> slices = bindSlices(bindings);
        List<Partition> partitions = where.bindPartitions(bindings);
        for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
            Partition partition = partitions.get(partitionIndex);
            program.addToken(partition.token());
            int staticIndex = usesStaticRow
                    ? program.addRow(layout, partition.getKey(Slice.STATIC_ROW.start()), returnsRows && isConditional())
                    : NO_ROW;
            if (!staticOperations.isEmpty() && (isStaticOnly || !slices.isEmpty())) {
                program.addUpdate(staticIndex, ttlSeconds, staticOperations);
            }
            int rowIndex = staticIndex;
            for (Slice slice : slices) {
                rowIndex = addSpan(partition.getSpan(slice), operationsOfRow, ttlSeconds, returnsRows, program);
            }
            addChecks(bindings, program, statementIndex, staticIndex, rowIndex, earlierMutationCount);
        }
    }

    /** The partitions that this statement names, without its other terms. */
    List<Partition> bindPartitions(Bindings bindings) {
        bindJson(bindings);
        return where.bindPartitions(bindings);
    }

    private void bindJson(Bindings bindings) {
        if (jsonParser != null) {
            bindings.setComputedValues(jsonParser.apply(bindings));
        }
    }

    /** Adds the mutation of the clustered rows in {@code span}, and returns the index of the row that is read for it, if any. */
    private int addSpan(
            Span span,
            Function<byte[], List<Operation>> operationsOfRow,
            int ttlSeconds,
            boolean returnsRows,
            ProgramBuilder program) {
        List<Operation> operations = operationsOfRow.apply(span.start());
        boolean testsRow = conditionKind == Condition.Kind.COLUMNS ? hasCondition(false) : isConditional();
        boolean updatesRow = kind != Kind.DELETE_ROWS && !operations.isEmpty();
        int rowIndex = updatesRow || testsRow || hasReturning
                ? program.addRow(layout, span.start(), returnsRows && testsRow)
                : NO_ROW;
        if (updatesRow) {
            program.addUpdate(rowIndex, ttlSeconds, operations);
        } else if (kind == Kind.DELETE_ROWS) {
            program.addDelete(span);
        }
        return rowIndex;
    }

    private boolean hasCondition(boolean isStatic) {
        for (int index = 0; index < conditions.size(); index++) {
            if (conditions.get(index).subject().isStatic() == isStatic) {
                return true;
            }
        }
        return false;
    }

    List<Slice> bindSlices(Bindings bindings) {
        if (isStaticOnly) {
            return List.of();
        }
        ClusteringRestrictions clustering = where.getClustering();
        return clustering.isEmpty() && !clustering.namesRows() ? WHOLE_PARTITION : clustering.bindSlices(bindings);
    }

    private void addChecks(
            Bindings bindings,
            ProgramBuilder program,
            int statementIndex,
            int staticIndex,
            int rowIndex,
            int earlierMutationCount) {
        if (conditionKind == Condition.Kind.EXISTS || conditionKind == Condition.Kind.NOT_EXISTS) {
            program.addCheck(Check.ofPresence(
                    statementIndex, ColumnReference.ofRow(rowIndex), conditionKind == Condition.Kind.EXISTS));
        }
        for (int index = 0; index < conditions.size(); index++) {
            ColumnCondition condition = conditions.get(index);
            Column column = condition.subject().column();
            int subjectIndex = condition.subject().isStatic() ? staticIndex : rowIndex;
            // The condition of a debit must test the value from which it subtracts.
            boolean readsEarlierWrites =
                    hasArithmeticOn(column) && program.isWritten(subjectIndex, column.id(), earlierMutationCount);
            program.addCheck(condition.bind(
                    bindings, statementIndex, subjectIndex, readsEarlierWrites ? earlierMutationCount : 0));
        }
    }

    boolean hasArithmeticOn(Column column) {
        for (ColumnUpdate update : column.kind() == Column.Kind.STATIC ? staticUpdates : rowUpdates) {
            if (update.isArithmetic() && update.target().column().id() == column.id()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the function from the key of a row to its operations. */
    Function<byte[], List<Operation>> bindExactClustering(List<Operation> operations, Bindings bindings) {
        if (!layout.needsExactClustering() || operations.isEmpty()) {
            return _ -> operations;
        }
        UnaryOperator<byte[]> exactValues = where.getClustering().bindExactValues(bindings);
        return key -> {
            List<Operation> extended = new ArrayList<>(operations);
            extended.add(Operation.ofCell(Cell.EXACT_CLUSTERING, exactValues.apply(key)));
            return extended;
        };
    }

    static List<Operation> bindOperations(Bindings bindings, List<ColumnUpdate> updates, boolean marksRow) {
        if (updates.isEmpty() && !marksRow) {
            return List.of();
        }
        List<Operation> operations = new ArrayList<>(updates.size() + 1);
        if (marksRow) {
            operations.add(MARK_ROW);
        }
        for (ColumnUpdate update : updates) {
            update.bind(bindings, operations);
        }
        return operations;
    }

    int bindTtlSeconds(Bindings bindings) {
        byte[] value = ttl == null ? Execution.UNSET : ttl.evaluateOrUnset(bindings);
        if (Term.isUnset(value)) {
            return layout.table().defaultTtlSeconds();
        }
        return value == null ? 0 : Limits.checkTtl(Values.toLong(value));
    }
}
