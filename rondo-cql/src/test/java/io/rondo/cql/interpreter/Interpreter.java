package io.rondo.cql.interpreter;

import io.rondo.cql.interpreter.Expression.Read;
import io.rondo.cql.interpreter.Request.Assignment;
import io.rondo.cql.interpreter.Request.Let;
import io.rondo.cql.interpreter.Request.Statement;
import io.rondo.cql.interpreter.Request.Verb;
import io.rondo.cql.interpreter.Request.Where;
import io.rondo.cql.interpreter.State.Cell;
import io.rondo.cql.interpreter.State.RowId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs one {@link Request} as docs/transactions.md describes it, statement by statement on copies of all rows. It uses no production code. */
final class Interpreter {
    enum Verdict {
        APPLIED,
        NOT_APPLIED,
        ERROR
    }

    /**
     * @param verdicts the permitted ones. A batch may report an error, or a later condition that fails.
     * @param outputs null if the result has no row of values
     * @param eventCount the number of events in the change feed
     */
    record Outcome(Set<Verdict> verdicts, List<Number> outputs, State state, int eventCount) {}

    private static final long ABSENT_POSITION = Long.MAX_VALUE;

    private final State initialState;
    private final long nowMicros;
    private final Map<String, RowId> rowsByName = new HashMap<>();
    private final Set<RowId> writtenRows = new HashSet<>();
    private State state;
    private int rangeEventCount;

    Interpreter(State previousState, long nowMicros) {
        this.nowMicros = nowMicros;
        initialState = previousState.copyLiveCells(nowMicros);
        state = initialState;
    }

    Outcome runRequest(Request request) {
        List<Statement> remaining = new ArrayList<>();
        try {
            request.lets().forEach(let -> rowsByName.put(let.name(), findRow(let)));
            List<Number> outputs = request.form() == Request.Form.TRANSACTION
                    ? createEvaluator(initialState).evaluateResults(request.outputs())
                    : null;
            boolean holds = request.condition() == null
                    || Boolean.TRUE.equals(createEvaluator(initialState).test(request.condition(), false));
            remaining.addAll(holds ? request.statements() : request.otherStatements());
            while (!remaining.isEmpty()) {
                if (!runStatement(remaining.removeFirst())) {
                    return new Outcome(EnumSet.of(Verdict.NOT_APPLIED), null, initialState, 0);
                }
            }
            checkUniqueIndexes();
            if (request.form() == Request.Form.SINGLE
                    && !request.outputs().isEmpty()
                    && state.exists(rowsByName.get(Expression.OWN_ROW))) {
                outputs = createEvaluator(state).evaluateResults(request.outputs());
            }
            int eventCount = rangeEventCount
                    + (int) writtenRows.stream()
                            .filter(id -> id.table().hasFeed())
                            .count();
            return new Outcome(EnumSet.of(holds ? Verdict.APPLIED : Verdict.NOT_APPLIED), outputs, state, eventCount);
        } catch (ArithmeticException e) {
            return new Outcome(
                    remaining.stream().anyMatch(Statement::isConditional)
                            ? EnumSet.of(Verdict.ERROR, Verdict.NOT_APPLIED)
                            : EnumSet.of(Verdict.ERROR),
                    null,
                    initialState,
                    0);
        }
    }

    /** A LET always shows the initial state, and the own row shows {@code ownState}. */
    private ExpressionEvaluator createEvaluator(State ownState) {
        return new ExpressionEvaluator(
                rowsByName, read -> read.row().equals(Expression.OWN_ROW) ? ownState : initialState, nowMicros);
    }

    private RowId findRow(Let let) {
        Where where = let.where();
        RowId absent = new RowId(where.table(), where.partition(), ABSENT_POSITION);
        try {
            List<RowId> rows = initialState.listRows(where.table(), where.partition()).stream()
                    .filter(createFilter(where))
                    .toList();
            return rows.isEmpty() ? absent : let.takesHighest() ? rows.getLast() : rows.getFirst();
        } catch (ExpressionEvaluator.NullOperandException e) {
            return absent;
        }
    }

    private Predicate<RowId> createFilter(Where where) {
        if (where.positions().isEmpty()) {
            return _ -> true;
        }
        long bound = evaluateInt(where.positions().getFirst(), createEvaluator(initialState));
        return id -> id.position() != State.STATIC_POSITION
                && ExpressionEvaluator.satisfies(Long.compare(id.position(), bound), where.operator());
    }

    private static long evaluateInt(Expression expression, ExpressionEvaluator evaluator) {
        Number value = Type.INT.convert(evaluator.evaluate(expression));
        if (value == null) {
            throw new ExpressionEvaluator.NullOperandException();
        }
        return value.longValue();
    }

    /** Returns false if the condition of {@code statement} fails. */
    private boolean runStatement(Statement statement) {
        Where where = statement.where();
        State before = state;
        state = before.copyLiveCells(nowMicros);
        RowId staticRow = new RowId(where.table(), where.partition(), State.STATIC_POSITION);
        if (statement.verb() == Verb.DELETE_ROWS && !where.namesRows()) {
            Predicate<RowId> filter = createFilter(where);
            Stream.concat(Stream.of(staticRow), before.listRows(where.table(), where.partition()).stream())
                    .filter(filter)
                    .forEach(state::deleteRow);
            writtenRows.removeIf(id -> id.withPosition(State.STATIC_POSITION).equals(staticRow) && filter.test(id));
            rangeEventCount += where.table().hasFeed() ? 1 : 0;
            return true;
        }
        List<RowId> rows = where.positions().stream()
                .map(position -> staticRow.withPosition(evaluateInt(position, createEvaluator(before))))
                .distinct()
                .toList();
        for (RowId row : rows.isEmpty() ? List.of(staticRow) : rows) {
            rowsByName.put(Expression.OWN_ROW, row);
            if (!testCondition(statement, row, before)) {
                return false;
            }
            writeRow(statement, row, createEvaluator(before));
        }
        return true;
    }

    private boolean testCondition(Statement statement, RowId row, State before) {
        if (statement.condition() == null) {
            return statement.expectsRow() == null || statement.expectsRow() == initialState.exists(row);
        }
        Set<Column> calculated = EnumSet.noneOf(Column.class);
        for (Assignment assignment : statement.assignments()) {
            addCalculationInputs(calculated, assignment.key(), assignment.value());
            if (hasArithmetic(assignment.value())
                    && !(assignment.column().isCollection() && assignment.key() == null)) {
                calculated.add(assignment.column());
            }
        }
        addCalculationInputs(calculated, statement.ttl());
        return Boolean.TRUE.equals(new ExpressionEvaluator(
                        rowsByName, read -> calculated.contains(read.column()) ? before : initialState, nowMicros)
                .test(statement.condition(), true));
    }

    private static void addCalculationInputs(Set<Column> columns, Expression... parts) {
        if (Stream.of(parts).anyMatch(Interpreter::hasArithmetic)) {
            Stream.of(parts)
                    .filter(Objects::nonNull)
                    .flatMap(Expression::streamParts)
                    .forEach(part -> {
                        if (part instanceof Read read) {
                            columns.add(read.column());
                        }
                    });
        }
    }

    private static boolean hasArithmetic(Expression expression) {
        return expression != null
                && expression
                        .streamParts()
                        .anyMatch(part -> part instanceof Expression.Arithmetic || part instanceof Expression.Negation);
    }

    private void writeRow(Statement statement, RowId row, ExpressionEvaluator evaluator) {
        long expiryMicros = evaluator.evaluateExpiry(statement.ttl());
        if (statement.verb() == Verb.DELETE_ROWS) {
            state.deleteRow(row);
            writtenRows.add(row);
        } else if (statement.verb() == Verb.INSERT && row.position() != State.STATIC_POSITION) {
            state.getCells(row, Column.POSITION).clear();
            state.getCells(row, Column.POSITION).add(new Cell(null, 0L, nowMicros, expiryMicros));
            writtenRows.add(row);
        }
        for (Assignment assignment : statement.assignments()) {
            Column column = assignment.column();
            Long key = assignment.key() == null ? null : evaluateInt(assignment.key(), evaluator);
            Number value = assignment.value() == null
                    ? null
                    : column.getType().convert(evaluator.evaluate(assignment.value()));
            Cell cell = value == null
                    ? null
                    : new Cell(column.getKind() == Column.Kind.MAP ? key : null, value, nowMicros, expiryMicros);
            assignCell(state.getCells(row, column), column, key, cell);
            writtenRows.add(column.getKind() == Column.Kind.STATIC ? row.withPosition(State.STATIC_POSITION) : row);
        }
    }

    /** A null {@code cell} deletes. */
    private static void assignCell(List<Cell> cells, Column column, Long key, Cell cell) {
        if (column.getKind() != Column.Kind.LIST) {
            cells.removeIf(other -> Objects.equals(other.key(), key));
            cells.addAll(Stream.ofNullable(cell).toList());
            cells.sort(Comparator.comparing(Cell::key));
        } else if (key == null ? cell == null : key < 0 || key >= cells.size()) {
            throw new ArithmeticException("The list has no index " + key + ", or the appended value is null");
        } else if (key == null) {
            cells.add(cell);
        } else {
            cells.remove(key.intValue());
            cells.addAll(key.intValue(), Stream.ofNullable(cell).toList());
        }
    }

    private void checkUniqueIndexes() {
        for (RowId row : writtenRows) {
            if (row.table().isIndexUnique()
                    && state.groupByIndexedValue(row.table()).values().stream().anyMatch(rows -> rows.size() > 1)) {
                throw new ArithmeticException(
                        "The unique index of " + row.table().name() + " has a duplicate");
            }
        }
    }
}
