package io.rondo.cql.metadata;

import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * What identifies the copies of a statement on the schema or the roles, or of a write with a receipt.
 *
 * @param hash equal in all copies
 * @param renewedHash that of the copies which the driver sends after it has renewed the timestamp; normally {@code hash}
 * @param origin its connection differs between copies. Its timestamp is compared only with others of the same hash, and a later
 *     copy never has a lower one.
 * @param isUnique whether the driver gives no two requests the same timestamp
 * @param canAlwaysResend whether the driver resends the write after any number of {@code UNPREPARED}, and only if it still waits
 */
public record WriteStamp(
        long hash, long renewedHash, WriteOrigin origin, boolean isUnique, Renewal renewal, boolean canAlwaysResend) {
    /** By how much the writes that one client sends concurrently normally overtake each other. */
    public static final long MAX_REORDERING_MICROS = 250_000;

    /** The Java driver closes a silent connection, and resends its requests, after 35 s at the latest. */
    public static final long MAX_RESEND_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** When the driver gives a copy a new timestamp. */
    public enum Renewal {
        /** Never, or only in a way that the coordinator undoes. */
        RARE,
        ALWAYS,
        /** Always, and {@code UNPREPARED} makes the driver resend the write if and only if it still waits for it. */
        ALWAYS_PREPARED
    }

    public static ByteWriter writeStamp(ByteWriter writer, WriteStamp stamp) {
        return writeOrigin(writer.writeLong(stamp.hash()).writeLong(stamp.renewedHash()), stamp.origin())
                .writeBoolean(stamp.isUnique())
                .writeByte(stamp.renewal().ordinal())
                .writeBoolean(stamp.canAlwaysResend());
    }

    public static WriteStamp readStamp(ByteReader reader) {
        return new WriteStamp(
                reader.readLong(),
                reader.readLong(),
                readOrigin(reader),
                reader.readBoolean(),
                Renewal.values()[reader.readByte()],
                reader.readBoolean());
    }

    public static WriteOrigin readOrigin(ByteReader reader) {
        return new WriteOrigin(reader.readVarint(), reader.readVarint(), reader.readLong(), reader.readLong());
    }

    public static ByteWriter writeOrigin(ByteWriter writer, WriteOrigin origin) {
        return writer.writeVarint(origin.nodeId())
                .writeVarint(origin.incarnation())
                .writeLong(origin.connectionId())
                .writeLong(origin.timestamp());
    }

    /** Whether the driver resends the write after {@code UNPREPARED} even if it no longer waits, as gocql does with a batch. */
    public boolean isResentIfAbandoned() {
        return renewal == Renewal.ALWAYS_PREPARED && !isUnique && !canAlwaysResend;
    }

    public WriteStamp withCanAlwaysResend() {
        return new WriteStamp(hash, renewedHash, origin, isUnique, renewal, true);
    }

    public long getTimestamp() {
        return origin.timestamp();
    }
}
