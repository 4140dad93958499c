package io.rondo.cql.write;

import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.TypeName;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The serialization of a syntax tree that {@link StatementHash} hashes.
 *
 * <p>This is a storage format: stored outcomes hold the hash, and a retry with another hash is refused. No label may
 * change, whatever the Java names are. New syntax must leave the text of existing statements as it is.
 */
final class CanonicalText {
    /** The text of releases up to 0.5.0, in which a string can imitate syntax. */
    static final CanonicalText LEGACY = new CanonicalText(true);

    /** Prefixes names and literals with their length, and sorts sets and maps. */
    static final CanonicalText UNAMBIGUOUS = new CanonicalText(false);

    private final boolean isLegacy;

    private CanonicalText(boolean isLegacy) {
        this.isLegacy = isLegacy;
    }

    String format(List<Table> tables, DataStatement statement) {
        return formatList(tables, table -> escapeText(table.keyspace()) + "." + escapeText(table.name())) + " "
                + formatStatement(statement);
    }

    private String formatStatement(@Nullable DataStatement statement) {
        return switch (statement) {
            case null -> "null";
            case DataStatement.Insert insert ->
                formatModification(
                        "Insert",
                        insert,
                        "columns=%s, values=%s"
                                .formatted(
                                        formatList(insert.columns(), this::escapeText),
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
                                        formatList(update.assignments(), this::formatAssignment),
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

    private String formatModification(String label, DataStatement.Modification statement, String fields) {
        String conditionKind = switch (statement.condition().kind()) {
            case NONE -> "NONE";
            case EXISTS -> "EXISTS";
            case NOT_EXISTS -> "NOT_EXISTS";
            case COLUMNS -> "COLUMNS";
        };
        List<DataStatement.Selector> returning = statement.returning();
        return label + "[table=" + formatName(statement.table())
                + ", " + fields
                + (returning == null ? "" : ", returning=" + formatList(returning, this::formatSelector))
                + ", using=" + formatUsing(statement.using())
                + ", condition=Condition[kind=" + conditionKind
                + ", relations=" + formatRelations(statement.condition().relations()) + "]]";
    }

    private String formatTransaction(DataStatement.Transaction transaction) {
        List<DataStatement.Output> outputs = transaction.outputs().isEmpty()
                ? List.of(new DataStatement.Output(null, List.of()))
                : transaction.outputs();
        StringBuilder text = new StringBuilder("Transaction[using=" + formatUsing(transaction.using()) + ", lets="
                + formatList(transaction.lets(), this::formatLet));
        outputs.forEach(output -> text.append(", select=")
                .append(formatStatement(output.select()))
                .append(", references=")
                .append(formatList(output.references(), this::formatSelector)));
        transaction
                .branches()
                .forEach(branch -> text.append(", conditions=")
                        .append(formatRelations(branch.conditions()))
                        .append(", statements=")
                        .append(formatList(branch.statements(), this::formatStatement)));
        return text.append("]").toString();
    }

    private String formatSelect(DataStatement.Select select) {
        return "Select[table=" + formatName(select.table())
                + ", isJson=" + select.isJson()
                + ", isDistinct=" + select.isDistinct()
                + ", selectors=" + formatList(select.selectors(), this::formatSelector)
                + ", where=" + formatRelations(select.where())
                + ", groupBy=" + formatList(select.groupBy(), this::escapeText)
                + ", orderBy=" + formatList(select.orderBy(), this::formatOrdering)
                + ", perPartitionLimit=" + formatExpression(select.perPartitionLimit())
                + ", limit=" + formatExpression(select.limit())
                + ", allowsFiltering=" + select.allowsFiltering() + "]";
    }

    private String formatLet(DataStatement.Let let) {
        return "Let[name=" + escapeText(let.name()) + ", select=" + formatSelect(let.select()) + "]";
    }

    private String formatSelector(DataStatement.Selector selector) {
        return "Selector[expression=%s, alias=%s, text=%s]"
                .formatted(
                        formatExpression(selector.expression()),
                        escapeText(selector.alias()),
                        escapeText(selector.text()));
    }

    private String formatOrdering(DataStatement.Ordering ordering) {
        return "Ordering[column=" + escapeText(ordering.column()) + ", isDescending=" + ordering.isDescending() + "]";
    }

    private String formatUsing(DataStatement.Using using) {
        return "Using[ttl=" + formatExpression(using.ttl()) + ", requestId=" + formatExpression(using.requestId())
                + "]";
    }

    private String formatAssignment(DataStatement.Assignment assignment) {
        return "Assignment[target=%s, value=%s]"
                .formatted(formatExpression(assignment.target()), formatExpression(assignment.value()));
    }

    private String formatRelations(List<Relation> relations) {
        return formatList(relations, this::formatRelation);
    }

    private String formatRelation(Relation relation) {
        return "Relation[left=%s, operator=%s, right=%s]"
                .formatted(formatExpression(relation.left()), relation.operator(), formatExpression(relation.right()));
    }

    private String formatExpressions(List<Expression> expressions) {
        return formatList(expressions, this::formatExpression);
    }

    private String formatExpression(@Nullable Expression expression) {
        return switch (expression) {
            case null -> "null";
            case Expression.Literal literal -> formatLiteral(literal);
            case Expression.Null _ -> "Null[]";
            case Expression.Logical logical ->
                "Logical[connective=" + logical.connective() + ", operands=" + formatRelations(logical.operands())
                        + "]";
            case Expression.Marker marker ->
                "Marker[index=" + marker.index() + ", name=" + escapeText(marker.name()) + "]";
            case Expression.Identifier(String name) -> "Identifier[name=" + escapeText(name) + "]";
            case Expression.ListLiteral list -> "ListLiteral[elements=" + formatExpressions(list.elements()) + "]";
            case Expression.SetLiteral set ->
                "SetLiteral[elements="
                        + formatUnordered(
                                set.elements().stream().map(element -> Map.entry(formatExpression(element), "")))
                        + "]";
            case Expression.MapLiteral map ->
                "MapLiteral[entries=" + formatUnordered(map.entries().stream().map(this::formatEntry)) + "]";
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
                "Field[target=" + formatExpression(target) + ", name=" + escapeText(name) + "]";
            case Expression.Element(Expression target, Expression key) ->
                "Element[target=" + formatExpression(target) + ", key=" + formatExpression(key) + "]";
            case Expression.Slice slice ->
                "Slice[target=" + formatExpression(slice.target())
                        + ", from=" + formatExpression(slice.from())
                        + ", to=" + formatExpression(slice.to()) + "]";
        };
    }

    private String formatLiteral(Expression.Literal literal) {
        String kind = switch (literal.kind()) {
            case STRING -> "STRING";
            case INTEGER -> "INTEGER";
            case FLOAT -> "FLOAT";
            case BOOLEAN -> "BOOLEAN";
            case UUID -> "UUID";
            case BLOB -> "BLOB";
            case DURATION -> "DURATION";
        };
        return "Literal[kind=" + kind + ", text=" + escapeText(literal.text()) + "]";
    }

    private Map.Entry<String, String> formatEntry(Expression.MapLiteral.Entry entry) {
        return Map.entry(
                "Entry[key=" + formatExpression(entry.key()), ", value=" + formatExpression(entry.value()) + "]");
    }

    private String formatType(TypeName type) {
        return "TypeName[name=%s, arguments=%s]"
                .formatted(formatName(type.name()), formatList(type.arguments(), this::formatType));
    }

    private String formatName(QualifiedName name) {
        return name.keyspace() == null
                ? escapeText(name.name())
                : escapeText(name.keyspace()) + "." + escapeText(name.name());
    }

    private <T> String formatList(List<T> elements, Function<T, String> formatter) {
        return elements.stream().map(formatter).collect(Collectors.joining(", ", "[", "]"));
    }

    private String escapeText(@Nullable String text) {
        return isLegacy || text == null ? String.valueOf(text) : text.length() + ":" + text;
    }

    /** The sort is stable, because the last of several equal keys wins. */
    private String formatUnordered(Stream<Map.Entry<String, String>> entries) {
        return formatList(
                (isLegacy ? entries : entries.sorted(Map.Entry.comparingByKey())).toList(),
                entry -> entry.getKey() + entry.getValue());
    }
}
