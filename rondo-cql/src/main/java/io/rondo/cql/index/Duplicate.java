package io.rondo.cql.index;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * Two rows with the same value in a unique index that is being built.
 *
 * @param value as a relation
 */
public record Duplicate(String value, byte[] firstRowKey, byte[] secondRowKey) {
    static void write(ByteWriter writer, Duplicate duplicate) {
        writer.writeString(duplicate.value).writeBytes(duplicate.firstRowKey).writeBytes(duplicate.secondRowKey);
    }

    static Duplicate read(ByteReader reader) {
        return new Duplicate(reader.readString(), reader.readBytes(), reader.readBytes());
    }
}
