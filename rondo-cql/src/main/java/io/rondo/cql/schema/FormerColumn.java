package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.TupleType;
import io.rondo.cql.type.UserType;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The type that a column name had in a table name. A client that prepared a statement then still encodes values with
 * it, and the native protocol does not say which type a value has.
 *
 * @param isDropped whether the column was dropped from a table that still exists
 */
public record FormerColumn(String keyspace, String table, Column column, boolean isDropped) {
    /** A field of a user-defined type, under its current name. */
    public record RenamedField(String typeName, int index, String name) {}

    /** Set in the column ID of a placeholder, and in no other. */
    private static final int PLACEHOLDER_FLAG = 1 << 30;

    /**
     * Replaces the evicted former columns with the name of {@code successor}. Its type is blob, which conflicts with every other
     * type, and its ID is a hash of the type of {@code successor}.
     */
    static FormerColumn createPlaceholder(Table table, Column successor) {
        int id = PLACEHOLDER_FLAG | Math.floorMod(SchemaCodec.hashType(successor.type()), PLACEHOLDER_FLAG);
        Column column = new Column(successor.name(), id, NativeType.BLOB, Column.Kind.REGULAR, -1, false);
        return new FormerColumn(table.keyspace(), table.name(), column, false);
    }

    public boolean isPlaceholder() {
        return (column.id() & PLACEHOLDER_FLAG) != 0;
    }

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

    /** The fields that have another name in the column of this name in {@code current}. */
    public Stream<RenamedField> findRenamedFields(Table current) {
        Stream.Builder<RenamedField> fields = Stream.builder();
        visitCompatibleTypes(current, (former, successor) -> {
            if (former instanceof UserType formerType && successor instanceof UserType type) {
                IntStream.range(0, formerType.fieldNames().size())
                        .filter(index -> !formerType
                                .fieldNames()
                                .get(index)
                                .equals(type.fieldNames().get(index)))
                        .forEach(index -> fields.add(new RenamedField(
                                type.name(), index, type.fieldNames().get(index))));
            }
        });
        return fields.build();
    }

    /** The components of the column of this name in {@code current} whose values an encoder of this type can truncate. */
    public Stream<DataType> findWidenedTypes(Table current) {
        Stream.Builder<DataType> types = Stream.builder();
        visitCompatibleTypes(current, (former, successor) -> {
            boolean isWider = successor instanceof TupleType
                    ? former.getSubtypes().size() < successor.getSubtypes().size()
                    : (successor == NativeType.TEXT || successor == NativeType.VARINT) && !former.equals(successor);
            if (isWider) {
                types.add(successor);
            }
        });
        return types.build();
    }

    /** Passes each component of this type and its counterpart in {@code current} to {@code visitor}, unless the columns conflict. */
    private void visitCompatibleTypes(Table current, BiConsumer<DataType, DataType> visitor) {
        Column successor = belongsTo(current) ? current.findColumn(column.name()) : null;
        if (successor != null && isCompatible(column.type(), successor.type())) {
            visitTypes(column.type(), successor.type(), visitor);
        }
    }

    private static void visitTypes(DataType former, DataType current, BiConsumer<DataType, DataType> visitor) {
        visitor.accept(former, current);
        List<DataType> formerParts = former.getSubtypes();
        List<DataType> currentParts = current.getSubtypes();
        for (int index = 0; index < Math.min(formerParts.size(), currentParts.size()); index++) {
            visitTypes(formerParts.get(index), currentParts.get(index), visitor);
        }
    }

    List<String> getQualifiedName() {
        return List.of(keyspace, table, column.name());
    }

    /** Whether {@code current} reads each serialized value of {@code former} correctly. */
    public static boolean isCompatible(DataType former, DataType current) {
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
