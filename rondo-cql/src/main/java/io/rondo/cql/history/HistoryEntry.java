package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * A write in the history of a token.
 *
 * @param sequence counts the entries of the token
 * @param micros an upper bound of the cluster time of its commit
 * @param isApplied false if its condition failed
 */
public record HistoryEntry(int sequence, long micros, CoordinatorId coordinator, boolean isApplied) {
    static HistoryEntry read(ByteReader reader) {
        return new HistoryEntry(
                reader.readInt(), reader.readLong(), CoordinatorId.decode(reader.readVarlong()), reader.readBoolean());
    }

    void write(ByteWriter writer) {
        writer.writeInt(sequence)
                .writeLong(micros)
                .writeVarint(coordinator.encode())
                .writeBoolean(isApplied);
    }

    /** Whether the driver may still wait for the response at {@code nowMicros}. */
    public boolean isRecent(long nowMicros) {
        return nowMicros - micros < WriteHistory.RECENT_MICROS;
    }
}
