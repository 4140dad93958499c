package io.rondo.cql.index;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The entry at {@code entryKey} of the table row at {@code rowKey}. Either may be absent. */
public record EntryReference(byte[] entryKey, byte[] rowKey) {
    static void write(ByteWriter writer, EntryReference reference) {
        writer.writeBytes(reference.entryKey).writeBytes(reference.rowKey);
    }

    static EntryReference read(ByteReader reader) {
        return new EntryReference(reader.readBytes(), reader.readBytes());
    }
}
