package io.rondo.cql.command;

import io.rondo.cql.row.Limits;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.bytes.ByteView;

/**
 * Counts the work of one {@link WriteProgram} in steps of about 30 ns. The count decides the outcome of
 * {@link Commands#BOUNDED_WRITE}, so any change to it, here or in a caller, takes a new command tag.
 */
final class StepCounter {
    /** Enough to rewrite {@link Limits#MAX_REQUEST_BYTES} of the smallest cells. */
    static final long MAX_STEPS = 32_000_000;

    /** Ends the whole evaluation, unlike the error of an operation, which an earlier one in another row may precede. */
    static final class LimitExceededException extends RuntimeException {
        private LimitExceededException(long maxStepCount) {
            super(
                    "The evaluation of the request exceeds the limit of " + maxStepCount
                            + " steps; nothing was applied",
                    null,
                    false,
                    false);
        }
    }

    private static final int COPIED_BYTES_PER_STEP = 32;
    private static final int COMPARED_BYTES_PER_STEP = 128;
    private static final int MOVED_CELLS_PER_STEP = 32;

    private long stepCount;
    private long maxStepCount;

    void reset(long newMaxStepCount) {
        stepCount = 0;
        maxStepCount = newMaxStepCount;
    }

    void setLimit(long newMaxStepCount) {
        maxStepCount = newMaxStepCount;
    }

    long getStepCount() {
        return stepCount;
    }

    /** Decoding, creating or encoding a cell is one step. */
    void addSteps(long count) {
        stepCount += count;
        if (stepCount > maxStepCount) {
            throw new LimitExceededException(maxStepCount);
        }
    }

    void addCopy(long byteCount) {
        addSteps(byteCount / COPIED_BYTES_PER_STEP);
    }

    /** Encoding or decoding a key, whose parts may be decimals. */
    void addKey(int byteCount) {
        addSteps(16 + 2L * byteCount);
    }

    void addMove(int cellCount) {
        addSteps(cellCount / MOVED_CELLS_PER_STEP);
    }

    /** Values other than strings and integers are encoded for a comparison, unless their bytes are equal. */
    void addComparison(DataType type, ByteView first, ByteView second) {
        addSteps(1 + Math.min(first.getLength(), second.getLength()) / COMPARED_BYTES_PER_STEP);
        if (type instanceof NativeType scalar && (scalar.isString() || scalar == NativeType.BLOB)) {
            return;
        }
        if (type instanceof NativeType scalar && scalar.getFixedLength() > 0) {
            addSteps(scalar.isInteger() ? 0 : 3);
        } else if (first.compareUnsigned(second) != 0) {
            long byteCount = (long) first.getLength() + second.getLength();
            addSteps(4 + byteCount / 4 + (containsDecimal(type) ? byteCount * Math.min(byteCount, 2048) / 512 : 0));
        }
    }

    /** The time of arithmetic is quadratic in the digits of its operands, which include the zeros that rescale a decimal. */
    void addArithmetic(NativeType type, ByteView left, ByteView right) {
        long length = (long) left.getLength() + right.getLength();
        if (type == NativeType.DECIMAL) {
            length += 16 + (getScaleDigits(left) + getScaleDigits(right)) / 2;
        }
        addSteps(type.getFixedLength() > 0 ? 4 : 8 * length + length * length / 64);
    }

    /** A larger scale is an error of the operation. */
    private static long getScaleDigits(ByteView decimal) {
        return Math.min(Math.abs((long) decimal.getInt(0)), 4096);
    }

    boolean containsDecimal(DataType type) {
        addSteps(1);
        for (DataType subtype : type.getSubtypes()) {
            if (containsDecimal(subtype)) {
                return true;
            }
        }
        return type == NativeType.DECIMAL;
    }
}
