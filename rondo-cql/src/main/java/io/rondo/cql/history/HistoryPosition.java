package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * A point in the order in which the writes of one token execute.
 *
 * @param nextSequence that of the first entry after it
 * @param micros the commit time, which no later entry undercuts
 */
public record HistoryPosition(int nextSequence, long micros) {
    static HistoryPosition read(ByteReader reader) {
        return new HistoryPosition(reader.readInt(), reader.readLong());
    }

    void write(ByteWriter writer) {
        writer.writeInt(nextSequence).writeLong(micros);
    }

    public boolean precedes(HistoryEntry entry) {
        return entry.sequence() - nextSequence >= 0;
    }
}
