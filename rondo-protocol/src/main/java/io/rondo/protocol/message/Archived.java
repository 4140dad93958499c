package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.LogInterval;

/**
 * Reports that the archive's store has the outcomes of {@code interval}, so that the receiver need not retain them.
 *
 * @param epoch identifies the archive
 */
public record Archived(int epoch, LogInterval interval) implements Message.ForRange {
    @Override
    public int range() {
        return interval.range();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        interval.writeTo(buffer.writeInt(epoch));
    }

    static Archived readFrom(ByteReader buffer) {
        return new Archived(buffer.readInt(), LogInterval.readFrom(buffer));
    }
}
