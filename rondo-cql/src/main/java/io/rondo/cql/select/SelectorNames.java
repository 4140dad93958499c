package io.rondo.cql.select;

import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.TypeName;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names the result column of a selector that has no alias, as Cassandra does. */
public final class SelectorNames {
    private static final Set<String> CELL_FUNCTIONS = Set.of("ttl", "writetime", "maxwritetime");

    private SelectorNames() {}

    public static String getName(Expression expression) {
        return switch (expression) {
            case Expression.Identifier identifier -> identifier.name();
            case Expression.Logical _ -> throw new IllegalArgumentException("A condition is not a selector");
            case Expression.Null _ -> "NULL";
            case Expression.Marker _ -> "?";
            case Expression.Literal literal ->
                switch (literal.kind()) {
                    case STRING -> "'" + literal.text() + "'";
                    case BLOB -> "0x" + literal.text();
                    default -> literal.text();
                };
            case Expression.Call call -> {
                String function = call.function().name();
                yield function.equals("count")
                                && call.arguments().stream().allMatch(Expression.Literal.class::isInstance)
                        ? function
                        : (CELL_FUNCTIONS.contains(function) ? "" : "system.")
                                + function
                                + join(call.arguments(), "(", ")");
            }
            case Expression.Cast cast -> "cast(" + getName(cast.operand()) + " as " + getName(cast.type()) + ")";
            case Expression.TypeHint hint -> "(" + getName(hint.type()) + ")" + getName(hint.operand());
            case Expression.Arithmetic arithmetic ->
                getName(arithmetic.left()) + " " + arithmetic.operator() + " " + getName(arithmetic.right());
            case Expression.Negation negation -> "-" + getName(negation.operand());
            case Expression.Field field -> getName(field.target()) + "." + field.name();
            case Expression.Element element -> getName(element.target()) + "[" + getName(element.key()) + "]";
            case Expression.Slice slice ->
                getName(slice.target()) + "[" + getBoundName(slice.from()) + ".." + getBoundName(slice.to()) + "]";
            case Expression.ListLiteral list -> join(list.elements(), "[", "]");
            case Expression.SetLiteral set -> join(set.elements(), "{", "}");
            case Expression.Tuple tuple -> join(tuple.elements(), "(", ")");
            case Expression.MapLiteral map ->
                map.entries().stream()
                        .map(entry -> getName(entry.key()) + ": " + getName(entry.value()))
                        .collect(Collectors.joining(", ", "{", "}"));
        };
    }

    private static String getName(TypeName type) {
        return type.name()
                + (type.arguments().isEmpty()
                        ? ""
                        : type.arguments().stream()
                                .map(SelectorNames::getName)
                                .collect(Collectors.joining(", ", "<", ">")));
    }

    private static String getBoundName(@Nullable Expression bound) {
        return bound == null ? "" : getName(bound);
    }

    private static String join(List<Expression> expressions, String prefix, String suffix) {
        return expressions.stream().map(SelectorNames::getName).collect(Collectors.joining(", ", prefix, suffix));
    }

    /** The columns of {@code table} if {@code selectors} is empty. */
    public static List<DataStatement.Selector> expandWildcard(List<DataStatement.Selector> selectors, Table table) {
        if (!selectors.isEmpty()) {
            return selectors;
        }
        return table.columns().stream()
                .map(column ->
                        new DataStatement.Selector(new Expression.Identifier(column.name()), null, column.name()))
                .toList();
    }
}
