package io.rondo.cql.system;

import static io.rondo.cql.syntax.Identifiers.quoteName;
import static io.rondo.cql.syntax.Identifiers.quoteString;
import static java.util.stream.Collectors.joining;

import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.type.ValueText;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats a serialized value as a CQL term that evaluates to it. */
final class TermText {
    private TermText() {}

    static String formatTerm(DataType type, byte @Nullable [] value) {
        if (value == null) {
            return "null";
        }
        return switch (type) {
            case NativeType scalar -> formatScalar(scalar, value);
            case CollectionType collection -> formatCollection(collection, collection.unpack(value));
            case StructType struct -> formatStruct(struct, value);
        };
    }

    private static String formatScalar(NativeType type, byte[] value) {
        if (value.length == 0 && !type.isString() && type != NativeType.BLOB) {
            return formatBytes(type, value);
        }
        String text = ValueText.format(type, value);
        return switch (type) {
            case ASCII, TEXT, TIME -> quoteString(text);
            // A signed year, an IPv4-mapped address and the payload of a NaN have no literal.
            case DATE, TIMESTAMP -> Character.isDigit(text.charAt(0)) ? quoteString(text) : formatBytes(type, value);
            case INET ->
                value.length == Integer.BYTES || text.contains(":") ? quoteString(text) : formatBytes(type, value);
            default -> text.equals("NaN") ? formatBytes(type, value) : text;
        };
    }

    private static String formatBytes(NativeType type, byte[] value) {
        return "blob_as_" + type + "(" + ValueText.format(NativeType.BLOB, value) + ")";
    }

    private static String formatCollection(CollectionType type, List<byte[]> elements) {
        IntFunction<String> formatElement = index -> formatTerm(type.getElementType(index), elements.get(index));
        return type instanceof MapType
                ? joinTerms(
                        "{}",
                        elements.size() / 2,
                        index -> formatElement.apply(2 * index) + ": " + formatElement.apply(2 * index + 1))
                : joinTerms(type instanceof ListType ? "[]" : "{}", elements.size(), formatElement);
    }

    private static String formatStruct(StructType type, byte[] value) {
        List<byte @Nullable []> fields = type.unpack(value);
        int fieldCount = Math.clamp(
                StructType.unpackPresent(value).size(), 1, type.fieldTypes().size());
        IntFunction<String> formatField = index -> formatTerm(type.getFieldType(index), fields.get(index));
        return type instanceof UserType userType
                ? joinTerms(
                        "{}",
                        fieldCount,
                        index -> quoteName(userType.fieldNames().get(index)) + ": " + formatField.apply(index))
                : joinTerms("()", fieldCount, formatField);
    }

    private static String joinTerms(String brackets, int termCount, IntFunction<String> formatTermAt) {
        return IntStream.range(0, termCount)
                .mapToObj(formatTermAt)
                .collect(joining(", ", brackets.substring(0, 1), brackets.substring(1)));
    }
}
