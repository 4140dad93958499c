package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * A point in the order in which the writes of one token execute.
 *
 * @param nextSequence that of the first entry after it
 * @param micros the commit time, which no later entry undercuts
 * @param blocksCopies whether the filter has had the fingerprint of the challenged write since. While it does, no resend of that write
 *     can run, so none can have been dropped.
 */
public record HistoryPosition(int nextSequence, long micros, boolean blocksCopies) {
    static HistoryPosition read(ByteReader reader) {
        return new HistoryPosition(reader.readInt(), reader.readLong(), reader.readBoolean());
    }

    void write(ByteWriter writer) {
        writer.writeInt(nextSequence).writeLong(micros).writeBoolean(blocksCopies);
    }

    public boolean precedes(HistoryEntry entry) {
        return entry.sequence() - nextSequence >= 0;
    }
}
