package io.rondo.cql.type;

import com.datastax.oss.protocol.internal.response.result.RawType;
import io.rondo.protocol.bytes.ByteView;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A CQL type. {@code toString} gives its name as {@code system_schema.columns} shows it. */
public sealed interface DataType permits NativeType, CollectionType, StructType {
    /** The type as result metadata describes it. */
    RawType toRawType();

    /**
     * Validates a value from a client, and returns it with sets and maps sorted and free of duplicates.
     *
     * @throws io.rondo.cql.CqlException if {@code value} is not a value of this type
     */
    byte[] normalize(byte[] value);

    /** The frozen form of this type, or the type itself if it has no other form. */
    default DataType freeze() {
        return this;
    }

    /** Whether this is a collection or user-defined type that is not frozen, so that its parts change separately. */
    default boolean isMultiCell() {
        return false;
    }

    /** The types of the elements, of keys and values, or of the fields. */
    default List<DataType> getSubtypes() {
        return List.of();
    }

    /** Whether this type, or one nested in it at any depth, matches {@code predicate}. */
    default boolean contains(Predicate<DataType> predicate) {
        return predicate.test(this) || getSubtypes().stream().anyMatch(subtype -> subtype.contains(predicate));
    }

    /** The number of types in this one, itself included, counting each use of a user-defined type in full. */
    default long countComponents() {
        List<DataType> subtypes = getSubtypes();
        long count = 1;
        for (int index = 0; index < subtypes.size(); index++) {
            count += subtypes.get(index).countComponents();
        }
        return count;
    }

    /** Compares two valid values in clustering order. */
    default int compare(byte[] first, byte[] second) {
        return compare(ByteView.of(first), ByteView.of(second));
    }

    default int compare(ByteView first, ByteView second) {
        return OrderedEncoding.compare(this, first, second);
    }

    /** As {@link #normalize}, where null is allowed. The Go driver binds its zero time as no bytes, and reads null as the zero time. */
    default byte @Nullable [] normalizeNullable(byte[] value) {
        return value.length == 0 && this == NativeType.TIMESTAMP ? null : normalize(value);
    }
}
