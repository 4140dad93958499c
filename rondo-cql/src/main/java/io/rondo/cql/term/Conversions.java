package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.type.NativeType.ASCII;
import static io.rondo.cql.type.NativeType.BIGINT;
import static io.rondo.cql.type.NativeType.BLOB;
import static io.rondo.cql.type.NativeType.COUNTER;
import static io.rondo.cql.type.NativeType.DATE;
import static io.rondo.cql.type.NativeType.INT;
import static io.rondo.cql.type.NativeType.TEXT;
import static io.rondo.cql.type.NativeType.TIMESTAMP;
import static io.rondo.cql.type.NativeType.TIMEUUID;

import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import java.util.List;
import java.util.UUID;

/** Implicit and explicit conversions between types. */
public final class Conversions {

    private Conversions() {}

    /** Whether the bytes of a {@code source} value are also a meaningful {@code target} value. */
    public static boolean isAssignable(DataType source, DataType target) {
        if (source.freeze().equals(target.freeze())) {
            return true;
        }
        return target instanceof NativeType scalar
                && switch (scalar) {
                    case BLOB -> true;
                    case TEXT -> source == ASCII;
                    case UUID -> source == TIMEUUID;
                    case VARINT -> source == INT || source == BIGINT || source == TIMESTAMP;
                    case BIGINT -> source == TIMESTAMP || source == COUNTER;
                    case COUNTER, TIMESTAMP, TIME -> source == BIGINT;
                    case DATE -> source == INT;
                    default -> false;
                };
    }

    public static Term cast(Term operand, DataType type) {
        return operand.type().equals(type)
                ? operand
                : FunctionTerms.compileOperator(ScalarFunction.ofCast(operand.type(), type), List.of(operand));
    }

    /** Converts {@code term} for the receiver {@code name}. A stored number fits any numeric type that keeps its fraction and range. */
    static Term assign(Term term, String name, DataType type) {
        if (term.type().equals(type)
                || (term.isDeferred() && term.type().freeze().equals(type.freeze()))) {
            return term;
        }
        if (term.isDeferred()
                && term.type() instanceof NativeType source
                && source.isNumeric()
                && type instanceof NativeType target
                && target.isNumeric()
                && (source.isInteger() || !target.isInteger())) {
            return cast(term, target == COUNTER ? BIGINT : target);
        }
        if (!isAssignable(term.type(), type)) {
            throw invalid("Cannot assign a value of type %s to \"%s\" of type %s".formatted(term.type(), name, type));
        }
        return reinterpret(term, type);
    }

    static Term reinterpret(Term term, DataType type) {
        return FunctionTerms.compileCall(
                ScalarFunction.ofUnary(ScalarFunction.Kind.REINTERPRET, term.type(), type), term);
    }
}
