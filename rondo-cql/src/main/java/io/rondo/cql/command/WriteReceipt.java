package io.rondo.cql.command;

import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What is stored under the hash of a {@link WriteStamp}, in the first token of the write.
 *
 * @param commitMicros the commit timestamp of the last write that ran
 * @param driverTimestamp the highest of those that ran
 * @param connectionId that of the first write with {@code driverTimestamp}
 * @param rowDigest of the rows that the last one read, as it left them
 * @param isApplied whether the write with {@code driverTimestamp} was applied
 * @param burstLength the number of writes, refused ones included, that followed each other within {@link #BURST_GAP_MICROS}
 */
public record WriteReceipt(
        long commitMicros,
        long driverTimestamp,
        long connectionId,
        long rowDigest,
        boolean isApplied,
        int burstLength) {
    /** Longer than TCP retransmits. A node that was paused for 10 minutes refuses the requests in its sockets. */
    private static final long RETENTION_MICROS = TimeUnit.HOURS.toMicros(1);

    private static final long BURST_GAP_MICROS = 1_000_000;

    /** In a longer burst, the client sends equal writes concurrently, which overtake each other without being copies. */
    private static final int MAX_COPY_COUNT = 3;

    private static final long MAX_REORDERING_MICROS = 250_000;

    public static boolean isExpired(Row row, long timestampMicros) {
        return row.key()[Keys.TOKEN_LENGTH] == KeySpace.WRITE_RECEIPT
                && Math.abs(timestampMicros - decode(row.value()).commitMicros) > RETENTION_MICROS;
    }

    static byte[] getKey(long token, WriteStamp stamp) {
        return Writers.create(Keys.TOKEN_LENGTH + 1 + Long.BYTES)
                .writeLong(Keys.toOrderedBits(token))
                .writeByte(KeySpace.WRITE_RECEIPT)
                .writeLong(stamp.hash())
                .toArray();
    }

    static WriteReceipt decode(byte @Nullable [] encoded) {
        if (encoded == null) {
            return new WriteReceipt(0, Long.MIN_VALUE, 0, 0, false, 0);
        }
        ByteReader reader = new ByteReader(encoded);
        return new WriteReceipt(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readByte());
    }

    byte[] encode() {
        return Writers.create(4 * Long.BYTES + 2)
                .writeLong(commitMicros)
                .writeLong(driverTimestamp)
                .writeLong(connectionId)
                .writeLong(rowDigest)
                .writeBoolean(isApplied)
                .writeByte(Math.min(burstLength, MAX_COPY_COUNT))
                .toArray();
    }

    /** Whether the write with {@code stamp} may be a copy of one that has run. */
    boolean matchesStamp(WriteStamp stamp, long timestampMicros) {
        if (stamp.timestamp() >= driverTimestamp) {
            return stamp.timestamp() == driverTimestamp && stamp.connectionId() != connectionId;
        }
        long reorderingMicros = (driverTimestamp - stamp.timestamp()) + (timestampMicros - commitMicros);
        return (stamp.isAlwaysRenewed() && burstLength < MAX_COPY_COUNT) || reorderingMicros > MAX_REORDERING_MICROS;
    }

    WriteReceipt recordRun(WriteStamp stamp, long timestampMicros, long newRowDigest, boolean isNewWriteApplied) {
        return new WriteReceipt(
                timestampMicros,
                Math.max(driverTimestamp, stamp.timestamp()),
                stamp.timestamp() > driverTimestamp ? stamp.connectionId() : connectionId,
                newRowDigest,
                stamp.timestamp() >= driverTimestamp ? isNewWriteApplied : isApplied,
                timestampMicros - commitMicros < BURST_GAP_MICROS ? burstLength + 1 : 1);
    }

    WriteReceipt recordRefusal() {
        return new WriteReceipt(commitMicros, driverTimestamp, connectionId, rowDigest, isApplied, burstLength + 1);
    }
}
