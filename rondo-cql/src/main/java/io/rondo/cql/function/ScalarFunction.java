package io.rondo.cql.function;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.CqlDuration;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.cql.type.ValueText;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic operator or function with its types. The coordinator applies it to the values of a request, and a command to stored
 * values. Journals hold such commands, so no result or error message may change.
 *
 * @param argumentTypes empty for {@link Kind#PACK}, whose result type implies them
 */
public record ScalarFunction(Kind kind, List<DataType> argumentTypes, DataType resultType) {
    /** Encoded by ordinal. */
    public enum Kind {
        ADD,
        SUBTRACT,
        MULTIPLY,
        DIVIDE,
        REMAINDER,
        CAST,
        /** Validates the bytes of the argument as a value of the result type. */
        REINTERPRET,
        MIN_TIMEUUID,
        MAX_TIMEUUID,

        COLLECTION_COUNT,
        MAP_KEYS,
        MAP_VALUES,
        /** Builds a collection, tuple or user-defined type from its parts. */
        PACK
    }

    private static final Kind[] KINDS = Kind.values();

    /** The symbols of the first kinds. */
    private static final String OPERATORS = "+-*/%";

    public static ScalarFunction ofUnary(Kind kind, DataType argumentType, DataType resultType) {
        return new ScalarFunction(kind, List.of(argumentType), resultType);
    }

    /** Throws if {@code operator} is not defined for the two types. */
    public static ScalarFunction ofOperator(DataType left, char operator, DataType right) {
        return new ScalarFunction(
                KINDS[OPERATORS.indexOf(operator)], List.of(left, right), getOperatorType(left, operator, right));
    }

    /** Throws if {@code source} cannot be cast to {@code target}. */
    public static ScalarFunction ofCast(DataType source, DataType target) {
        if (!(source instanceof NativeType from && target instanceof NativeType to && canCast(from, to))) {
            throw invalid("A value of type %s cannot be cast to %s".formatted(source, target));
        }
        return ofUnary(Kind.CAST, source, target);
    }

    /** In a write, a null argument of an operator is an error. That of any other function but {@link Kind#PACK} gives null. */
    public boolean isOperator() {
        return kind.ordinal() < OPERATORS.length();
    }

    public boolean isNumericOperator() {
        return isOperator() && ((NativeType) resultType).isNumeric();
    }

    public char getOperator() {
        return OPERATORS.charAt(kind.ordinal());
    }

    /** With {@code isChecked}, overflow is an error. Otherwise numbers wrap around, as in Cassandra */
    public byte @Nullable [] apply(List<byte @Nullable []> arguments, boolean isChecked) {
        if (kind == Kind.PACK) {
            return packParts(arguments);
        }
        byte[] first = arguments.getFirst();
        byte[] last = arguments.getLast();
        if (first == null || last == null) {
            return null;
        }
        DataType type = argumentTypes.getFirst();
        return switch (kind) {
            case CAST -> castValue((NativeType) type, first, isChecked);
            case REINTERPRET -> resultType.normalize(first);
            case MIN_TIMEUUID -> Instants.getLowestUuid(Instants.toUnixMillis(type, first));
            case MAX_TIMEUUID -> Instants.getHighestUuid(Instants.toUnixMillis(type, first));

            case COLLECTION_COUNT -> Arrays.copyOf(first, Integer.BYTES);
            case MAP_KEYS, MAP_VALUES -> projectEntries(((CollectionType) type).unpack(first));
            default -> applyOperator(first, last, isChecked);
        };
    }

    public void write(ByteWriter writer) {
        writer.writeByte(kind.ordinal()).writeList(argumentTypes, (output, type) -> TypeCodec.write(type, output));
        TypeCodec.write(resultType, writer);
    }

    public static ScalarFunction read(ByteReader reader) {
        return new ScalarFunction(KINDS[reader.readByte()], reader.readList(TypeCodec::read), TypeCodec.read(reader));
    }

    private static NativeType getOperatorType(DataType left, char operator, DataType right) {
        if (left instanceof NativeType leftType && right instanceof NativeType rightType) {
            if (leftType.isNumeric() && rightType.isNumeric()) {
                return Numbers.promote(leftType, rightType);
            }
            if (leftType.isString() && rightType.isString() && operator == '+') {
                return leftType == rightType ? leftType : NativeType.TEXT;
            }
            if ((leftType == NativeType.TIMESTAMP || leftType == NativeType.DATE)
                    && rightType == NativeType.DURATION
                    && (operator == '+' || operator == '-')) {
                return leftType;
            }
        }
        throw invalid("The operator %s is not defined for %s and %s".formatted(operator, left, right));
    }

    private static boolean canCast(NativeType source, NativeType target) {
        if (source.isNumeric() && target.isNumeric()) {
            return target != NativeType.COUNTER;
        }
        if (target.isString()) {
            return source != NativeType.BLOB && source != NativeType.DURATION && source != NativeType.TEXT;
        }
        return (target == NativeType.DATE || target == NativeType.TIMESTAMP)
                ? Instants.isInstant(source) || source == NativeType.BIGINT
                : source == NativeType.TIMESTAMP && target == NativeType.BIGINT;
    }

    private byte[] applyOperator(byte[] left, byte[] right, boolean isChecked) {
        NativeType type = (NativeType) resultType;
        if (type.isString()) {
            Values.checkComputedLength((long) left.length + right.length);
            return Writers.create(left.length + right.length)
                    .writeRaw(left)
                    .writeRaw(right)
                    .toArray();
        }
        if (!type.isNumeric()) {
            return Instants.addDuration(type, left, CqlDuration.decode(right), kind == Kind.ADD ? 1 : -1);
        }
        byte[] first = Numbers.convert((NativeType) argumentTypes.getFirst(), left, type);
        byte[] second = Numbers.convert((NativeType) argumentTypes.getLast(), right, type);
        return Numbers.apply(
                type,
                first,
                getOperator(),
                second,
                isChecked && Numbers.isFinite(type, first) && Numbers.isFinite(type, second));
    }

    private byte[] castValue(NativeType source, byte[] value, boolean isChecked) {
        NativeType target = (NativeType) resultType;
        if (target.isString()) {
            return Values.ofText(ValueText.format(source, value));
        }
        if (!source.isNumeric() || !target.isNumeric()) {
            return Instants.fromUnixMillis(target, Instants.toUnixMillis(source, value));
        }
        if (isChecked && Numbers.isOutOfRange(source, value, target)) {
            throw invalid("The cast from %s to %s overflows".formatted(source, target));
        }
        return Numbers.convert(source, value, target);
    }

    private byte[] projectEntries(List<byte[]> keysAndValues) {
        int offset = kind == Kind.MAP_KEYS ? 0 : 1;
        return ((CollectionType) resultType)
                .pack(IntStream.range(0, keysAndValues.size() / 2)
                        .mapToObj(entry -> keysAndValues.get(2 * entry + offset))
                        .toList());
    }

    private byte[] packParts(List<byte @Nullable []> parts) {
        if (!(resultType instanceof CollectionType collection)) {
            return StructType.pack(parts);
        }
        List<byte[]> elements = new ArrayList<>(parts.size());
        for (byte[] part : parts) {
            if (part == null) {
                throw invalid("Invalid null value for an element of a collection");
            }
            elements.add(part);
        }
        return collection.sortAndPack(elements);
    }
}
