package io.rondo.cql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A term, a selector, or one side of a relation or assignment. */
public sealed interface Expression {
    /**
     * A constant.
     *
     * @param text without quotes and escapes for a string, without {@code 0x} for a blob, in lower case for a boolean.
     *     Numbers and durations include their sign; a float may be {@code NaN}, {@code Infinity} or {@code -Infinity}.
     */
    record Literal(Kind kind, String text) implements Expression {
        public enum Kind {
            STRING,
            INTEGER,
            FLOAT,
            BOOLEAN,
            UUID,
            BLOB,
            DURATION
        }
    }

    record Null() implements Expression {}

    /**
     * {@code ?} or {@code :name}.
     *
     * @param index counts every marker of the statement in text order, from 0. A repeated name has several indexes.
     */
    record Marker(int index, @Nullable String name) implements Expression {}

    /** A column, or the name of a LET in a transaction. */
    record Identifier(String name) implements Expression {}

    record ListLiteral(List<Expression> elements) implements Expression {}

    /** With no elements, this is also the empty map. */
    record SetLiteral(List<Expression> elements) implements Expression {}

    /** Has at least one entry. If the keys are {@link Identifier}s, it is a literal of a user-defined type. */
    record MapLiteral(List<Entry> entries) implements Expression {
        public record Entry(Expression key, Expression value) {}
    }

    /** {@code (a, b)}. With one element, it is a tuple or a parenthesized expression, as the expected type decides. */
    record Tuple(List<Expression> elements) implements Expression {}

    /** Includes {@code token}, {@code ttl} and {@code writetime}. {@code count(*)} has no arguments. */
    record Call(QualifiedName function, List<Expression> arguments) implements Expression {}

    /** {@code CAST(operand AS type)}. */
    record Cast(Expression operand, TypeName type) implements Expression {}

    /** {@code (type) operand}. */
    record TypeHint(TypeName type, Expression operand) implements Expression {}

    /** {@code operator} is one of {@code + - * / %}. */
    record Arithmetic(Expression left, char operator, Expression right) implements Expression {}

    record Negation(Expression operand) implements Expression {}

    /** {@code target.name}: a field of a user-defined type, or a column of a LET. */
    record Field(Expression target, String name) implements Expression {}

    /** A condition that is more than one relation. It appears only as the left side of {@link Relation#ofLogical}. */
    record Logical(Connective connective, List<Relation> operands) implements Expression {
        public enum Connective {
            AND,
            OR,
            NOT
        }
    }

    /** Whether a column or a LET appears in this expression. */
    default boolean containsName() {
        return switch (this) {
            case Identifier _, Logical _ -> true;
            case Literal _, Null _, Marker _ -> false;
            case ListLiteral list -> containsName(list.elements());
            case SetLiteral set -> containsName(set.elements());
            case Tuple tuple -> containsName(tuple.elements());
            case Call call -> containsName(call.arguments());
            case MapLiteral map ->
                map.entries().stream()
                        .anyMatch(entry -> entry.value().containsName()
                                || (!(entry.key() instanceof Identifier)
                                        && entry.key().containsName()));
            case Cast cast -> cast.operand().containsName();
            case TypeHint hint -> hint.operand().containsName();
            case Negation negation -> negation.operand().containsName();
            case Arithmetic arithmetic ->
                arithmetic.right().containsName() || arithmetic.left().containsName();
            case Field field -> field.target().containsName();
            case Element element ->
                element.target().containsName() || element.key().containsName();
            case Slice slice -> slice.target().containsName();
        };
    }

    private static boolean containsName(List<Expression> expressions) {
        return expressions.stream().anyMatch(Expression::containsName);
    }

    /** {@code target[key]}. */
    record Element(Expression target, Expression key) implements Expression {}

    /** {@code target[from..to]}. */
    record Slice(
            Expression target,
            @Nullable Expression from,
            @Nullable Expression to) implements Expression {}
}
