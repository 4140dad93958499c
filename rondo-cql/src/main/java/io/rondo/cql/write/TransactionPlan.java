package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.Check;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.CommandResult;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.command.Operand;
import io.rondo.cql.command.RowTarget;
import io.rondo.cql.command.Status;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.ResultRows;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.select.EmbeddedSelect;
import io.rondo.cql.select.SelectorNames;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.StatementScope;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.term.VolatileValues;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.Elements;
import io.rondo.cql.where.RightOperands;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A planned {@code BEGIN TRANSACTION}. Its SELECT and its conditions see the state before its writes. */
public final class TransactionPlan extends CommandPlan {
    private final Lets lets = new Lets();
    private final @Nullable EmbeddedSelect select;
    private final List<Lets.Reference> references = new ArrayList<>();
    private final List<BiConsumer<Bindings, ProgramBuilder>> conditions = new ArrayList<>();
    private final List<WriteStatement> statements = new ArrayList<>();
    private final List<ColumnSpec> resultColumns = new ArrayList<>();
    /** Null without an IF. */
    private final @Nullable AppliedColumn appliedColumn;

    private final int[] returnedColumnIds;
    private final List<ColumnSpec> variables;
    private final Submitter submitter;
    private final PlanSource source;

    public TransactionPlan(DataStatement.Transaction transaction, StatementScope scope) {
        List<TermCompiler> compilers = new ArrayList<>();
        Function<QualifiedName, TermCompiler> createCompiler = table -> {
            compilers.add(scope.createCompiler(table));
            return compilers.getLast();
        };
        transaction
                .lets()
                .forEach(let -> lets.define(
                        let.name(), createCompiler.apply(let.select().table()), let.select()));
        DataStatement.Select selectSyntax = transaction.select();
        select = selectSyntax == null
                ? null
                : new EmbeddedSelect(createCompiler.apply(selectSyntax.table()), selectSyntax);
        for (DataStatement.Modification statement : transaction.statements()) {
            statements.add(WriteStatementCompiler.compile(createCompiler.apply(statement.table()), lets, statement));
        }
        checkClauses(transaction);
        TermCompiler compiler = compilers.getFirst();
        transaction.references().forEach(selector -> addReference(compiler, selector));
        transaction.conditions().forEach(relation -> addCondition(compiler, relation));
        if (select != null) {
            resultColumns.addAll(select.getResultColumns());
        }
        appliedColumn =
                transaction.conditions().isEmpty() ? null : new AppliedColumn(compiler.getLayout(), resultColumns);
        returnedColumnIds = IntStream.concat(
                        IntStream.of(Cell.EXACT_CLUSTERING),
                        references.stream()
                                .mapToInt(reference -> reference.path().column().id()))
                .sorted()
                .toArray();
        Term requestId = WriteStatementCompiler.compileRequestId(compiler, transaction.using());
        List<Table> tables =
                compilers.stream().map(each -> each.getLayout().table()).toList();
        variables = scope.getVariables();
        source = PlanSource.capture(scope, otherScope -> new TransactionPlan(transaction, otherScope));
        submitter = new Submitter(
                statements,
                _ -> 0,
                Stream.concat(
                                lets.getAll().stream().map(Lets.Let::where),
                                Stream.ofNullable(select).map(EmbeddedSelect::getWhereClause))
                        .toList(),
                requestId == null ? List.of() : List.of(new Submitter.OffsetTerm(requestId, 0)),
                new RequestHasher(List.of(new StatementHash(tables, transaction)), variables));
    }

    @Override
    public List<ColumnSpec> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        if (!lets.getAll().isEmpty()) {
            return lets.getAll().iterator().next().where().getPartitionKeyIndexes();
        }
        return select != null
                ? select.getPartitionKeyIndexes()
                : statements.getFirst().where().getPartitionKeyIndexes();
    }

    @Override
    public List<ColumnSpec> getResultColumns() {
        return appliedColumn == null ? resultColumns : appliedColumn.getColumns();
    }

    public boolean isConditional() {
        return appliedColumn != null;
    }

    @Override
    Submitter getSubmitter() {
        return submitter;
    }

    @Override
    PlanSource getSource() {
        return source;
    }

    @Override
    boolean returnsRows() {
        return !resultColumns.isEmpty();
    }

    @Override
    @Nullable
    Result formatWithoutRows(CommandResult result) {
        return returnsRows() ? null : addAppliedColumn(result, Result.EMPTY);
    }

    @Override
    BoundWrite bind(Execution execution, ProgramBuilder program, VolatileValues volatileValues) {
        Bindings bindings = new Bindings(execution, 0, program, volatileValues);
        lets.bind(bindings, program, !references.isEmpty());
        Formatter formatter = bindFormatter(new Bindings(execution, 0, null, volatileValues), program);
        conditions.forEach(condition -> condition.accept(bindings, program));
        statements.forEach(statement -> statement.bind(bindings, program, 0, false));
        long[] tokens = program.getTokens();
        WriteProgram built = program.build(returnedColumnIds, !resultColumns.isEmpty());
        return new BoundWrite(
                tokens, built, result -> addAppliedColumn(result, formatter.format(result, built.rows())));
    }

    private Result addAppliedColumn(CommandResult result, Result selected) {
        return appliedColumn == null ? selected : appliedColumn.prependTo(selected, result.status() == Status.APPLIED);
    }

    private interface Formatter {
        Result format(CommandResult result, List<RowTarget> targets);
    }

    private Formatter bindFormatter(Bindings bindings, ProgramBuilder program) {
        if (select != null) {
            List<Span> spans = select.bindSpans(bindings);
            program.setSelection(spans);
            if (spans.isEmpty()) {
                select.getWhereClause()
                        .bindPartitions(bindings)
                        .forEach(partition -> program.addToken(partition.token()));
            }
            Function<ReadResult, Result> formatter = select.bindFormatter(bindings);
            return (result, _) ->
                    formatter.apply(Objects.requireNonNullElse(result.selection(), new ReadResult(List.of(), 0, 0)));
        }
        if (references.isEmpty()) {
            return (_, _) -> Result.EMPTY;
        }
        List<byte @Nullable []> elementKeys = new ArrayList<>(references.size());
        references.forEach(reference -> elementKeys.add(reference.path().bindKey(bindings)));
        return (result, targets) -> {
            ResultRows rows = new ResultRows();
            Map<Integer, RowView> views = new HashMap<>();
            for (int index = 0; index < references.size(); index++) {
                Lets.Reference reference = references.get(index);
                Column column = reference.path().column();
                byte[] value = views.computeIfAbsent(
                                reference.let().rowIndex(), _ -> createView(reference.let(), result, targets))
                        .getValue(column);
                byte[] key = elementKeys.get(index);
                int length = value == null ? 0 : value.length;
                bindings.addComputation(length);
                bindings.reserveResult((long) rows.getByteCount() + length);
                rows.addValue(ByteView.ofNullable(key == null ? value : Elements.find(column.type(), value, key)));
            }
            rows.finishRow();
            return new Result.Rows(resultColumns, rows, null);
        };
    }

    private static RowView createView(Lets.Let let, CommandResult result, List<RowTarget> targets) {
        RowView view = new RowView().reset(let.layout());
        for (int index = let.rowIndex() + (let.readsStaticRow() ? 1 : 0); index >= let.rowIndex(); index--) {
            byte[] value = result.rows().get(index);
            if (value != null) {
                view.load(targets.get(index).key(), value, Long.MIN_VALUE, ClockGaps.NONE);
            }
        }
        return view;
    }

    private void checkClauses(DataStatement.Transaction transaction) {
        if (statements.isEmpty() && select == null && transaction.references().isEmpty()) {
            throw invalid("A transaction needs a SELECT or a write");
        }

        if (transaction.using().ttl() != null) {
            throw invalid("A TTL belongs on the statements of a transaction, not on the transaction");
        }
        if (statements.stream().anyMatch(statement -> statement.isConditional() || statement.requestId() != null)) {
            throw invalid("A statement in a transaction takes no IF clause or REQUEST_ID of its own");
        }
    }

    private void addReference(TermCompiler compiler, DataStatement.Selector selector) {
        Lets.Reference reference = lets.compileReference(compiler, selector.expression());
        references.add(reference);
        String name = Objects.requireNonNullElse(selector.alias(), SelectorNames.getName(selector.expression()));
        resultColumns.add(
                reference.let().layout().describe(name, reference.path().type()));
    }

    /** Unlike in the IF clause of a write, a comparison with null is false here, as in SQL. */
    private void addCondition(TermCompiler compiler, Relation relation) {
        Operator operator = relation.operator();
        boolean testsNull = operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL;
        Lets.Let let = lets.findLet(relation.left());
        if (let != null && testsNull) {
            Check check = Check.ofPresence(0, ColumnReference.ofRow(let.rowIndex()), operator == Operator.IS_NOT_NULL);
            conditions.add((bindings, program) -> program.addCheck(check));
            return;
        }
        Lets.Reference left = lets.compileCellReference(compiler, relation.left());
        conditions.add((bindings, program) ->
                program.addCheck(Check.ofPresence(0, left.bind(bindings), operator != Operator.IS_NULL)));
        ColumnPath path = left.path();
        if (lets.isReference(relation.right())) {
            if (operator != Operator.EQUAL && operator != Operator.NOT_EQUAL && !Comparison.isOrdering(operator)) {
                throw unsupported("a reference on the right of " + operator);
            }
            Function<Bindings, Operand> right =
                    lets.compileOperand(compiler, relation.right(), path.name(), path.type());
            conditions.add((bindings, program) -> {
                Operand operand = right.apply(bindings);
                program.addCheck(Check.ofPresence(0, requireNonNull(operand.reference()), true));
                program.addCheck(new Check(0, left.bind(bindings), operator, List.of(operand), 0));
            });
        } else if (!testsNull) {
            RightOperands right = RightOperands.compile(compiler, relation, path.name(), path.type());
            conditions.add((bindings, program) -> {
                List<Operand> operands = new ArrayList<>();
                for (byte[] value : right.evaluate(bindings, path.name())) {
                    bindings.reportIfAbsent(value, "a comparison; use IS NULL");
                    operands.add(Operand.of(value));
                }
                program.addCheck(new Check(0, left.bind(bindings), operator, operands, 0));
            });
        }
    }
}
