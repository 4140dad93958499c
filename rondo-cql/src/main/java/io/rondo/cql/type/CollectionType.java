package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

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
        ByteReader reader = new ByteReader(value);
        long elementCount = reader.readFixed(Integer.BYTES) * getSubtypes().size();
        List<byte[]> elements = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            int length = (int) reader.readFixed(Integer.BYTES);
            if (length < 0) {
                throw invalid("null is not supported inside collections");
            }
            elements.add(reader.readRaw(length));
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
                new ByteWriter(64).writeFixed(elements.size() / getSubtypes().size(), Integer.BYTES);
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
        TreeMap<byte[], List<byte[]>> entries = new TreeMap<>(Arrays::compareUnsigned);
        for (int index = 0; index < elements.size(); index += width) {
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
        try {
            List<byte[]> elements = unpack(value);
            for (int index = 0; index < elements.size(); index++) {
                elements.set(index, getElementType(index).normalize(elements.get(index)));
            }
            return sortAndPack(elements);
        } catch (IndexOutOfBoundsException e) {
            throw invalid("Not enough bytes to read a value of type %s".formatted(this));
        }
    }

    /** The CQL name of this type, given the name of its kind. */
    default String formatName(String kind) {
        String name = getSubtypes().stream().map(DataType::toString).collect(Collectors.joining(", ", kind + "<", ">"));
        return isFrozen() ? "frozen<" + name + ">" : name;
    }
}
