package io.rondo.cql.term;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import io.rondo.cql.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A call of an aggregate function. It ignores null arguments. */
public record Aggregate(Kind kind, Term argument) {
    public enum Kind {
        COUNT,
        MIN,
        MAX,
        SUM,
        AVG
    }

    /** The state of one aggregate over one group of rows. */
    public static final class Accumulator {
        private final Aggregate aggregate;
        private final @Nullable CompensatedSum floatingPointSum;
        private long count;
        private byte @Nullable [] state;

        public Accumulator(Aggregate aggregate) {
            this.aggregate = aggregate;
            boolean isSum = aggregate.kind == Kind.SUM || aggregate.kind == Kind.AVG;
            floatingPointSum = isSum && getSumType() == NativeType.DOUBLE ? new CompensatedSum() : null;
        }

        /** Adds the current row of {@code bindings}. */
        public void add(Bindings bindings) {
            byte[] value = aggregate.argument.evaluate(bindings);
            if (value == null) {
                return;
            }
            count++;
            DataType type = aggregate.argument.type();
            state = switch (aggregate.kind) {
                case COUNT -> null;
                case MIN ->
                    state == null
                                    || type.compare(
                                                    NanValues.canonicalizeNan(type, value),
                                                    NanValues.canonicalizeNan(type, state))
                                            < 0
                            ? value
                            : state;
                case MAX ->
                    state == null
                                    || type.compare(
                                                    NanValues.canonicalizeNan(type, value),
                                                    NanValues.canonicalizeNan(type, state))
                                            > 0
                            ? value
                            : state;
                case SUM, AVG -> {
                    byte[] addend = Numbers.convert((NativeType) type, value, getSumType());
                    if (floatingPointSum != null) {
                        floatingPointSum.add(
                                Numbers.toNumber(NativeType.DOUBLE, addend).doubleValue());
                        yield null;
                    }
                    yield state == null ? addend : Numbers.apply(getSumType(), state, '+', addend, false);
                }
            };
        }

        public int getStateLength() {
            return state == null ? 0 : state.length;
        }

        public byte @Nullable [] getResult() {
            return switch (aggregate.kind) {
                case COUNT -> Values.ofLong(count);
                case MIN, MAX -> state;
                case SUM, AVG -> {
                    NativeType type = (NativeType) aggregate.argument.type();
                    if (floatingPointSum != null && count > 0) {
                        double result = floatingPointSum.divideBy(aggregate.kind == Kind.SUM ? 1 : count);
                        yield Numbers.convert(NativeType.DOUBLE, Values.ofDouble(result), type);
                    }
                    if (state == null) {
                        yield Numbers.convert(NativeType.INT, Values.ofInt(0), type);
                    }
                    yield Numbers.convert(getSumType(), aggregate.kind == Kind.SUM ? state : getMean(state), type);
                }
            };
        }

        private byte[] getMean(byte[] sum) {
            NativeType sumType = getSumType();
            return sumType == NativeType.DECIMAL
                    ? Values.ofDecimal(Values.toDecimal(sum).divide(BigDecimal.valueOf(count), RoundingMode.HALF_EVEN))
                    : Numbers.apply(
                            sumType,
                            sum,
                            '/',
                            Numbers.convert(NativeType.BIGINT, Values.ofLong(count), sumType),
                            false);
        }

        private NativeType getSumType() {
            NativeType type = (NativeType) aggregate.argument.type();
            return type.isInteger() ? NativeType.VARINT : type == NativeType.FLOAT ? NativeType.DOUBLE : type;
        }
    }
}
