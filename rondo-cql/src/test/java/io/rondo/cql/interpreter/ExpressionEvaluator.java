package io.rondo.cql.interpreter;

import io.rondo.cql.interpreter.Expression.Arithmetic;
import io.rondo.cql.interpreter.Expression.Cast;
import io.rondo.cql.interpreter.Expression.Coalesce;
import io.rondo.cql.interpreter.Expression.Literal;
import io.rondo.cql.interpreter.Expression.Logical;
import io.rondo.cql.interpreter.Expression.Negation;
import io.rondo.cql.interpreter.Expression.Read;
import io.rondo.cql.interpreter.Expression.Relation;
import io.rondo.cql.interpreter.State.Cell;
import io.rondo.cql.interpreter.State.RowId;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Evaluates expressions as docs/transactions.md describes them. An error is an {@link ArithmeticException}. */
final class ExpressionEvaluator {
    static final long MICROS_PER_SECOND = 1_000_000;

    /** Ends the evaluation of a write. In the key of a LET, it only makes the row absent. */
    static final class NullOperandException extends ArithmeticException {}

    private final Map<String, RowId> rowsByName;
    private final Function<Read, State> stateOfRead;
    private final long nowMicros;
    private boolean isResult;
    private long ttlRoundingMicros;

    /** @param rowsByName an absent row has a position that is no int */
    ExpressionEvaluator(Map<String, RowId> rowsByName, Function<Read, State> stateOfRead, long nowMicros) {
        this.rowsByName = rowsByName;
        this.stateOfRead = stateOfRead;
        this.nowMicros = nowMicros;
    }

    /** In a result, arithmetic on null gives null. */
    List<Number> evaluateResults(List<Expression> outputs) {
        isResult = true;
        return outputs.stream().map(this::evaluate).toList();
    }

    /** The expiry time of a cell with {@code ttl}, which may be null. A call of {@code ttl} stands for the exact remaining time. */
    long evaluateExpiry(Expression ttl) {
        ttlRoundingMicros = 0;
        Number seconds = ttl == null ? null : Type.INT.convert(evaluate(ttl));
        if (seconds == null || seconds.longValue() == 0) {
            return State.NO_EXPIRY;
        }
        if (seconds.longValue() < 0 || seconds.longValue() > 20L * 365 * 86_400) {
            throw new ArithmeticException("The TTL " + seconds + " is out of range");
        }
        return nowMicros + seconds.longValue() * MICROS_PER_SECOND - ttlRoundingMicros;
    }

    Number evaluate(Expression expression) {
        return evaluate(expression, false);
    }

    /** Null is unknown. {@code isNullComparable} holds in the IF clause of a write. */
    Boolean test(Expression condition, boolean isNullComparable) {
        if (condition instanceof Relation relation) {
            return testRelation(relation, isNullComparable);
        }
        Logical logical = (Logical) condition;
        Boolean first = test(logical.operands().getFirst(), isNullComparable);
        if (logical.operator().equals("NOT")) {
            return first == null ? null : !first;
        }
        Boolean decisive = logical.operator().equals("OR");
        if (decisive.equals(first)) {
            return first;
        }
        Boolean second = test(logical.operands().getLast(), isNullComparable);
        return (first != null || decisive.equals(second)) ? second : null;
    }

    /** Whether {@code order}, the sign of a comparison, satisfies {@code operator}. */
    static boolean satisfies(int order, String operator) {
        return switch (operator) {
            case "=", "IN" -> order == 0;
            case "!=" -> order != 0;
            default -> operator.indexOf("<=>".charAt(Integer.signum(order) + 1)) >= 0;
        };
    }

    private Boolean testRelation(Relation relation, boolean isNullComparable) {
        String operator = relation.operator();
        List<Expression> operands = relation.operands();
        Type type = operands.stream().map(Expression::type).reduce(Type::unify).orElseThrow();
        Number left = evaluateAs(operands.getFirst(), type);
        if (operator.equals("IS NULL")) {
            return left == null;
        }
        Boolean result = false;
        for (Expression operand : operands.subList(1, operands.size())) {
            Number right = evaluateAs(operand, type);
            boolean hasNull = left == null || right == null;
            if (hasNull && !(isNullComparable && List.of("=", "!=", "IN").contains(operator))) {
                result = null;
            } else if (satisfies(
                    hasNull ? (left == null && right == null ? 0 : 1) : type.compare(left, right), operator)) {
                return true;
            }
        }
        return result;
    }

    private Number evaluateAs(Expression operand, Type type) {
        return type.convert(evaluate(operand, type.isWiderThanInt()));
    }

    /** @param meetsWideOperand whether integer literals count as bigint, if {@code expression} is narrower */
    private Number evaluate(Expression expression, boolean meetsWideOperand) {
        boolean isWidened = meetsWideOperand
                && expression.type().isInteger()
                && !expression.type().isWiderThanInt();
        Type type = isWidened && hasLiteralArithmetic(expression) ? Type.BIGINT : expression.type();
        return switch (expression) {
            case Literal literal -> type.convert(literal.value());
            case Read read -> evaluateRead(read);
            case Cast cast -> type.convert(evaluate(cast.operand()));
            case Negation negation -> calculate(type, evaluate(negation.operand(), isWidened), '*', -1L);
            case Coalesce(Expression first, Expression second) -> {
                Number value = evaluateAs(first, type);
                yield value != null ? value : evaluateAs(second, type);
            }
            case Arithmetic(Expression left, char operator, Expression right) -> {
                Number first =
                        requireOperand(evaluate(left, isWidened || right.type().isWiderThanInt()));
                yield calculate(
                        type,
                        first,
                        operator,
                        evaluate(right, isWidened || left.type().isWiderThanInt()));
            }
            case Relation _, Logical _ -> throw new IllegalArgumentException(expression + " is no number");
        };
    }

    private static boolean hasLiteralArithmetic(Expression expression) {
        return expression instanceof Negation
                || (expression instanceof Arithmetic
                        && expression.operands().stream()
                                .anyMatch(part -> part instanceof Literal || hasLiteralArithmetic(part)));
    }

    private Number calculate(Type type, Number left, char operator, Number right) {
        return requireOperand(left) == null || requireOperand(right) == null
                ? null
                : type.calculate(left, operator, right);
    }

    private Number requireOperand(Number value) {
        if (value == null && !isResult) {
            throw new NullOperandException();
        }
        return value;
    }

    private Number evaluateRead(Read read) {
        RowId id = rowsByName.get(read.row());
        State state = stateOfRead.apply(read);
        if (read.column().getKind() == Column.Kind.KEY) {
            boolean isKnown = read.row().equals(Expression.OWN_ROW) || state.exists(id);
            return !isKnown ? null : (Number) (read.column() == Column.PARTITION ? id.partition() : id.position());
        }
        List<Cell> cells = state.getCells(id, read.column());
        Number key = read.key() == null ? (Number) 0L : Type.INT.convert(evaluate(read.key()));
        Cell cell = null;
        for (int index = 0; index < cells.size(); index++) {
            if (Long.valueOf(
                            cells.get(index).key() == null
                                    ? index
                                    : cells.get(index).key())
                    .equals(key)) {
                cell = cells.get(index);
            }
        }
        if (cell == null || (read.property() == Expression.Property.TTL && cell.expiryMicros() == State.NO_EXPIRY)) {
            return null;
        }
        return switch (read.property()) {
            case VALUE -> cell.value();
            case WRITETIME -> cell.writeMicros();
            case TTL -> {
                long seconds = Math.ceilDiv(cell.expiryMicros() - nowMicros, MICROS_PER_SECOND);
                ttlRoundingMicros = nowMicros + seconds * MICROS_PER_SECOND - cell.expiryMicros();
                yield seconds;
            }
        };
    }
}
