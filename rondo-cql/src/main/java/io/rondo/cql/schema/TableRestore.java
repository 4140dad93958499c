package io.rondo.cql.schema;

import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.UUID;

/**
 * The unfinished restore of one table from an archive. Until it ends, statements can only drop that table. See journal/table-restore-state.md.
 *
 * @param time the date of {@code pointMicros}, as the operator has given it
 * @param selectionDigest identifies the archived table and the selected partitions
 * @param hasAllRows whether the writes of the restore are fenced, so that only the builds of the indexes remain
 */
public record TableRestore(
        UUID sourceClusterId, long pointMicros, String time, String selectionDigest, boolean hasAllRows) {
    public TableRestore withAllRows() {
        return new TableRestore(sourceClusterId, pointMicros, time, selectionDigest, true);
    }

    void write(ByteWriter writer) {
        writer.writeBytes(Values.ofUuid(sourceClusterId))
                .writeLong(pointMicros)
                .writeString(time)
                .writeString(selectionDigest)
                .writeBoolean(hasAllRows);
    }

    static TableRestore read(ByteReader reader) {
        return new TableRestore(
                Values.toUuid(reader.readBytes()),
                reader.readLong(),
                reader.readString(),
                reader.readString(),
                reader.readBoolean());
    }
}
