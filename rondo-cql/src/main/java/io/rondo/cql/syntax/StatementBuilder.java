package io.rondo.cql.syntax;

import static io.rondo.cql.syntax.ExpressionBuilder.buildAll;
import static io.rondo.cql.syntax.ExpressionBuilder.buildOptional;
import static io.rondo.cql.syntax.ExpressionBuilder.buildRelations;
import static io.rondo.cql.syntax.Identifiers.readIdentifier;
import static io.rondo.cql.syntax.Identifiers.readIdentifiers;
import static io.rondo.cql.syntax.Identifiers.readName;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.DataStatement.Batch;
import io.rondo.cql.syntax.DataStatement.Condition;
import io.rondo.cql.syntax.DataStatement.Modification;
import io.rondo.cql.syntax.DataStatement.Using;
import io.rondo.cql.syntax.Statement.Describe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Builds a statement from the parse tree. */
final class StatementBuilder {
    private static final int MAX_SELECTOR_TEXT_LENGTH = 4096;

    private StatementBuilder() {}

    static Statement build(CqlParser.StatementContext context) {
        return switch (context.getChild(0)) {
            case CqlParser.SelectContext select -> buildSelect(select);
            case CqlParser.ModificationContext modification -> buildModification(modification);
            case CqlParser.BatchContext batch -> buildBatch(batch);
            case CqlParser.TransactionContext transaction -> buildTransaction(transaction);
            case CqlParser.UseContext use -> new Statement.Use(readIdentifier(use.identifier()));
            case CqlParser.TruncateContext truncate -> new Statement.Truncate(readName(truncate.name()));
            case CqlParser.DescribeContext describe -> buildDescribe(describe);
            case CqlParser.SchemaStatementContext schema -> SchemaStatementBuilder.build(schema);
            case CqlParser.RoleStatementContext role -> RoleStatementBuilder.build(role);
            default -> throw CqlException.unsupported(getFeatureName(context.unsupported()));
        };
    }

    static List<DataStatement.Ordering> buildOrderings(CqlParser.@Nullable OrderingsContext context) {
        if (context == null) {
            return List.of();
        }
        if (context.ordering().stream().anyMatch(ordering -> ordering.ANN() != null)) {
            throw CqlException.unsupported("vector search");
        }
        return context.ordering().stream()
                .map(ordering ->
                        new DataStatement.Ordering(readIdentifier(ordering.identifier()), ordering.DESC() != null))
                .toList();
    }

    private static String getFeatureName(CqlParser.UnsupportedContext context) {

        if (context.VIEW() != null) {
            return "materialized views";
        }
        return context.TRIGGER() != null ? "triggers" : "user-defined functions and aggregates";
    }

    private static DataStatement.Select buildSelect(CqlParser.SelectContext context) {
        return new DataStatement.Select(
                readName(context.name()),
                context.JSON() != null,
                context.DISTINCT() != null,
                buildSelectors(context.selectors()),
                buildRelations(context.relations()),
                readIdentifiers(context.identifiers()),
                buildOrderings(context.orderings()),
                buildOptional(context.perPartitionLimit),
                buildOptional(context.limit),
                context.ALLOW() != null);
    }

    private static List<DataStatement.Selector> buildSelectors(CqlParser.@Nullable SelectorsContext context) {
        return context == null
                ? List.of()
                : context.selector().stream()
                        .map(StatementBuilder::buildSelector)
                        .toList();
    }

    private static DataStatement.Selector buildSelector(CqlParser.SelectorContext context) {
        CqlParser.ExpressionContext expression = context.expression();
        Interval interval = Interval.of(expression.start.getStartIndex(), expression.stop.getStopIndex());
        if (interval.length() > MAX_SELECTOR_TEXT_LENGTH) {
            throw StatementParser.createError(
                    expression.start, "the selector exceeds the limit of " + MAX_SELECTOR_TEXT_LENGTH + " characters");
        }
        return new DataStatement.Selector(
                ExpressionBuilder.build(expression),
                context.identifier() == null ? null : readIdentifier(context.identifier()),
                expression.start.getInputStream().getText(interval));
    }

    private static List<Modification> buildModifications(List<CqlParser.ModificationContext> contexts) {
        if (contexts.stream().anyMatch(context -> context.RETURNING() != null)) {
            throw CqlException.unsupported("RETURNING in a batch or transaction; use the SELECT of a transaction");
        }
        return contexts.stream().map(StatementBuilder::buildModification).toList();
    }

    private static Modification buildModification(CqlParser.ModificationContext context) {
        List<DataStatement.Selector> returning =
                context.RETURNING() == null ? null : buildSelectors(context.selectors());
        if (context.insert() != null) {
            return buildInsert(context.insert(), returning);
        }
        CqlParser.UpdateContext update = context.update();
        if (update != null) {
            return new DataStatement.Update(
                    readName(update.name()),
                    update.assignment().stream()
                            .map(StatementBuilder::buildAssignment)
                            .toList(),
                    buildRelations(update.relations()),
                    buildUsing(update.using()),
                    buildCondition(update.condition()),
                    returning);
        }
        CqlParser.DeleteContext delete = context.delete();
        return new DataStatement.Delete(
                readName(delete.name()),
                buildAll(delete.expressions()),
                buildRelations(delete.relations()),
                buildUsing(delete.using()),
                buildCondition(delete.condition()),
                returning);
    }

    private static Modification buildInsert(
            CqlParser.InsertContext context, @Nullable List<DataStatement.Selector> returning) {
        QualifiedName table = readName(context.name());
        Using using = buildUsing(context.using());
        Condition condition =
                context.IF() == null ? Condition.NONE : new Condition(Condition.Kind.NOT_EXISTS, List.of());
        return context.JSON() == null
                ? new DataStatement.Insert(
                        table,
                        readIdentifiers(context.identifiers()),
                        buildAll(context.expressions()),
                        using,
                        condition,
                        returning)
                : new DataStatement.InsertJson(
                        table,
                        ExpressionBuilder.build(context.atom()),
                        context.UNSET() != null,
                        using,
                        condition,
                        returning);
    }

    private static DataStatement.Assignment buildAssignment(CqlParser.AssignmentContext context) {
        Expression target = ExpressionBuilder.build(context.path());
        Expression value = ExpressionBuilder.build(context.expression());
        char operator = context.operator.getText().charAt(0);
        return new DataStatement.Assignment(
                target, operator == '=' ? value : new Expression.Arithmetic(target, operator, value));
    }

    private static Condition buildCondition(CqlParser.@Nullable ConditionContext context) {
        if (context == null) {
            return Condition.NONE;
        }
        return new Condition(
                context.disjunction() == null ? Condition.Kind.EXISTS : Condition.Kind.COLUMNS,
                ExpressionBuilder.buildConjuncts(context.disjunction()));
    }

    private static Using buildUsing(CqlParser.@Nullable UsingContext context) {
        if (context == null) {
            return Using.NONE;
        }
        Map<Integer, Expression> options = new HashMap<>();
        for (CqlParser.UsingOptionContext option : context.usingOption()) {
            if (options.put(option.option.getType(), ExpressionBuilder.build(option.expression())) != null) {
                throw StatementParser.createError(option.option, option.option.getText() + " is given twice");
            }
        }
        if (options.containsKey(CqlLexer.TIMESTAMP)) {
            throw CqlException.unsupported("USING TIMESTAMP; consensus decides the order of writes");
        }
        return new Using(options.get(CqlLexer.TTL), options.get(CqlLexer.REQUEST_ID));
    }

    private static Batch buildBatch(CqlParser.BatchContext context) {
        Batch.Kind kind = context.COUNTER() != null
                ? Batch.Kind.COUNTER
                : context.UNLOGGED() != null ? Batch.Kind.UNLOGGED : Batch.Kind.LOGGED;
        return new Batch(kind, buildUsing(context.using()), buildModifications(context.modification()));
    }

    private static DataStatement.Transaction buildTransaction(CqlParser.TransactionContext context) {
        List<DataStatement.Branch> branches = new ArrayList<>();
        for (CqlParser.BranchContext branch : context.branch()) {
            branches.add(new DataStatement.Branch(
                    ExpressionBuilder.buildConjuncts(branch.disjunction()),
                    buildModifications(branch.writes().modification())));
        }
        if (context.writes() != null) {
            branches.add(new DataStatement.Branch(
                    List.of(), buildModifications(context.writes().modification())));
        }
        return new DataStatement.Transaction(
                buildUsing(context.using()),
                context.let().stream()
                        .map(let -> new DataStatement.Let(readIdentifier(let.identifier()), buildSelect(let.select())))
                        .toList(),
                context.output().stream()
                        .map(output -> new DataStatement.Output(
                                output.select() == null ? null : buildSelect(output.select()),
                                buildSelectors(output.selectors())))
                        .toList(),
                branches);
    }

    private static Describe buildDescribe(CqlParser.DescribeContext context) {
        if (context.list != null) {
            Describe.Target target = switch (context.list.getType()) {
                case CqlParser.CLUSTER -> Describe.Target.CLUSTER;
                case CqlParser.KEYSPACES -> Describe.Target.KEYSPACES;
                case CqlParser.TABLES -> Describe.Target.TABLES;
                case CqlParser.TYPES -> Describe.Target.TYPES;
                default -> Describe.Target.FUNCTIONS;
            };
            return new Describe(target, null);
        }
        if (context.SCHEMA() != null) {
            return new Describe(context.FULL() == null ? Describe.Target.SCHEMA : Describe.Target.FULL_SCHEMA, null);
        }
        if (context.KEYSPACE() != null) {
            return new Describe(
                    context.ONLY() == null ? Describe.Target.KEYSPACE : Describe.Target.ONLY_KEYSPACE,
                    context.identifier() == null
                            ? null
                            : new QualifiedName(null, readIdentifier(context.identifier())));
        }
        if (context.INDEX() != null) {
            return new Describe(Describe.Target.INDEX, readName(context.name()));
        }
        Describe.Target target = context.TYPE() != null
                ? Describe.Target.TYPE
                : context.tableWord() != null ? Describe.Target.TABLE : Describe.Target.ANY;
        return new Describe(target, readName(context.name()));
    }
}
