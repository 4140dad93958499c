package io.rondo.cql.type;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes values as JSON in UTF-8. A map key is quoted again at each level of nesting, so the output can grow exponentially. */
public final class JsonWriter {
    private static final int QUOTED_PART_LENGTH = 8192;

    private final ByteWriter output = Writers.create(64);
    private final LongConsumer lengthCheck;

    /** @param lengthCheck gets the length in bytes that the output is about to reach, and throws to refuse it */
    public JsonWriter(LongConsumer lengthCheck) {
        this.lengthCheck = lengthCheck;
    }

    public byte[] toArray() {
        return output.toArray();
    }

    public JsonWriter writeValue(DataType type, byte @Nullable [] value) {
        if (value == null) {
            writeText("null");
            return this;
        }
        LowPriorityThread.pauseIfDue();
        switch (type) {
            case NativeType scalar -> writeScalar(scalar, value);
            case UserType user -> writeObject(user.fieldNames(), user.fieldTypes(), user.unpack(value)::get);
            case TupleType tuple -> {
                List<byte @Nullable []> fields = tuple.unpack(value);
                writeList("[", fields.size(), index -> writeValue(tuple.getFieldType(index), fields.get(index)), "]");
            }
            case MapType map -> {
                List<byte[]> elements = map.unpack(value);
                writeList(
                        "{",
                        elements.size() / 2,
                        index -> writeEntry(map, elements.get(2 * index), elements.get(2 * index + 1)),
                        "}");
            }
            case CollectionType collection -> {
                List<byte[]> elements = collection.unpack(value);
                writeList(
                        "[",
                        elements.size(),
                        index -> writeValue(collection.getElementType(0), elements.get(index)),
                        "]");
            }
        }
        return this;
    }

    /** Writes a row or a user-defined value. A name with capitals is quoted as in CQL. */
    public JsonWriter writeObject(List<String> names, List<DataType> types, IntFunction<byte @Nullable []> values) {
        writeList(
                "{",
                names.size(),
                index -> {
                    String name = names.get(index);
                    writeQuoted(name.equals(name.toLowerCase(Locale.ROOT)) ? name : '"' + name + '"');
                    writeText(": ");
                    writeValue(types.get(index), values.apply(index));
                },
                "}");
        return this;
    }

    private void writeList(String prefix, int count, IntConsumer elementWriter, String suffix) {
        writeText(prefix);
        for (int index = 0; index < count; index++) {
            if (index > 0) {
                writeText(", ");
            }
            elementWriter.accept(index);
        }
        writeText(suffix);
    }

    private void writeEntry(MapType map, byte[] key, byte[] value) {
        String keyText = Values.toText(new JsonWriter(length -> lengthCheck.accept(output.getLength() + length))
                .writeValue(map.key(), key)
                .toArray());
        if (keyText.startsWith("\"")) {
            writeText(keyText);
        } else {
            writeQuoted(keyText);
        }
        writeText(": ");
        writeValue(map.value(), value);
    }

    private void writeScalar(NativeType type, byte[] value) {
        String text = ValueText.format(type, value);
        if (type.isNumeric() || type == NativeType.BOOLEAN) {
            writeText(text.equals("NaN") || text.endsWith("Infinity") ? "null" : text);
        } else {
            writeQuoted(type == NativeType.TIMESTAMP ? text.replace('T', ' ') : text);
        }
    }

    private void writeQuoted(String text) {
        writeText("\"");
        int start = 0;
        while (start < text.length()) {
            LowPriorityThread.pauseIfDue();
            // A part must not end inside a surrogate pair.
            int end = text.offsetByCodePoints(Math.min(text.length() - 1, start + QUOTED_PART_LENGTH), 1);
            writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text.substring(start, end)));
            start = end;
        }
        writeText("\"");
    }

    private void writeText(String text) {
        writeBytes(Values.ofText(text));
    }

    private void writeBytes(byte[] bytes) {
        lengthCheck.accept((long) output.getLength() + bytes.length);
        output.writeRaw(bytes);
    }
}
