package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.UnknownNameException;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tuple or user-defined type. Its value is a sequence of nullable fields, of which the last ones may be absent. */
public sealed interface StructType extends DataType permits TupleType, UserType {
    List<DataType> fieldTypes();

    @Override
    default List<DataType> getSubtypes() {
        return fieldTypes();
    }

    /** The fields of {@code value}, padded with nulls. A value written under a newer schema may have more. */
    default List<byte @Nullable []> unpack(byte[] value) {
        return addAbsentFields(unpackPresent(value));
    }

    /** As {@link #unpack}, without the padding, which can take thousands of steps for an empty value. */
    static List<byte @Nullable []> unpackPresent(byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<byte @Nullable []> fields = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            int length = (int) reader.readFixed(Integer.BYTES);
            fields.add(length < 0 ? null : reader.readRaw(length));
        }
        return fields;
    }

    private List<byte @Nullable []> addAbsentFields(List<byte @Nullable []> fields) {
        while (fields.size() < fieldTypes().size()) {
            fields.add(null);
        }
        return fields;
    }

    /** The type of the field at {@code index}. A field added by a schema that this node lacks is opaque. */
    default DataType getFieldType(int index) {
        return index < fieldTypes().size() ? fieldTypes().get(index) : NativeType.BLOB;
    }

    static byte[] pack(List<byte @Nullable []> fields) {
        ByteWriter writer = Writers.create(64);
        for (byte[] field : fields) {
            writer.writeFixed(field == null ? -1 : field.length, Integer.BYTES);
            if (field != null) {
                writer.writeRaw(field);
            }
        }
        return writer.toArray();
    }

    @Override
    default byte[] normalize(byte[] value) {
        List<byte @Nullable []> fields;
        try {
            fields = unpackPresent(value);
        } catch (IndexOutOfBoundsException e) {
            throw invalid("Not enough bytes to read a value of type %s".formatted(this));
        }
        if (fields.size() > fieldTypes().size()) {
            throw new UnknownNameException("Invalid value of type %s: expected %d fields, got %d"
                    .formatted(this, fieldTypes().size(), fields.size()));
        }
        boolean isChanged = false;
        for (int index = 0; index < fields.size(); index++) {
            byte[] field = fields.get(index);
            if (field != null) {
                DataType type = getFieldType(index);
                fields.set(index, type.normalizeNullable(field));
                isChanged |= !Arrays.equals(field, fields.get(index));
            }
        }
        // Absent fields stay absent, because drivers hash a partition key as they serialized it.
        return isChanged ? pack(addAbsentFields(fields)) : value;
    }
}
