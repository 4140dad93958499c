package io.rondo.cql.interpreter;

import io.rondo.cql.interpreter.Expression.Literal;
import io.rondo.cql.interpreter.Expression.Read;
import io.rondo.cql.interpreter.Request.Assignment;
import io.rondo.cql.interpreter.Request.Form;
import io.rondo.cql.interpreter.Request.Let;
import io.rondo.cql.interpreter.Request.Statement;
import io.rondo.cql.interpreter.Request.Table;
import io.rondo.cql.interpreter.Request.Verb;
import io.rondo.cql.interpreter.Request.Where;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates two tables, and valid requests on a few of their rows. */
final class RequestGenerator {
    static final int PARTITION_COUNT = 2;

    private final Random random;
    private final boolean keepsExpiry;
    private final List<Table> tables;
    private final List<Let> lets = new ArrayList<>();

    /** @param keepsExpiry whether a TTL may call {@code ttl} */
    RequestGenerator(Random random, boolean keepsExpiry) {
        this.random = random;
        this.keepsExpiry = keepsExpiry;
        tables = Stream.of("first_table", "second_table")
                .map(name -> {
                    int indexKind = random.nextInt(5);
                    return new Table(name, random.nextBoolean(), random.nextBoolean(), indexKind < 3, indexKind == 0);
                })
                .toList();
    }

    List<Table> getTables() {
        return tables;
    }

    Request generateRequest() {
        lets.clear();
        int choice = random.nextInt(6);
        if (choice == 0) {
            return new Request(Form.SINGLE, List.of(), List.of(), null, List.of(generateFullRow()), List.of());
        } else if (choice == 1) {
            Statement statement = generateStatement(true);
            boolean returnsRow = statement.where().operator().equals("=")
                    && statement.where().namesRows()
                    && statement.verb() != Verb.DELETE_ROWS
                    && !statement.isConditional();
            List<Expression> outputs =
                    returnsRow ? generateOutputs(createGenerator(List.of(Column.values()))) : List.of();
            return new Request(Form.SINGLE, List.of(), outputs, null, List.of(statement), List.of());
        } else if (choice <= 3) {
            return new Request(Form.BATCH, List.of(), List.of(), null, generateStatements(true), List.of());
        }
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            lets.add(new Let("row" + count, generateWhere(List.of("=", "", "", ">", "<=")), random.nextBoolean()));
        }
        ExpressionGenerator expressions = createGenerator(List.of());
        Expression condition = random.nextBoolean() ? expressions.generateCondition(2) : null;
        return new Request(
                Form.TRANSACTION,
                List.copyOf(lets),
                generateOutputs(expressions),
                condition,
                generateStatements(false),
                condition != null && random.nextBoolean() ? generateStatements(false) : List.of());
    }

    private List<Expression> generateOutputs(ExpressionGenerator expressions) {
        return Stream.generate(() -> expressions.generateStored(random.nextInt(3), null))
                .limit(random.nextInt(3))
                .toList();
    }

    /** Its expressions read the LETs, and {@code ownColumns} of the statement's row. */
    private ExpressionGenerator createGenerator(List<Column> ownColumns) {
        List<Read> reads = new ArrayList<>();
        for (Column column : Column.values()) {
            if (ownColumns.contains(column)) {
                reads.addAll(
                        Collections.nCopies(2, new Read(Expression.OWN_ROW, column, Expression.Property.VALUE, null)));
            }
            lets.forEach(let -> reads.add(new Read(let.name(), column, Expression.Property.VALUE, null)));
        }
        return new ExpressionGenerator(random, reads);
    }

    /** The empty operator restricts only the partition. */
    private Where generateWhere(List<String> operators) {
        ExpressionGenerator keys = createGenerator(List.of());
        String operator = keys.choose(operators);
        List<Expression> positions = switch (operator) {
            case "" -> List.of();
            case "IN" ->
                List.of(
                        new Literal((long) random.nextInt(4), Type.INT),
                        new Literal((long) random.nextInt(4), Type.INT));
            default -> List.of(keys.generateKey());
        };
        // Most statements share a partition.
        return new Where(tables.get(random.nextInt(4) / 3), random.nextInt(4) / 3, operator, positions);
    }

    private Statement generateFullRow() {
        ExpressionGenerator literals = createGenerator(List.of());
        List<Assignment> assignments = Column.SCALARS.stream()
                .map(column -> new Assignment(column, null, literals.generateValue(column.getType())))
                .toList();
        return new Statement(
                Verb.INSERT,
                generateWhere(List.of("=")),
                assignments,
                random.nextInt(3) == 0 ? literals.generateTtl(false) : null,
                null,
                null);
    }

    private List<Statement> generateStatements(boolean allowsConditions) {
        return Stream.generate(() -> generateStatement(allowsConditions))
                .limit(1 + random.nextInt(3))
                .toList();
    }

    private Statement generateStatement(boolean allowsCondition) {
        Verb verb = List.of(Verb.INSERT, Verb.DELETE_CELLS, Verb.DELETE_ROWS, Verb.UPDATE)
                .get(Math.min(3, random.nextInt(7)));
        Where where = generateWhere(
                switch (verb) {
                    case INSERT -> List.of("=", "=", "=", "");
                    case DELETE_ROWS -> List.of("=", "=", "=", "=", "=", "IN", "", ">", "<=");
                    default -> List.of("=", "=", "=", "=", "=", "=", "IN", "");
                });
        List<Column> targets = chooseTargets(verb, where);
        boolean writesStaticRow = targets.stream().anyMatch(column -> column.getKind() == Column.Kind.STATIC);
        boolean readsOnlyStaticRow = !where.namesRows() || (where.operator().equals("IN") && writesStaticRow);
        List<Column> readable = readsOnlyStaticRow ? Column.listColumns(Column.Kind.STATIC) : List.of(Column.values());
        ExpressionGenerator expressions = createGenerator(random.nextInt(4) == 0 ? List.of() : readable);
        List<Assignment> assignments = new ArrayList<>();
        for (Column column : targets) {
            boolean readsEachRow = where.operator().equals("IN") && column.getKind() != Column.Kind.STATIC;
            assignments.add(generateAssignment(
                    verb, column, readsEachRow ? createGenerator(List.of(Column.values())) : expressions));
        }
        if (where.namesRows()
                && verb != Verb.INSERT
                && !targets.isEmpty()
                && Column.listColumns(Column.Kind.STATIC).containsAll(targets)) {
            // A statement that names a row must use it.
            assignments.add(
                    verb == Verb.DELETE_CELLS || readsOnlyStaticRow
                            ? new Assignment(Column.TINY, null, null)
                            : new Assignment(
                                    assignments.removeLast().column(),
                                    null,
                                    new Read(Expression.OWN_ROW, Column.INDEXED, Expression.Property.VALUE, null)));
        }
        Expression ttl = (verb == Verb.INSERT || verb == Verb.UPDATE) && random.nextInt(3) == 0
                ? expressions.generateTtl(keepsExpiry)
                : null;
        boolean isConditional = allowsCondition
                && random.nextInt(3) == 0
                && (where.operator().equals("=") || (where.positions().isEmpty() && verb != Verb.DELETE_ROWS));
        if (!isConditional || verb == Verb.INSERT || random.nextInt(5) == 0) {
            return new Statement(verb, where, assignments, ttl, null, isConditional ? verb != Verb.INSERT : null);
        }
        // A condition on few columns more often tests one that its statement uses.
        List<Column> tested = targets.isEmpty() || random.nextBoolean()
                ? readable
                : List.of(targets.getFirst(), expressions.choose(readable));
        return new Statement(
                verb, where, assignments, ttl, createGenerator(tested).generateCondition(1), null);
    }

    private List<Column> chooseTargets(Verb verb, Where where) {
        List<Column> columns = new ArrayList<>(
                !where.namesRows()
                        ? Column.listColumns(Column.Kind.STATIC)
                        : verb == Verb.INSERT
                                ? Column.SCALARS
                                : Column.listColumns(
                                        Column.Kind.STATIC, Column.Kind.REGULAR, Column.Kind.MAP, Column.Kind.LIST));
        Collections.shuffle(columns, random);
        return columns.subList(0, verb == Verb.DELETE_ROWS ? 0 : Math.min(columns.size(), 1 + random.nextInt(3)));
    }

    private Assignment generateAssignment(Verb verb, Column column, ExpressionGenerator expressions) {
        boolean appends = column.getKind() == Column.Kind.LIST && verb == Verb.UPDATE && random.nextInt(4) > 0;
        Expression key = column.isCollection() && !appends ? expressions.generateKey() : null;
        if (verb == Verb.DELETE_CELLS) {
            return new Assignment(column, key, null);
        }
        boolean isChain = verb == Verb.UPDATE
                && !column.isCollection()
                && !expressions.readableColumns().isEmpty()
                && random.nextInt(4) == 0;
        return new Assignment(
                column, key, isChain ? expressions.generateChain(column) : expressions.generateValue(column.getType()));
    }
}
