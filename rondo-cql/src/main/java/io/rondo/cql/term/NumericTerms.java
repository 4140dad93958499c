package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import java.util.List;

/**
 * Operators and casts on numbers. After {@link Bindings#reportError}, a term still has a value, so that the rest of the write
 * can be bound. That value is never stored.
 */
final class NumericTerms {
    private NumericTerms() {}

    static Term compileOperator(Term left, NativeType leftType, char operator, Term right, NativeType rightType) {
        NativeType type = Numbers.promote(leftType, rightType);
        return new Term(type, bindings -> {
            byte[] leftValue = left.evaluateOperand(bindings, false);
            byte[] rightValue = right.evaluateOperand(bindings, false);
            if (leftValue == null || rightValue == null) {
                return null;
            }
            try {
                byte[] first = Numbers.convert(leftType, leftValue, type);
                return calculateResult(type, first, operator, Numbers.convert(rightType, rightValue, type), bindings);
            } catch (CqlException e) {
                bindings.reportError(new FunctionFailureException(
                        e.getMessage(), String.valueOf(operator), List.of(leftType.toString(), rightType.toString())));
                return Numbers.convert(NativeType.TINYINT, new byte[] {1}, type);
            }
        });
    }

    static Term compileCast(Term operand, NativeType source, NativeType target) {
        return new Term(target, bindings -> {
            byte[] value = operand.evaluateOperand(bindings, true);
            if (value == null) {
                return null;
            }
            if (bindings.isOverflowChecked() && Numbers.isOutOfRange(source, value, target)) {
                bindings.reportError(invalid("The cast from %s to %s overflows".formatted(source, target)));
            }
            return Numbers.convert(source, value, target);
        });
    }

    private static byte[] calculateResult(
            NativeType type, byte[] left, char operator, byte[] right, Bindings bindings) {
        byte[] result = Numbers.apply(type, left, operator, right, false);
        if (bindings.isOverflowChecked() && Numbers.isFinite(type, left) && Numbers.isFinite(type, right)) {
            try {
                return Numbers.apply(type, left, operator, right, true);
            } catch (CqlException e) {
                bindings.reportError(e);
            }
        }
        return result;
    }
}
