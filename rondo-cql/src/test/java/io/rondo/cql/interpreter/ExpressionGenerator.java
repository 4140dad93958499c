package io.rondo.cql.interpreter;

import io.rondo.cql.interpreter.Expression.Arithmetic;
import io.rondo.cql.interpreter.Expression.Cast;
import io.rondo.cql.interpreter.Expression.Coalesce;
import io.rondo.cql.interpreter.Expression.Literal;
import io.rondo.cql.interpreter.Expression.Logical;
import io.rondo.cql.interpreter.Expression.Property;
import io.rondo.cql.interpreter.Expression.Read;
import io.rondo.cql.interpreter.Expression.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates valid expressions. Each operator has a stored operand, because an error among constants fails a request in any branch.
 *
 * @param readableColumns the columns of the rows that an expression may read, as reads without a key
 */
record ExpressionGenerator(Random random, List<Read> readableColumns) {
    private static final List<Number> RARE_NUMBERS =
            List.of(-1L, 100L, 1000L, 16_777_217L, 2_000_000_000L, 5_000_000_000L, 0.5, 2.25, 0.1);
    private static final List<String> OPERATORS = List.of("=", "!=", "<", "<=", ">", ">=", "IN", "IS NULL");

    <T> T choose(List<T> alternatives) {
        return alternatives.get(random.nextInt(alternatives.size()));
    }

    /** A value that can be assigned to {@code type}, and is often a literal. */
    Expression generateValue(Type type) {
        if (readableColumns.isEmpty() || random.nextInt(3) == 0) {
            Number number = generateNumber();
            return new Literal(type.accepts(number) ? number : (Number) 1L, type);
        }
        return generateAssignable(random.nextInt(3), type);
    }

    /** Operators that apply in turn to {@code column} of the own row. */
    Expression generateChain(Column column) {
        while (true) {
            Expression chain = new Read(Expression.OWN_ROW, column, Property.VALUE, null);
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                chain = combineOperands(chain, generateSecondOperand(chain, random.nextInt(2), column.getType()));
            }
            if (isAssignable(chain, column.getType())) {
                return chain;
            }
        }
    }

    /** A clustering value, an index or a key. It is mostly small, so that it names what exists. */
    Expression generateKey() {
        if (readableColumns.isEmpty() || random.nextBoolean()) {
            return new Literal((long) random.nextInt(4), Type.INT);
        }
        Read read = choose(readableColumns);
        Expression key = new Read(
                read.row(),
                readableColumns.stream()
                                .anyMatch(other -> other.row().equals(read.row()) && other.column() == Column.POSITION)
                        ? Column.POSITION
                        : Column.STATIC_INT,
                Property.VALUE,
                null);
        return switch (random.nextInt(6)) {
            case 0 -> generateAssignable(1, Type.INT);
            case 1 -> new Arithmetic(key, choose(List.of('+', '-')), new Literal(1L, Type.INT));
            case 2 -> key;
            default -> new Coalesce(key, new Literal((long) random.nextInt(4), Type.INT));
        };
    }

    /** @param keepsExpiry whether it may call {@code ttl} */
    Expression generateTtl(boolean keepsExpiry) {
        Literal seconds = new Literal(1L + random.nextInt(20), Type.INT);
        Read read = readableColumns.isEmpty() ? null : choose(readableColumns);
        if (read == null || !Column.SCALARS.contains(read.column()) || random.nextInt(4) == 0) {
            return seconds;
        }
        Expression stored = keepsExpiry && random.nextInt(4) > 0
                ? new Read(read.row(), read.column(), Property.TTL, null)
                : new Cast(read, Type.INT);
        return choose(List.of(
                stored, new Coalesce(stored, seconds), new Arithmetic(new Coalesce(stored, seconds), '+', seconds)));
    }

    Expression generateCondition(int depth) {
        if (depth > 0 && random.nextInt(3) == 0) {
            return random.nextInt(4) == 0
                    ? new Logical("NOT", List.of(generateCondition(depth - 1)))
                    : new Logical(
                            choose(List.of("AND", "OR")),
                            List.of(generateCondition(depth - 1), generateCondition(depth - 1)));
        }
        String operator = choose(OPERATORS);
        Expression left = generateStored(random.nextInt(3), null);
        // As in Cassandra, a key column or an element cannot be compared with a literal of another type.
        left = left instanceof Read read && read.column().getKind() == Column.Kind.KEY
                ? new Cast(left, Type.BIGINT)
                : left;
        List<Expression> operands = new ArrayList<>(List.of(left));
        boolean hasLiteral = random.nextBoolean();
        for (int count = operator.equals("IS NULL") ? 0 : operator.equals("IN") ? 2 : 1;
                count > (hasLiteral ? 1 : 0);
                count--) {
            operands.add(generateStored(random.nextInt(3), null));
        }
        if (hasLiteral && !operator.equals("IS NULL")) {
            Type type =
                    operands.stream().map(Expression::type).reduce(Type::unify).orElseThrow();
            Literal literal = createLiteral(type);
            if (operator.equals("IN") && left.type().accepts(literal.value())) {
                literal = new Literal(literal.value(), left.type());
            }
            operands.add(
                    operands.size() == 1 && left instanceof Read && literal.type() != type
                            ? new Literal(1L, type)
                            : literal);
        }
        return new Relation(
                operator,
                operands.size() == 2 && !operator.equals("IN") && random.nextBoolean()
                        ? operands.reversed()
                        : operands);
    }

    /** An expression that reads a column. In the arithmetic of a written value, literals have at least the type {@code receiver}. */
    Expression generateStored(int depth, Type receiver) {
        if (depth == 0) {
            return generateRead();
        }
        int choice = random.nextInt(8);
        if (choice < 3) {
            Expression first = generateStored(depth - 1, null);
            return new Coalesce(
                    first, random.nextBoolean() ? createLiteral(first.type()) : generateStored(depth - 1, null));
        } else if (choice == 3) {
            return random.nextBoolean()
                    ? new Cast(generateStored(depth - 1, null), choose(List.of(Type.values())))
                    : new Expression.Negation(generateStored(depth - 1, receiver));
        }
        Expression first = generateStored(depth - 1, receiver);
        Expression second = generateSecondOperand(first, depth - 1, receiver);
        return random.nextBoolean() ? combineOperands(first, second) : combineOperands(second, first);
    }

    private Expression generateAssignable(int depth, Type type) {
        while (true) {
            Expression value = generateStored(depth, type);
            if (isAssignable(value, type)) {
                return value;
            } else if (depth == 0 && random.nextInt(4) == 0) {
                return new Cast(value, type);
            }
        }
    }

    private static boolean isAssignable(Expression value, Type type) {
        return value.type().isInteger() || !type.isInteger();
    }

    private Expression generateSecondOperand(Expression first, int depth, Type receiver) {
        if (random.nextBoolean()) {
            return generateStored(depth, receiver);
        }
        Number number = generateNumber();
        return receiver == null
                ? new Literal(number, getDefaultType(number))
                : createLiteral(receiver.unify(first.type()));
    }

    private Expression combineOperands(Expression left, Expression right) {
        boolean isDecimal = left.type().promote(right.type()) == Type.DECIMAL;
        return new Arithmetic(left, "+-*//%".charAt(random.nextInt(isDecimal ? 3 : 6)), right);
    }

    /** Half of the reads of an absent value have a default, so that most requests succeed. */
    private Expression generateRead() {
        Read read = choose(readableColumns);
        if (read.column().isCollection()) {
            read = new Read(read.row(), read.column(), Property.VALUE, generateKey());
        } else if (read.column().getKind() != Column.Kind.KEY && random.nextInt(12) == 0) {
            read = new Read(read.row(), read.column(), choose(List.of(Property.TTL, Property.WRITETIME)), null);
        }
        return random.nextBoolean() ? read : new Coalesce(read, new Literal(1L + random.nextInt(5), read.type()));
    }

    private Literal createLiteral(Type preferredType) {
        Number number = generateNumber();
        return new Literal(
                number, preferredType.accepts(number) ? preferredType : preferredType.unify(getDefaultType(number)));
    }

    private static Type getDefaultType(Number number) {
        return Type.INT.accepts(number) ? Type.INT : Type.BIGINT.accepts(number) ? Type.BIGINT : Type.DOUBLE;
    }

    private Number generateNumber() {
        return random.nextInt(4) == 0 ? choose(RARE_NUMBERS) : (Number) (long) random.nextInt(8);
    }
}
