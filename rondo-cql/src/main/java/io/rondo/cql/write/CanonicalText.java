package io.rondo.cql.write;

import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.TypeName;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The serialization of a syntax tree that {@link StatementHash} hashes.
 *
 * <p>This is a storage format: stored outcomes hold the hash, and a retry with another hash is refused. No label may
 * change, whatever the Java names are. New syntax must leave the text of existing statements as it is.
 */
final class CanonicalText {
    private CanonicalText() {}

    static String format(List<Table> tables, DataStatement statement) {
        return formatList(tables, table -> table.keyspace() + "." + table.name()) + " " + formatStatement(statement);
    }

    private static String formatStatement(@Nullable DataStatement statement) {
        return switch (statement) {
            case null -> "null";
            case DataStatement.Insert insert ->
                formatModification(
                        "Insert",
                        insert,
                        "columns=%s, values=%s"
                                .formatted(
                                        formatList(insert.columns(), Function.identity()),
                                        formatExpressions(insert.values())));
            case DataStatement.InsertJson insert ->
                formatModification(
                        "InsertJson",
                        insert,
                        "json=%s, isDefaultUnset=%s"
                                .formatted(formatExpression(insert.json()), insert.isDefaultUnset()));
            case DataStatement.Update update ->
                formatModification(
                        "Update",
                        update,
                        "assignments=%s, where=%s"
                                .formatted(
                                        formatList(update.assignments(), CanonicalText::formatAssignment),
                                        formatRelations(update.where())));
            case DataStatement.Delete delete ->
                formatModification(
                        "Delete",
                        delete,
                        "targets=%s, where=%s"
                                .formatted(formatExpressions(delete.targets()), formatRelations(delete.where())));
            case DataStatement.Select select -> formatSelect(select);
            case DataStatement.Transaction transaction -> formatTransaction(transaction);
            case DataStatement.Batch _ ->
                throw new IllegalArgumentException("The statements of a batch are hashed separately");
        };
    }

    private static String formatModification(String label, DataStatement.Modification statement, String fields) {
        String conditionKind = switch (statement.condition().kind()) {
            case NONE -> "NONE";
            case EXISTS -> "EXISTS";
            case NOT_EXISTS -> "NOT_EXISTS";
            case COLUMNS -> "COLUMNS";
        };
        return label + "[table=" + formatName(statement.table())
                + ", " + fields
                + ", using=" + formatUsing(statement.using())
                + ", condition=Condition[kind=" + conditionKind
                + ", relations=" + formatRelations(statement.condition().relations()) + "]]";
    }

    private static String formatTransaction(DataStatement.Transaction transaction) {
        return "Transaction[using=" + formatUsing(transaction.using())
                + ", lets=" + formatList(transaction.lets(), CanonicalText::formatLet)
                + ", select=" + formatStatement(transaction.select())
                + ", references=" + formatList(transaction.references(), CanonicalText::formatSelector)
                + ", conditions=" + formatRelations(transaction.conditions())
                + ", statements=" + formatList(transaction.statements(), CanonicalText::formatStatement) + "]";
    }

    private static String formatSelect(DataStatement.Select select) {
        return "Select[table=" + formatName(select.table())
                + ", isJson=" + select.isJson()
                + ", isDistinct=" + select.isDistinct()
                + ", selectors=" + formatList(select.selectors(), CanonicalText::formatSelector)
                + ", where=" + formatRelations(select.where())
                + ", groupBy=" + formatList(select.groupBy(), Function.identity())
                + ", orderBy=" + formatList(select.orderBy(), CanonicalText::formatOrdering)
                + ", perPartitionLimit=" + formatExpression(select.perPartitionLimit())
                + ", limit=" + formatExpression(select.limit())
                + ", allowsFiltering=" + select.allowsFiltering() + "]";
    }

    private static String formatLet(DataStatement.Let let) {
        return "Let[name=" + let.name() + ", select=" + formatSelect(let.select()) + "]";
    }

    private static String formatSelector(DataStatement.Selector selector) {
        return "Selector[expression=%s, alias=%s, text=%s]"
                .formatted(formatExpression(selector.expression()), selector.alias(), selector.text());
    }

    private static String formatOrdering(DataStatement.Ordering ordering) {
        return "Ordering[column=" + ordering.column() + ", isDescending=" + ordering.isDescending() + "]";
    }

    private static String formatUsing(DataStatement.Using using) {
        return "Using[ttl=" + formatExpression(using.ttl()) + ", requestId=" + formatExpression(using.requestId())
                + "]";
    }

    private static String formatAssignment(DataStatement.Assignment assignment) {
        return "Assignment[target=%s, value=%s]"
                .formatted(formatExpression(assignment.target()), formatExpression(assignment.value()));
    }

    private static String formatRelations(List<Relation> relations) {
        return formatList(relations, CanonicalText::formatRelation);
    }

    private static String formatRelation(Relation relation) {
        return "Relation[left=%s, operator=%s, right=%s]"
                .formatted(formatExpression(relation.left()), relation.operator(), formatExpression(relation.right()));
    }

    private static String formatExpressions(List<Expression> expressions) {
        return formatList(expressions, CanonicalText::formatExpression);
    }

    private static String formatExpression(@Nullable Expression expression) {
        return switch (expression) {
            case null -> "null";
            case Expression.Literal literal -> formatLiteral(literal);
            case Expression.Null _ -> "Null[]";
            case Expression.Marker marker -> "Marker[index=" + marker.index() + ", name=" + marker.name() + "]";
            case Expression.Identifier(String name) -> "Identifier[name=" + name + "]";
            case Expression.ListLiteral list -> "ListLiteral[elements=" + formatExpressions(list.elements()) + "]";
            case Expression.SetLiteral set -> "SetLiteral[elements=" + formatExpressions(set.elements()) + "]";
            case Expression.MapLiteral map ->
                "MapLiteral[entries=" + formatList(map.entries(), CanonicalText::formatEntry) + "]";
            case Expression.Tuple tuple -> "Tuple[elements=" + formatExpressions(tuple.elements()) + "]";
            case Expression.Call(QualifiedName function, List<Expression> arguments) ->
                "Call[function=" + formatName(function) + ", arguments=" + formatExpressions(arguments) + "]";
            case Expression.Cast(Expression operand, TypeName type) ->
                "Cast[operand=" + formatExpression(operand) + ", type=" + formatType(type) + "]";
            case Expression.TypeHint(TypeName type, Expression operand) ->
                "TypeHint[type=" + formatType(type) + ", operand=" + formatExpression(operand) + "]";
            case Expression.Arithmetic(Expression left, char operator, Expression right) ->
                "Arithmetic[left=%s, operator=%s, right=%s]"
                        .formatted(formatExpression(left), operator, formatExpression(right));
            case Expression.Negation(Expression operand) -> "Negation[operand=" + formatExpression(operand) + "]";
            case Expression.Field(Expression target, String name) ->
                "Field[target=" + formatExpression(target) + ", name=" + name + "]";
            case Expression.Element(Expression target, Expression key) ->
                "Element[target=" + formatExpression(target) + ", key=" + formatExpression(key) + "]";
            case Expression.Slice slice ->
                "Slice[target=" + formatExpression(slice.target())
                        + ", from=" + formatExpression(slice.from())
                        + ", to=" + formatExpression(slice.to()) + "]";
        };
    }

    private static String formatLiteral(Expression.Literal literal) {
        String kind = switch (literal.kind()) {
            case STRING -> "STRING";
            case INTEGER -> "INTEGER";
            case FLOAT -> "FLOAT";
            case BOOLEAN -> "BOOLEAN";
            case UUID -> "UUID";
            case BLOB -> "BLOB";
            case DURATION -> "DURATION";
        };
        return "Literal[kind=" + kind + ", text=" + literal.text() + "]";
    }

    private static String formatEntry(Expression.MapLiteral.Entry entry) {
        return "Entry[key=" + formatExpression(entry.key()) + ", value=" + formatExpression(entry.value()) + "]";
    }

    private static String formatType(TypeName type) {
        return "TypeName[name=%s, arguments=%s]"
                .formatted(formatName(type.name()), formatList(type.arguments(), CanonicalText::formatType));
    }

    private static String formatName(QualifiedName name) {
        return name.keyspace() == null ? name.name() : name.keyspace() + "." + name.name();
    }

    private static <T> String formatList(List<T> elements, Function<T, String> formatter) {
        return elements.stream().map(formatter).collect(Collectors.joining(", ", "[", "]"));
    }
}
