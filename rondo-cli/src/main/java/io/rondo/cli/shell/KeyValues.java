package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.data.GettableByIndex;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One key can have several serializations, which differ in the scale of a decimal, the order of a set or map, or trailing null fields. */
final class KeyValues {
    private KeyValues() {}

    /** An object that is equal for all serializations of the key {@code value}, and rarely for different keys. */
    static Object decodeCanonical(DataType type, ByteBuffer value) {
        return canonicalizeValue(CodecRegistry.DEFAULT.codecFor(type).decode(value, ProtocolVersion.V4));
    }

    private static Object canonicalizeValue(@Nullable Object value) {
        return switch (value) {
            case null -> Optional.empty();
            case BigDecimal decimal -> decimal.doubleValue();
            case List<?> list -> list.stream().map(KeyValues::canonicalizeValue).toList();
            case Set<?> set -> set.stream().map(KeyValues::canonicalizeValue).collect(Collectors.toSet());
            case Map<?, ?> map -> {
                Map<Object, Object> entries = new HashMap<>();
                map.forEach((key, element) -> entries.put(canonicalizeValue(key), canonicalizeValue(element)));
                yield entries;
            }
            case GettableByIndex fields ->
                IntStream.range(0, fields.size())
                        .mapToObj(index -> canonicalizeValue(fields.getObject(index)))
                        .toList();
            default -> value;
        };
    }
}
