package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.rondo.cql.priority.LowPriorityThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts values to and from JSON. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private static final int QUOTED_PART_LENGTH = 8192;

    private Json() {}

    public static String format(DataType type, byte @Nullable [] value) {
        if (value == null) {
            return "null";
        }
        LowPriorityThread.pauseIfDue();
        return switch (type) {
            case NativeType scalar -> formatScalar(scalar, value);
            case UserType user -> formatObject(user.fieldNames(), user.fieldTypes(), user.unpack(value));
            case TupleType tuple -> {
                List<byte @Nullable []> fields = tuple.unpack(value);
                yield IntStream.range(0, fields.size())
                        .mapToObj(index -> format(tuple.getFieldType(index), fields.get(index)))
                        .collect(Collectors.joining(", ", "[", "]"));
            }
            case MapType map -> {
                List<byte[]> elements = map.unpack(value);
                StringJoiner entries = new StringJoiner(", ", "{", "}");
                for (int index = 0; index < elements.size(); index += 2) {
                    String key = format(map.key(), elements.get(index));
                    entries.add((key.startsWith("\"") ? key : quote(key)) + ": "
                            + format(map.value(), elements.get(index + 1)));
                }
                yield entries.toString();
            }
            case CollectionType collection ->
                collection.unpack(value).stream()
                        .map(element -> format(collection.getElementType(0), element))
                        .collect(Collectors.joining(", ", "[", "]"));
        };
    }

    /** Formats a row or a user-defined value. A name with capitals is quoted as in CQL. */
    public static String formatObject(List<String> names, List<DataType> types, List<byte @Nullable []> values) {
        StringJoiner members = new StringJoiner(", ", "{", "}");
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            String key = name.equals(name.toLowerCase(Locale.ROOT)) ? name : '"' + name + '"';
            members.add(quote(key) + ": " + format(types.get(index), values.get(index)));
        }
        return members.toString();
    }

    public static byte @Nullable [] parse(DataType type, String json) {
        return convert(type, readTree(json));
    }

    /** Parses an object into one value for each of {@code names}; an omitted member becomes {@code omitted}. */
    public static List<byte @Nullable []> parseObject(
            List<String> names, List<DataType> types, String json, byte @Nullable [] omitted) {
        return convertObject(names, types, readTree(json), omitted);
    }

    private static String formatScalar(NativeType type, byte[] value) {
        String text = ValueText.format(type, value);
        if (type.isNumeric() || type == NativeType.BOOLEAN) {
            return text.equals("NaN") || text.endsWith("Infinity") ? "null" : text;
        }
        return quote(type == NativeType.TIMESTAMP ? text.replace('T', ' ') : text);
    }

    private static String quote(String text) {
        StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
        for (int start = 0; start < text.length(); start += QUOTED_PART_LENGTH) {
            LowPriorityThread.pauseIfDue();
            quoted.append(JsonStringEncoder.getInstance()
                    .quoteAsString(text.substring(start, Math.min(text.length(), start + QUOTED_PART_LENGTH))));
        }
        return quoted.append('"').toString();
    }

    private static JsonNode readTree(String json) {
        try {
            return MAPPER.readTree(json);
        } catch (JsonProcessingException | NumberFormatException e) {
            throw invalid("Could not decode JSON: " + e.getMessage());
        }
    }

    private static byte @Nullable [] convert(DataType type, JsonNode node) {
        if (node.isNull()) {
            return null;
        }
        if (type instanceof NativeType scalar) {
            return convertScalar(scalar, node);
        }
        JsonNode container = node.isTextual() ? readTree(node.textValue()) : node;
        if (type instanceof UserType user) {
            return StructType.pack(convertObject(user.fieldNames(), user.fieldTypes(), container, null));
        }
        checkShape(type instanceof MapType ? container.isObject() : container.isArray(), type, container);
        if (type instanceof TupleType tuple) {
            checkShape(container.size() == tuple.fieldTypes().size(), type, container);
            List<byte @Nullable []> fields = new ArrayList<>();
            container.forEach(field -> fields.add(convert(tuple.getFieldType(fields.size()), field)));
            return StructType.pack(fields);
        }
        CollectionType collection = (CollectionType) type;
        List<byte[]> elements = new ArrayList<>();
        Consumer<JsonNode> append = element -> {
            byte[] value = convert(collection.getElementType(elements.size()), element);
            if (value == null) {
                throw invalid("null is not supported inside collections");
            }
            elements.add(value);
        };
        if (type instanceof MapType) {
            container.forEachEntry(
                    (key, value) -> List.of(TextNode.valueOf(key), value).forEach(append));
        } else {
            container.forEach(append);
        }
        return collection.sortAndPack(elements);
    }

    private static byte[] convertScalar(NativeType type, JsonNode node) {
        boolean acceptsNumber = type.isNumeric() || type == NativeType.TIMESTAMP;
        checkShape(
                node.isTextual()
                        || (node.isNumber() && acceptsNumber)
                        || (node.isBoolean() && type == NativeType.BOOLEAN),
                type,
                node);
        checkShape(type != NativeType.BLOB || node.asText().startsWith("0x"), type, node);
        return Literals.parse(type, type == NativeType.BLOB ? node.asText().substring(2) : node.asText());
    }

    private static List<byte @Nullable []> convertObject(
            List<String> names, List<DataType> types, JsonNode node, byte @Nullable [] omitted) {
        checkShape(node.isObject(), "object", node);
        List<byte @Nullable []> values = new ArrayList<>(Collections.<byte @Nullable []>nCopies(names.size(), omitted));
        node.forEachEntry((key, value) -> {
            boolean isQuoted = key.length() > 1 && key.startsWith("\"") && key.endsWith("\"");
            int index = names.indexOf(isQuoted ? key.substring(1, key.length() - 1) : key.toLowerCase(Locale.ROOT));
            if (index < 0) {
                throw invalid("The JSON object has the unknown column or field " + key);
            }
            values.set(index, convert(types.get(index), value));
        });
        return values;
    }

    private static void checkShape(boolean isValid, Object expectedType, JsonNode node) {
        if (!isValid) {
            throw invalid("Expected JSON for a value of type %s, got %.100s".formatted(expectedType, node));
        }
    }
}
