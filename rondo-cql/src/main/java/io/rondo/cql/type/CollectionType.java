package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A list, set or map. Its value is a count followed by the elements; those of a map alternate keys and values. */
public sealed interface CollectionType extends DataType permits ListType, SetType, MapType {
    boolean isFrozen();

    @Override
    default boolean isMultiCell() {
        return !isFrozen();
    }

    /** The type of the element at {@code index} of {@link #unpack}. */
    default DataType getElementType(int index) {
        List<DataType> subtypes = getSubtypes();
        return subtypes.get(index % subtypes.size());
    }

    default List<byte[]> unpack(byte[] value) {
        return unpack(value, (_, element) -> requireElement(element));
    }

    /** Validates the elements of a value from a client, and allows null among them, as {@code IN ?} does. */
    default List<byte @Nullable []> normalizeElements(byte[] value) {
        return this.<byte @Nullable []>unpack(
                value,
                (type, element) -> element == null || isEmptyScalar(type, element) ? null : type.normalize(element));
    }

    /** The Python driver encodes None in a list as no bytes, which is a value only of a string or a blob. */
    private static boolean isEmptyScalar(DataType type, byte[] element) {
        return element.length == 0
                && type instanceof NativeType scalar
                && !scalar.isString()
                && scalar != NativeType.BLOB;
    }

    private static byte[] requireElement(byte @Nullable [] element) {
        if (element == null) {
            throw invalid("null is not supported inside collections");
        }
        return element;
    }

    private <T extends @Nullable Object> List<T> unpack(
            byte[] value, BiFunction<DataType, byte @Nullable [], T> converter) {
        ByteReader reader = new ByteReader(value);
        List<DataType> subtypes = getSubtypes();
        List<T> elements = new ArrayList<>();
        long elementCount;
        try {
            elementCount = reader.readFixed(Integer.BYTES) * subtypes.size();
            while (reader.getRemaining() > 0) {
                int length = (int) reader.readFixed(Integer.BYTES);
                elements.add(converter.apply(
                        subtypes.get(elements.size() % subtypes.size()), length < 0 ? null : reader.readRaw(length)));
            }
        } catch (IndexOutOfBoundsException e) {
            throw invalid("Not enough bytes to read a value of type %s".formatted(this));
        }
        if (elements.size() != elementCount) {
            throw invalid("Invalid value of type %s: expected %d elements, got %d"
                    .formatted(this, elementCount, elements.size()));
        }
        return elements;
    }

    /** Serializes {@code elements}, which are already in order. */
    default byte[] pack(List<byte[]> elements) {
        ByteWriter writer =
                Writers.create(64).writeFixed(elements.size() / getSubtypes().size(), Integer.BYTES);
        for (byte[] element : elements) {
            writer.writeFixed(element.length, Integer.BYTES).writeRaw(element);
        }
        return writer.toArray();
    }

    /** Serializes {@code elements} in the order of this type. Of equal map keys, the last one wins. */
    default byte[] sortAndPack(List<byte[]> elements) {
        if (this instanceof ListType) {
            return pack(elements);
        }
        int width = getSubtypes().size();
        boolean mayContainNan = NanValues.mayContainNan(getElementType(0));
        TreeMap<byte[], List<byte[]>> entries = new TreeMap<>(Arrays::compareUnsigned);
        for (int index = 0; index < elements.size(); index += width) {
            if (mayContainNan) {
                NanValues.checkSortKey(getElementType(0), elements.get(index));
            }
            entries.put(
                    OrderedEncoding.encode(getElementType(0), elements.get(index)),
                    elements.subList(index, index + width));
        }
        List<byte[]> sorted = new ArrayList<>(elements.size());
        entries.values().forEach(sorted::addAll);
        return pack(sorted);
    }

    @Override
    default byte[] normalize(byte[] value) {
        // An element grows by its absent fields.
        AtomicLong byteCount = new AtomicLong();
        return sortAndPack(unpack(value, (type, element) -> {
            byte[] normalized = type.normalize(requireElement(element));
            Values.checkComputedLength(byteCount.addAndGet(normalized.length));
            return normalized;
        }));
    }

    /** The CQL name of this type, given the name of its kind. */
    default String formatName(String kind) {
        String name = getSubtypes().stream().map(DataType::toString).collect(Collectors.joining(", ", kind + "<", ">"));
        return isFrozen() ? "frozen<" + name + ">" : name;
    }
}
