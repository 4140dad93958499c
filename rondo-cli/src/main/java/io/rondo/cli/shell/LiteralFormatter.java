package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.ValueText;
import io.rondo.protocol.bytes.ByteReader;
import java.util.StringJoiner;
import java.util.function.IntFunction;

/**
 * The inverse of {@link LiteralEncoder}. The driver's own formatter writes timestamps in the local zone, and in the Julian
 * calendar before 1582.
 */
final class LiteralFormatter {
    private LiteralFormatter() {}

    static String format(byte[] value, DataType type) {
        NativeType scalar = LiteralEncoder.findScalarType(type);
        if (scalar != null) {
            String text = ScalarText.format(scalar, value);
            if (text == null) {
                return "null";
            }
            return switch (scalar) {
                case ASCII, TEXT, INET, DATE, TIME, TIMESTAMP -> Identifiers.quoteString(text);
                default -> text;
            };
        }
        ByteReader reader = new ByteReader(value);
        return switch (type) {
            case ListType list -> "[" + formatElements(reader, _ -> formatPart(reader, list.getElementType())) + "]";
            case SetType set -> "{" + formatElements(reader, _ -> formatPart(reader, set.getElementType())) + "}";
            case MapType map -> "{" + formatElements(reader, _ -> formatEntry(reader, map)) + "}";
            case TupleType tuple ->
                "("
                        + joinParts(
                                reader,
                                index -> formatPart(
                                        reader, tuple.getComponentTypes().get(index))) + ")";
            case UserDefinedType userType ->
                "{" + joinParts(reader, index -> formatField(reader, userType, index)) + "}";
            default -> ValueText.format(NativeType.BLOB, value);
        };
    }

    private static String formatEntry(ByteReader reader, MapType type) {
        return formatPart(reader, type.getKeyType()) + ":" + formatPart(reader, type.getValueType());
    }

    private static String formatField(ByteReader reader, UserDefinedType type, int index) {
        String name = Identifiers.quoteName(type.getFieldNames().get(index).asInternal());
        return name + ":" + formatPart(reader, type.getFieldTypes().get(index));
    }

    private static String formatElements(ByteReader reader, IntFunction<String> formatElement) {
        var _ = reader.readFixed(Integer.BYTES); // The element count.
        return joinParts(reader, formatElement);
    }

    private static String joinParts(ByteReader reader, IntFunction<String> formatPart) {
        StringJoiner parts = new StringJoiner(",");
        for (int index = 0; reader.getRemaining() > 0; index++) {
            parts.add(formatPart.apply(index));
        }
        return parts.toString();
    }

    private static String formatPart(ByteReader reader, DataType type) {
        int length = (int) reader.readFixed(Integer.BYTES);
        return length < 0 ? "null" : format(reader.readRaw(length), type);
    }
}
