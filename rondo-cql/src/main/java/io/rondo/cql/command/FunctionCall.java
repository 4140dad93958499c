package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a function to operands, of which at least one reads stored values. */
public record FunctionCall(ScalarFunction function, List<Operand> arguments) implements Operand {
    /** Functions may decode, sort and encode each element of a collection. */
    private static final int COMPOSITE_BYTES_PER_STEP = 2;

    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        long outerBytes = rows.getComputedBytes();
        List<byte @Nullable []> values = new ArrayList<>(arguments.size());
        for (Operand argument : arguments) {
            ByteView value = argument.getValue(rows);
            rows.addComputedBytes(Integer.BYTES + (value == null ? 0 : value.getLength()));
            if (value == null && function.isOperator() && !rows.isEvaluatingResult()) {
                throw invalid(Operation.NULL_OPERAND_ERROR);
            }
            values.add(ByteView.toNullableArray(value));
        }
        long argumentBytes = rows.getComputedBytes() - outerBytes;
        Values.checkComputedLength(argumentBytes);
        countSteps(values, argumentBytes, rows.getSteps());
        byte[] result = function.apply(values, true);
        rows.addComputedBytes(-argumentBytes);
        return ByteView.ofNullable(result);
    }

    private void countSteps(List<byte @Nullable []> values, long argumentBytes, StepCounter steps) {
        steps.addSteps(8L * values.size());
        DataType type = function.kind() == ScalarFunction.Kind.PACK || function.isOperator()
                ? function.resultType()
                : function.argumentTypes().getFirst();
        byte[] first = values.getFirst();
        byte[] last = values.getLast();
        if (!(type instanceof NativeType scalar)) {
            steps.addSteps(argumentBytes / COMPOSITE_BYTES_PER_STEP * (steps.containsDecimal(type) ? 8 : 1));
        } else if (scalar.isNumeric() && first != null && last != null) {
            // A conversion can expand an operand by as many digits as its exponent.
            steps.addArithmetic(
                    (NativeType) function.argumentTypes().getFirst(), ByteView.of(first), ByteView.of(first));
            steps.addArithmetic((NativeType) function.argumentTypes().getLast(), ByteView.of(last), ByteView.of(last));
            steps.addSteps(function.resultType() instanceof NativeType result && result.getFixedLength() > 0 ? 0 : 256);
        } else {
            steps.addCopy(4 * argumentBytes);
        }
    }

    @Override
    public void write(ByteWriter writer) {
        function.write(Tag.FUNCTION_CALL.writeTo(writer));
        Operand.writeAll(arguments, writer);
    }
}
