package io.rondo.client;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.util.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The order of serialized CQL values. If it differed from a node's, that node would refuse the write for its token. */
final class ValueOrder {
    private static final long BYTE_SIGN_BITS = 0x8080808080808080L;

    private ValueOrder() {}

    /** The types of the elements, of keys and values, or of the fields. */
    static List<DataType> getPartTypes(DataType type) {
        if (type instanceof ListType list) {
            return List.of(list.getElementType());
        }
        if (type instanceof SetType set) {
            return List.of(set.getElementType());
        }
        if (type instanceof MapType map) {
            return List.of(map.getKeyType(), map.getValueType());
        }
        if (type instanceof TupleType tuple) {
            return tuple.getComponentTypes();
        }
        return type instanceof UserDefinedType userType ? userType.getFieldTypes() : List.of();
    }

    /** Returns {@code value} with its sets and maps sorted at any depth. Of equal keys, the last wins. */
    static ByteBuffer sortElements(DataType type, ByteBuffer value) {
        List<DataType> partTypes = getPartTypes(type);
        if (partTypes.isEmpty()) {
            return value;
        }
        int width = partTypes.size();
        List<@Nullable ByteBuffer> parts = splitParts(type, value);
        for (int index = 0; index < parts.size(); index++) {
            ByteBuffer part = parts.get(index);
            parts.set(index, part == null ? null : sortElements(partTypes.get(index % width), part));
        }
        if (!isCollection(type)) {
            // Unset and absent fields become null only if another field has changed.
            if (parts.equals(splitParts(type, value))) {
                return value;
            }
            while (parts.size() < width) {
                parts.add(null);
            }
        }
        if (type instanceof SetType || type instanceof MapType) {
            Map<@Nullable ByteBuffer, List<@Nullable ByteBuffer>> entries =
                    new TreeMap<>((first, second) -> compareValues(partTypes.get(0), first, second));
            for (int index = 0; index < parts.size(); index += width) {
                entries.put(parts.get(index), new ArrayList<>(parts.subList(index, index + width)));
            }
            parts.clear();
            entries.values().forEach(parts::addAll);
        }
        ByteBuffer sorted = ByteBuffer.allocate(Integer.BYTES
                + parts.stream()
                        .mapToInt(part -> Integer.BYTES + (part == null ? 0 : part.remaining()))
                        .sum());
        if (isCollection(type)) {
            sorted.putInt(parts.size() / width);
        }
        for (ByteBuffer part : parts) {
            sorted.putInt(part == null ? -1 : part.remaining());
            if (part != null) {
                sorted.put(part.duplicate());
            }
        }
        return sorted.flip();
    }

    private static int compareValues(DataType type, @Nullable ByteBuffer first, @Nullable ByteBuffer second) {
        if (first == null || second == null) {
            return Boolean.compare(first != null, second != null);
        }
        List<DataType> partTypes = getPartTypes(type);
        if (partTypes.isEmpty()) {
            return getScalarOrder(type).compare(first.slice(), second.slice());
        }
        List<@Nullable ByteBuffer> firstParts = splitParts(type, first);
        List<@Nullable ByteBuffer> secondParts = splitParts(type, second);
        for (int index = 0; index < Math.max(firstParts.size(), secondParts.size()); index++) {
            int order = compareValues(
                    partTypes.get(index % partTypes.size()),
                    index < firstParts.size() ? firstParts.get(index) : null,
                    index < secondParts.size() ? secondParts.get(index) : null);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private static Comparator<ByteBuffer> getScalarOrder(DataType type) {
        return switch (type.getProtocolCode()) {
            case ProtocolConstants.DataType.TINYINT,
                    ProtocolConstants.DataType.SMALLINT,
                    ProtocolConstants.DataType.INT,
                    ProtocolConstants.DataType.BIGINT,
                    ProtocolConstants.DataType.VARINT,
                    ProtocolConstants.DataType.TIMESTAMP ->
                Comparator.comparing(value -> new BigInteger(Bytes.getArray(value)));
            case ProtocolConstants.DataType.BOOLEAN -> Comparator.comparing(value -> value.get(0) != 0);
            case ProtocolConstants.DataType.FLOAT -> Comparator.comparing(value -> toOrderedBits(value.getInt(0)));
            case ProtocolConstants.DataType.DOUBLE -> Comparator.comparing(value -> toOrderedBits(value.getLong(0)));
            case ProtocolConstants.DataType.DECIMAL ->
                Comparator.comparing(value -> new BigDecimal(
                        new BigInteger(Bytes.getArray(value.duplicate().position(Integer.BYTES))), value.getInt(0)));
            case ProtocolConstants.DataType.UUID -> getUuidOrder(0);
            case ProtocolConstants.DataType.TIMEUUID -> getUuidOrder(BYTE_SIGN_BITS);
            default -> Comparator.comparing(Bytes::getArray, Arrays::compareUnsigned);
        };
    }

    /** Orders floating-point values by sign and magnitude, so a NaN with its sign bit is the least. */
    private static long toOrderedBits(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    /** By version, then by time or the high half, then by the low half with {@code invertedBits} inverted. */
    private static Comparator<ByteBuffer> getUuidOrder(long invertedBits) {
        return Comparator.comparing(
                value -> new UUID(value.getLong(0), value.getLong(Long.BYTES)),
                Comparator.comparingInt(UUID::version)
                        .thenComparing(
                                id -> id.version() == 1 ? id.timestamp() : id.getMostSignificantBits(),
                                Long::compareUnsigned)
                        .thenComparing(id -> id.getLeastSignificantBits() ^ invertedBits, Long::compareUnsigned));
    }

    private static List<@Nullable ByteBuffer> splitParts(DataType type, ByteBuffer value) {
        List<@Nullable ByteBuffer> parts = new ArrayList<>();
        int offset = value.position() + (isCollection(type) ? Integer.BYTES : 0);
        while (offset < value.limit()) {
            int length = value.getInt(offset);
            parts.add(length < 0 ? null : value.slice(offset + Integer.BYTES, length));
            offset += Integer.BYTES + Math.max(length, 0);
        }
        return parts;
    }

    private static boolean isCollection(DataType type) {
        return !(type instanceof TupleType || type instanceof UserDefinedType);
    }
}
