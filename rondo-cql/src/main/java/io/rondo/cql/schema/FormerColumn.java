package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The type that a column name had in a table name. A client that prepared a statement then still encodes values with
 * it, and the native protocol does not say which type a value has.
 *
 * @param isDropped whether the column was dropped from a table that still exists
 */
public record FormerColumn(String keyspace, String table, Column column, boolean isDropped) {
    public boolean belongsTo(Table other) {
        return keyspace.equals(other.keyspace()) && table.equals(other.name());
    }

    /** Whether {@code current} has a column of this name that could misread a value of the former type. */
    public boolean conflictsWith(Table current) {
        Column successor = belongsTo(current) ? current.findColumn(column.name()) : null;
        return successor != null && !isCompatible(column.type(), successor.type());
    }

    /** Whether {@code successor} had this name, and could misread a value of this type. */
    boolean conflictsWith(FormerColumn successor) {
        return getQualifiedName().equals(successor.getQualifiedName())
                && !isCompatible(column.type(), successor.column.type());
    }

    List<String> getQualifiedName() {
        return List.of(keyspace, table, column.name());
    }

    private static boolean isCompatible(DataType former, DataType current) {
        if (current instanceof NativeType scalar) {
            return former == scalar
                    || switch (scalar) {
                        case BLOB -> true;
                        case TEXT -> former == NativeType.ASCII;
                        case UUID -> former == NativeType.TIMEUUID;
                        case VARINT -> former == NativeType.INT || former == NativeType.BIGINT;
                        default -> false;
                    };
        }
        List<DataType> formerParts = former.getSubtypes();
        List<DataType> currentParts = current.getSubtypes();
        return former.getClass() == current.getClass()
                && formerParts.size() <= currentParts.size()
                && IntStream.range(0, formerParts.size())
                        .allMatch(index -> isCompatible(formerParts.get(index), currentParts.get(index))
                                && !isFieldMoved(former, index, current));
    }

    /** A value has its fields by index, but the application names them. */
    private static boolean isFieldMoved(DataType former, int formerIndex, DataType current) {
        int index = former instanceof UserType formerType && current instanceof UserType currentType
                ? currentType.fieldNames().indexOf(formerType.fieldNames().get(formerIndex))
                : -1;
        return index >= 0 && index != formerIndex;
    }
}
