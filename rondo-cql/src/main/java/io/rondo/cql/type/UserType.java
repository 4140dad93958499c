package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import com.datastax.oss.protocol.internal.response.result.RawType;
import io.rondo.cql.syntax.Identifiers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A user-defined type. Stored values identify fields by index, so fields are only ever appended or renamed. */
public record UserType(
        String keyspace, String name, List<String> fieldNames, List<DataType> fieldTypes, boolean isFrozen)
        implements StructType {

    @Override
    public RawType toRawType() {
        Map<String, RawType> fields = new LinkedHashMap<>();
        for (int index = 0; index < fieldNames.size(); index++) {
            fields.put(fieldNames.get(index), fieldTypes.get(index).toRawType());
        }
        return new RawType.RawUdt(keyspace, name, fields);
    }

    @Override
    public UserType freeze() {
        return new UserType(
                keyspace,
                name,
                fieldNames,
                fieldTypes.stream().map(DataType::freeze).toList(),
                true);
    }

    @Override
    public boolean isMultiCell() {
        return !isFrozen;
    }

    /** The index of the field {@code fieldName}, which must exist. */
    public int getFieldIndex(String fieldName) {
        int index = fieldNames.indexOf(fieldName);
        if (index < 0) {
            throw invalid("Unknown field '%s' in value of user defined type %s".formatted(fieldName, name));
        }
        return index;
    }

    @Override
    public String toString() {
        String quoted = Identifiers.quoteName(name);
        return isFrozen ? "frozen<" + quoted + ">" : quoted;
    }
}
