package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A row that a {@link WriteCommand} reads.
 *
 * @param droppedColumnIds see {@link TableLayout}
 * @param isReturned whether a result with rows includes this one
 * @param locator if not null, selects the row, and {@code key} is only the prefix of its partition
 */
public record RowTarget(
        byte[] key,
        int[] droppedColumnIds,
        boolean isReturned,
        @Nullable RowLocator locator) {
    private static final int IS_RETURNED = 1;
    private static final int HAS_LOCATOR = 0x40;

    public RowTarget(byte[] key, int[] droppedColumnIds, boolean isReturned) {
        this(key, droppedColumnIds, isReturned, null);
    }

    RowTarget withLocatedKey(byte[] locatedKey) {
        return new RowTarget(locatedKey, droppedColumnIds, isReturned, null);
    }

    void write(ByteWriter writer) {
        Commands.writeIds(droppedColumnIds, writer.writeBytes(key));
        writer.writeByte((isReturned ? IS_RETURNED : 0) | (locator == null ? 0 : HAS_LOCATOR));
        if (locator != null) {
            locator.write(writer);
        }
    }

    static RowTarget read(ByteReader reader) {
        byte[] key = reader.readBytes();
        int[] droppedColumnIds = Commands.readIds(reader);
        int flags = reader.readByte();
        return new RowTarget(
                key,
                droppedColumnIds,
                (flags & IS_RETURNED) != 0,
                (flags & HAS_LOCATOR) == 0 ? null : RowLocator.read(reader));
    }
}
