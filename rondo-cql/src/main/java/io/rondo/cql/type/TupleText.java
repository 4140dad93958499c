package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses Cassandra's string form of a tuple, such as {@code '0:@'}. A backslash escapes a colon, or the {@code @} that means null. */
final class TupleText {
    private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\):");

    private TupleText() {}

    static byte[] parseTuple(TupleType type, String text) {
        long fieldCount = 1 + SEPARATOR.matcher(text).results().count();
        if (fieldCount > type.fieldTypes().size()) {
            throw invalid(
                    "The string '%.100s' has %d fields, too many for the type %s".formatted(text, fieldCount, type));
        }
        List<byte @Nullable []> fields = new ArrayList<>();
        for (String field : SEPARATOR.split(text, -1)) {
            fields.add(
                    field.equals("@")
                            ? null
                            : parseField(
                                    type.getFieldType(fields.size()),
                                    field.replace("\\:", ":").replace("\\@", "@")));
        }
        return StructType.pack(fields);
    }

    private static byte[] parseField(DataType type, String text) {
        return switch (type) {
            case NativeType scalar -> Literals.parse(scalar, text);
            case TupleType tuple -> parseTuple(tuple, text);
            default ->
                throw invalid("A string cannot hold a tuple's field of type %s; write the tuple in parentheses"
                        .formatted(type));
        };
    }
}
