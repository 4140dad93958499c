package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;

import io.rondo.cql.command.Operand;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.Column;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A type-checked expression.
 *
 * @param markerIndex the index of the bind marker if the term is nothing else, otherwise {@link #NO_MARKER}
 */
public record Term(DataType type, int markerIndex, Evaluator evaluator) {
    public static final int NO_MARKER = -1;

    /** Computes a valid value, null or {@link Execution#UNSET}. */
    @FunctionalInterface
    public interface Evaluator {
        byte @Nullable [] evaluate(Bindings bindings);
    }

    private record ColumnEvaluator(Column column) implements Evaluator {
        @Override
        public byte @Nullable [] evaluate(Bindings bindings) {
            return bindings.getRow().getValue(column);
        }
    }

    private record Deferred(Function<Bindings, Operand> binder) implements Evaluator {
        @Override
        public byte @Nullable [] evaluate(Bindings bindings) {
            throw invalid("This part of the statement cannot depend on a stored value");
        }
    }

    /** A term of a write that depends on stored values, so that the command evaluates it. */
    public static Term defer(DataType type, Function<Bindings, Operand> binder) {
        return new Term(type, new Deferred(binder));
    }

    public boolean isDeferred() {
        return evaluator instanceof Deferred;
    }

    /** This term as a part of a command, with all evaluated that needs no stored value. */
    public Operand bind(Bindings bindings) {
        return evaluator instanceof Deferred deferred
                ? deferred.binder().apply(bindings)
                : Operand.of(evaluate(bindings));
    }

    /** As {@link #bind}, but the constant may be unset. */
    public Operand bindOrUnset(Bindings bindings) {
        return isDeferred() ? bind(bindings) : Operand.of(evaluateOrUnset(bindings));
    }

    /** Returns this term, or refuses it as the input of {@code feature} if it is deferred. */
    Term requireImmediate(String feature) {
        if (isDeferred()) {
            throw unsupported(feature + " of a stored value in a write");
        }
        return this;
    }

    public Term(DataType type, Evaluator evaluator) {
        this(type, NO_MARKER, evaluator);
    }

    public static Term ofConstant(DataType type, byte @Nullable [] value) {
        return new Term(type, bindings -> value);
    }

    public static Term ofColumn(Column column) {
        return new Term(column.type(), new ColumnEvaluator(column));
    }

    public static Term ofComputedValue(DataType type, int index) {
        return new Term(type, bindings -> bindings.getComputedValue(index));
    }

    @SuppressWarnings("ReferenceEquality")
    public static boolean isUnset(byte @Nullable [] value) {
        return value == Execution.UNSET;
    }

    /** Refuses null and unset as the value of {@code subject}. */
    public static byte[] checkPresent(byte @Nullable [] value, String subject) {
        if (value == null || isUnset(value)) {
            throw invalid("Invalid " + (value == null ? "null" : "unset") + " value for " + subject);
        }
        return value;
    }

    public byte @Nullable [] evaluateOrUnset(Bindings bindings) {
        long outerBytes = bindings.getLiveBytes();
        byte[] result = evaluator.evaluate(bindings);
        int length = result == null ? 0 : result.length;
        bindings.setLiveBytes(outerBytes + length);
        bindings.addComputation(length);
        return result;
    }

    public byte @Nullable [] evaluate(Bindings bindings) {
        byte[] value = evaluateOrUnset(bindings);
        if (isUnset(value)) {
            throw invalid("Invalid unset value of type " + type + " in an expression");
        }
        return value;
    }

    /** As {@link #evaluate}, but a plain column is a view of its stored row. */
    public @Nullable ByteView evaluateToView(Bindings bindings) {
        return evaluator instanceof ColumnEvaluator(Column column)
                ? bindings.getRow().findValue(column)
                : ByteView.ofNullable(evaluate(bindings));
    }

    public byte[] evaluateNonNull(Bindings bindings, String subject) {
        return checkPresent(evaluateOrUnset(bindings), subject);
    }

    /** Evaluates the index or key of an element of the collection {@code name}. */
    public byte[] evaluateElementKey(Bindings bindings, DataType collectionType, String name) {
        byte[] value = evaluateNonNull(bindings, "the index or key of " + name);
        if (collectionType instanceof ListType && Values.toLong(value) < 0) {
            throw invalid("Invalid negative list index " + Values.toLong(value) + " for " + name);
        }
        NanValues.checkSortKey(Elements.getKeyType(collectionType), value);
        return value;
    }

    /** A term that applies {@code function} to the value of this one, and is null if that is. */
    Term map(DataType resultType, Function<byte[], byte @Nullable []> function) {
        return new Term(resultType, bindings -> {
            byte[] value = evaluate(bindings);
            return value == null ? null : function.apply(value);
        });
    }

    /** Evaluates the operand of an operator or a cast. In a write, null is an error unless {@code allowsNull}. */
    byte @Nullable [] evaluateOperand(Bindings bindings, boolean allowsNull) {
        byte[] value = evaluateOrUnset(bindings);
        if (isUnset(value)) {
            bindings.reportError(invalid("Invalid unset value of type " + type + " in arithmetic"));
            return null;
        }
        if (value == null && !allowsNull && bindings.isOverflowChecked()) {
            bindings.reportError(invalid("Invalid null value of type " + type + " in arithmetic"));
        }
        return value;
    }
}
