package io.rondo.server.restore;

import io.rondo.protocol.bytes.ByteReader;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The body of {@code POST /admin/restore/import-rows}, {@code finish-import} and {@code confirm-import}. Only the first has {@code rows}, as one encoded block of puts. */
public record ImportStep(UUID importId, byte[] rows) {
    public static ImportStep decode(byte[] body) {
        ByteReader buffer = new ByteReader(body);
        return new ImportStep(new UUID(buffer.readLong(), buffer.readLong()), buffer.readRaw(buffer.getRemaining()));
    }

    /** Base64 in JSON would cost more than storing the rows. */
    public byte[] encode() {
        return ByteBuffer.allocate(2 * Long.BYTES + rows.length)
                .putLong(importId.getMostSignificantBits())
                .putLong(importId.getLeastSignificantBits())
                .put(rows)
                .array();
    }
}
