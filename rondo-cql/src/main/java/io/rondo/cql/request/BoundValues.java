package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.schema.FormerColumn.RenamedField;
import io.rondo.cql.term.Term;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import io.rondo.protocol.bytes.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches the values of a request to the variables of a statement. */
final class BoundValues {
    private BoundValues() {}

    static byte[] @Nullable [] bind(List<ColumnSpec> variables, StatementMessage message) {
        if (!message.names.isEmpty()) {
            return bindByName(variables, message);
        }
        checkCount(variables, message.values.length);
        return message.values;
    }

    static void checkCount(List<ColumnSpec> variables, int valueCount) {
        if (variables.size() != valueCount) {
            throw CqlException.invalid("The statement has " + variables.size() + " bind markers, but the request has "
                    + valueCount + " values");
        }
    }

    /** Refuses positional {@code values} that contain a value of a user-defined type without its last fields, or with null in one of {@code renamedFields}. */
    static void checkHasAllFields(
            List<ColumnSpec> variables, byte[] @Nullable [] values, Set<RenamedField> renamedFields) {
        for (int index = 0; index < Math.min(variables.size(), values.length); index++) {
            byte[] value = values[index];
            try {
                if (value != null && !Term.isUnset(value)) {
                    checkHasAllFields(variables.get(index).type(), new ByteReader(value), value.length, renamedFields);
                }
            } catch (IndexOutOfBoundsException e) {
                throw CqlException.invalid("Not enough bytes to read the value of "
                        + variables.get(index).name());
            }
        }
    }

    private static void checkHasAllFields(
            DataType type, ByteReader reader, int byteCount, Set<RenamedField> renamedFields) {
        List<DataType> subtypes = type.getSubtypes();
        if (byteCount <= 0 || subtypes.isEmpty()) {
            reader.skip(Math.max(byteCount, 0));
            return;
        }
        int remainingAtEnd = reader.getRemaining() - byteCount;
        reader.skip(type instanceof CollectionType ? Integer.BYTES : 0);
        int partCount = 0;
        while (reader.getRemaining() > remainingAtEnd) {
            int partBytes = (int) reader.readFixed(Integer.BYTES);
            if (partBytes < 0 && type instanceof UserType userType && partCount < subtypes.size()) {
                checkNotRenamed(userType, partCount, renamedFields);
            }
            checkHasAllFields(subtypes.get(partCount++ % subtypes.size()), reader, partBytes, renamedFields);
        }
        if (type instanceof UserType userType && partCount < subtypes.size()) {
            throw new MissingFieldException(
                    "Type %s has gained the field %s since the statement was prepared, and the driver would drop its value; prepare the statement again"
                            .formatted(userType.name(), userType.fieldNames().get(partCount)));
        }
    }

    private static void checkNotRenamed(UserType type, int fieldIndex, Set<RenamedField> renamedFields) {
        String name = type.fieldNames().get(fieldIndex);
        if (renamedFields.contains(new RenamedField(type.name(), fieldIndex, name))) {
            throw CqlException.invalid(
                    "Field %s of type %s is null, and has been renamed since the statement was prepared, so the driver may have dropped its value; set it by that name, or prepare the statement in a new client"
                            .formatted(name, type.name()));
        }
    }

    private static byte[] @Nullable [] bindByName(List<ColumnSpec> variables, StatementMessage message) {
        Map<String, byte @Nullable []> valuesByName = new TreeMap<>();
        for (int index = 0; index < message.values.length; index++) {
            valuesByName.put(message.names.get(index), message.values[index]);
        }
        Set<String> names = variables.stream().map(ColumnSpec::name).collect(Collectors.toCollection(TreeSet::new));
        if (!names.equals(valuesByName.keySet())) {
            throw CqlException.invalid("The statement has the variables " + names + ", but the request has values for "
                    + valuesByName.keySet());
        }
        byte[] @Nullable [] values = new byte[variables.size()][];
        for (int index = 0; index < values.length; index++) {
            values[index] = valuesByName.get(variables.get(index).name());
        }
        return values;
    }
}
