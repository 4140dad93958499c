package io.rondo.cql.interpreter;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A generated number or condition. Its {@code toString} is CQL. */
sealed interface Expression {
    /** The name of the statement's own row, in place of that of a LET. */
    String OWN_ROW = "";

    /** Null for a condition. */
    default Type type() {
        return null;
    }

    default List<Expression> operands() {
        return List.of();
    }

    /** This expression and all that it contains. */
    default Stream<Expression> streamParts() {
        return Stream.concat(Stream.of(this), operands().stream().flatMap(Expression::streamParts));
    }

    /** {@code type} is that which the position of the literal gives it. */
    record Literal(Number value, Type type) implements Expression {
        @Override
        public String toString() {
            return String.valueOf(value);
        }
    }

    enum Property {
        VALUE,
        TTL,
        WRITETIME
    }

    /** {@code key} selects an element of a collection, and is otherwise null. */
    record Read(String row, Column column, Property property, Expression key) implements Expression {
        @Override
        public Type type() {
            return property == Property.VALUE ? column.getType() : property == Property.TTL ? Type.INT : Type.BIGINT;
        }

        @Override
        public List<Expression> operands() {
            return Stream.ofNullable(key).toList();
        }

        @Override
        public String toString() {
            String name = (row.equals(OWN_ROW) ? "" : row + ".") + column + (key == null ? "" : "[" + key + "]");
            return property == Property.VALUE ? name : property + "(" + name + ")";
        }
    }

    record Arithmetic(Expression left, char operator, Expression right) implements Expression {
        @Override
        public Type type() {
            return left.type().promote(right.type());
        }

        @Override
        public List<Expression> operands() {
            return List.of(left, right);
        }

        /** Without parentheses on the left where the precedence allows it, so that an assignment can be a chain of operators. */
        @Override
        public String toString() {
            boolean isLeftBare = !(left instanceof Arithmetic inner)
                    || "+-".indexOf(operator) >= 0
                    || "+-".indexOf(inner.operator) < 0;
            return (isLeftBare ? left : "(" + left + ")") + " " + operator + " "
                    + (right instanceof Arithmetic ? "(" + right + ")" : right);
        }
    }

    record Negation(Expression operand) implements Expression {
        @Override
        public Type type() {
            return operand.type();
        }

        @Override
        public List<Expression> operands() {
            return List.of(operand);
        }

        @Override
        public String toString() {
            return "-(" + operand + ")";
        }
    }

    record Cast(Expression operand, Type type) implements Expression {
        @Override
        public List<Expression> operands() {
            return List.of(operand);
        }

        @Override
        public String toString() {
            return "CAST(" + operand + " AS " + type + ")";
        }
    }

    record Coalesce(Expression first, Expression second) implements Expression {
        @Override
        public Type type() {
            return first.type().unify(second.type());
        }

        @Override
        public List<Expression> operands() {
            return List.of(first, second);
        }

        @Override
        public String toString() {
            return "coalesce(" + first + ", " + second + ")";
        }
    }

    /** The first operand is the left side. With IN, all others are candidates. With IS NULL, there are none. */
    record Relation(String operator, List<Expression> operands) implements Expression {
        @Override
        public String toString() {
            String right = operands.stream().skip(1).map(Object::toString).collect(Collectors.joining(", "));
            return operands.getFirst() + " " + operator + " " + (operator.equals("IN") ? "(" + right + ")" : right);
        }
    }

    /** AND or OR of two operands, or NOT of one. */
    record Logical(String operator, List<Expression> operands) implements Expression {
        @Override
        public String toString() {
            return operands.size() == 1
                    ? "NOT (" + operands.getFirst() + ")"
                    : "(" + operands.getFirst() + " " + operator + " " + operands.getLast() + ")";
        }
    }
}
