package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * What the history records of a write, and compares with other writes.
 *
 * @param exactFingerprint equal in the copies that keep the driver timestamp, or {@link #NO_FINGERPRINT}
 * @param contentFingerprint equal in the copies that get a new driver timestamp, or {@link #NO_FINGERPRINT}
 * @param clockId equal for writes whose driver timestamps come from one clock. No others are compared.
 * @param sentMicros the estimated cluster time at which the driver sent the write
 * @param hasGeneratedValue whether a function such as {@code now()} gives each copy other values
 * @param hasGeneratedToken whether such a function gives a partition key
 */
public record WriteIdentity(
        long exactFingerprint,
        long contentFingerprint,
        int clockId,
        long driverTimestamp,
        long sentMicros,
        CoordinatorId coordinator,
        boolean hasGeneratedValue,
        boolean hasGeneratedToken) {
    public static final long NO_FINGERPRINT = 0;
    public static final int FINGERPRINT_BITS = 34;

    /** By how much {@link #sentMicros} is normally too early at most, because the clocks of client and node drift apart. */
    public static final long MAX_DRIFT_MICROS = 10_000;

    private static final int FINGERPRINT_LENGTH = Math.ceilDiv(FINGERPRINT_BITS, Byte.SIZE);

    public static long toFingerprint(long hash) {
        return Math.max(1, hash >>> (Long.SIZE - FINGERPRINT_BITS));
    }

    static WriteIdentity read(ByteReader reader) {
        return new WriteIdentity(
                reader.readFixed(FINGERPRINT_LENGTH),
                reader.readFixed(FINGERPRINT_LENGTH),
                reader.readInt(),
                reader.readLong(),
                reader.readLong(),
                CoordinatorId.decode(reader.readFixed(CoordinatorId.ENCODED_LENGTH)),
                reader.readBoolean(),
                reader.readBoolean());
    }

    void write(ByteWriter writer) {
        writer.writeFixed(exactFingerprint, FINGERPRINT_LENGTH)
                .writeFixed(contentFingerprint, FINGERPRINT_LENGTH)
                .writeInt(clockId)
                .writeLong(driverTimestamp)
                .writeLong(sentMicros)
                .writeFixed(coordinator.encode(), CoordinatorId.ENCODED_LENGTH)
                .writeBoolean(hasGeneratedValue)
                .writeBoolean(hasGeneratedToken);
    }
}
