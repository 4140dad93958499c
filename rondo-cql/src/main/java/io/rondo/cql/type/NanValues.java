package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A NaN with its sign bit sorts first in the {@link OrderedEncoding}, whereas comparisons take every NaN as the greatest number. */
public final class NanValues {
    private NanValues() {}

    /** Replaces every NaN in {@code value}, at any depth, with the one that sorts last. */
    public static byte[] canonicalizeNan(DataType type, byte[] value) {
        return mayContainNan(type) ? replaceNan(type, value) : value;
    }

    /**
     * Refuses a {@code key} with any NaN but the canonical one, because stored keys are ordered by their bits. Replacing it instead
     * would address another key than the one that an earlier release stored for the same input.
     */
    public static void checkSortKey(DataType type, byte[] key) {
        if (!Arrays.equals(canonicalizeNan(type, key), key)) {
            throw invalid(("A set element, map key or clustering value of type %s contains a NaN with a sign bit or"
                            + " a payload; use the constant NaN")
                    .formatted(type));
        }
    }

    public static boolean mayContainNan(DataType type) {
        return type instanceof NativeType ? isFloatingPoint(type) : type.contains(NanValues::isFloatingPoint);
    }

    /** Returns {@code value} itself if it has no NaN. */
    @SuppressWarnings("ReferenceEquality")
    private static byte[] replaceNan(DataType type, byte[] value) {
        boolean isChanged = false;
        switch (type) {
            case NativeType scalar -> {
                if (!isFloatingPoint(scalar)
                        || !Double.isNaN(Numbers.toNumber(scalar, value).doubleValue())) {
                    return value;
                }
                return scalar == NativeType.FLOAT ? Values.ofFloat(Float.NaN) : Values.ofDouble(Double.NaN);
            }
            case StructType struct -> {
                List<byte @Nullable []> fields = StructType.unpackPresent(value);
                for (int index = 0; index < fields.size(); index++) {
                    byte[] field = fields.get(index);
                    fields.set(index, field == null ? null : replaceNan(struct.getFieldType(index), field));
                    isChanged |= fields.get(index) != field;
                }
                return isChanged ? StructType.pack(fields) : value;
            }
            case CollectionType collection -> {
                List<byte[]> elements = collection.unpack(value);
                for (int index = 0; index < elements.size(); index++) {
                    byte[] element = elements.get(index);
                    elements.set(index, replaceNan(collection.getElementType(index), element));
                    isChanged |= elements.get(index) != element;
                }
                return isChanged ? collection.sortAndPack(elements) : value;
            }
        }
    }

    private static boolean isFloatingPoint(DataType type) {
        return type == NativeType.FLOAT || type == NativeType.DOUBLE;
    }
}
