package io.rondo.cql.type;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Access to one part of a value: a list element by index, a map value by key, a set member, or a field by index. */
public final class Elements {
    private Elements() {}

    /** The type of what selects a part of a value of {@code type}. */
    public static DataType getKeyType(DataType type) {
        return type instanceof MapType || type instanceof SetType
                ? type.getSubtypes().getFirst()
                : NativeType.INT;
    }

    public static DataType getValueType(DataType type, byte[] key) {
        return type instanceof StructType struct
                ? struct.getFieldType((int) Values.toLong(key))
                : type.getSubtypes().getLast();
    }

    /** The part of {@code value} at {@code key}, or null if there is none. */
    public static byte @Nullable [] find(DataType type, byte @Nullable [] value, byte[] key) {
        if (value == null) {
            return null;
        }
        if (type instanceof StructType struct) {
            return struct.unpack(value).get((int) Values.toLong(key));
        }
        List<byte[]> elements = ((CollectionType) type).unpack(value);
        if (type instanceof ListType) {
            long index = Values.toLong(key);
            return index >= 0 && index < elements.size() ? elements.get((int) index) : null;
        }
        int width = type.getSubtypes().size();
        for (int index = 0; index < elements.size(); index += width) {
            if (getKeyType(type).compare(elements.get(index), key) == 0) {
                return elements.get(index + width - 1);
            }
        }
        return null;
    }
}
