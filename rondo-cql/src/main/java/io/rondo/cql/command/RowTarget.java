package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * A row that a {@link WriteCommand} reads.
 *
 * @param droppedColumnIds see {@link TableLayout}
 * @param isReturned whether a result with rows includes this one
 */
public record RowTarget(byte[] key, int[] droppedColumnIds, boolean isReturned) {
    void write(ByteWriter writer) {
        Commands.writeIds(droppedColumnIds, writer.writeBytes(key));
        writer.writeBoolean(isReturned);
    }

    static RowTarget read(ByteReader reader) {
        return new RowTarget(reader.readBytes(), Commands.readIds(reader), reader.readBoolean());
    }
}
