package io.rondo.cql.type;

import com.datastax.oss.protocol.internal.response.result.RawType;
import java.util.List;
import java.util.stream.Collectors;

/** {@code tuple<...>}, which is always frozen, as are its fields. */
public record TupleType(List<DataType> fieldTypes) implements StructType {
    public TupleType {
        fieldTypes = fieldTypes.stream().map(DataType::freeze).toList();
    }

    @Override
    public RawType toRawType() {
        return new RawType.RawTuple(fieldTypes.stream().map(DataType::toRawType).toList());
    }

    @Override
    public String toString() {
        return fieldTypes.stream().map(DataType::toString).collect(Collectors.joining(", ", "frozen<tuple<", ">>"));
    }
}
