package io.rondo.cql.syntax;

import java.util.List;

/**
 * One conjunct of a WHERE or IF clause. {@code BETWEEN} becomes two relations.
 *
 * @param right for {@code IN}, a {@link Expression.ListLiteral} of the candidates or a {@link Expression.Marker}; for
 *     {@code IS [NOT] NULL}, {@link Expression.Null}
 */
public record Relation(Expression left, Operator operator, Expression right) {
    static Relation ofLogical(Expression.Logical.Connective connective, List<Relation> operands) {
        return new Relation(
                new Expression.Logical(connective, operands),
                Operator.EQUAL,
                new Expression.Literal(Expression.Literal.Kind.BOOLEAN, "true"));
    }

    public enum Operator {
        EQUAL("="),
        NOT_EQUAL("!="),
        LESS("<"),
        LESS_OR_EQUAL("<="),
        GREATER(">"),
        GREATER_OR_EQUAL(">="),
        IN("IN"),
        CONTAINS("CONTAINS"),
        CONTAINS_KEY("CONTAINS KEY"),
        IS_NULL("IS NULL"),
        IS_NOT_NULL("IS NOT NULL");

        private final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        @Override
        public String toString() {
            return symbol;
        }
    }
}
