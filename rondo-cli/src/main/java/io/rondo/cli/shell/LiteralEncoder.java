package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a CQL literal as a value of a driver type. The driver's own parser fails on quoted field names, and reads
 * timestamps in the local zone.
 */
final class LiteralEncoder {
    private LiteralEncoder() {}

    static @Nullable NativeType findScalarType(DataType type) {
        return type instanceof UserDefinedType ? null : NativeType.findByName(type.asCql(false, true));
    }

    /** Throws {@link CqlException} unless {@code literal} is null or a constant of {@code type}. For {@code isKey}, see {@link ScalarText#parse}. */
    static byte @Nullable [] encode(Expression literal, DataType type, boolean isKey) {
        NativeType scalar = findScalarType(type);
        return switch (literal) {
            case Expression.Null _ -> null;
            case Expression.Literal constant
            when scalar != null && Literals.accepts(scalar, constant.kind()) ->
                ScalarText.parse(scalar, constant.text(), isKey);
            case Expression.ListLiteral list
            when type instanceof ListType listType ->
                encodeCollection(list.elements(), List.of(listType.getElementType()), _ -> isKey);
            case Expression.SetLiteral set
            when type instanceof SetType setType ->
                encodeCollection(set.elements(), List.of(setType.getElementType()), _ -> true);
            case Expression.SetLiteral set
            when type instanceof MapType && set.elements().isEmpty() -> Values.ofInt(0);
            case Expression.MapLiteral map
            when type instanceof MapType mapType ->
                encodeCollection(
                        map.entries().stream()
                                .flatMap(entry -> Stream.of(entry.key(), entry.value()))
                                .toList(),
                        List.of(mapType.getKeyType(), mapType.getValueType()),
                        index -> isKey || index % 2 == 0);
            case Expression.MapLiteral map
            when type instanceof UserDefinedType userType ->
                encodeParts(orderFields(map, userType), userType.getFieldTypes(), _ -> isKey);
            case Expression.Tuple tuple
            when type instanceof TupleType tupleType
                    && tuple.elements().size() <= tupleType.getComponentTypes().size() ->
                encodeParts(tuple.elements(), tupleType.getComponentTypes(), _ -> isKey);
            default -> throw CqlException.invalid("expected a CQL literal of type " + type.asCql(false, true));
        };
    }

    private static byte[] encodeCollection(List<Expression> parts, List<DataType> entryTypes, IntPredicate isKeyAt) {
        if (parts.contains(new Expression.Null())) {
            throw CqlException.invalid("a collection cannot contain null");
        }
        return Writers.create(64)
                .writeFixed(parts.size() / entryTypes.size(), Integer.BYTES)
                .writeRaw(encodeParts(parts, entryTypes, isKeyAt))
                .toArray();
    }

    /** {@code types} repeats if there are more parts. */
    private static byte[] encodeParts(List<Expression> parts, List<DataType> types, IntPredicate isKeyAt) {
        List<byte @Nullable []> values = new ArrayList<>();
        for (Expression part : parts) {
            values.add(encode(part, types.get(values.size() % types.size()), isKeyAt.test(values.size())));
        }
        return StructType.pack(values);
    }

    private static List<Expression> orderFields(Expression.MapLiteral literal, UserDefinedType type) {
        List<Expression> fields =
                new ArrayList<>(Collections.nCopies(type.getFieldNames().size(), new Expression.Null()));
        for (Expression.MapLiteral.Entry entry : literal.entries()) {
            int index = entry.key() instanceof Expression.Identifier field
                    ? type.getFieldNames().indexOf(CqlIdentifier.fromInternal(field.name()))
                    : -1;
            if (index < 0) {
                throw CqlException.invalid("the fields of type " + type.getName() + " are " + type.getFieldNames());
            }
            fields.set(index, entry.value());
        }
        return fields;
    }
}
