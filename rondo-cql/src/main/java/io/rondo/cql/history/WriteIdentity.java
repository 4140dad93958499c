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
 * @param mayBeUnconfirmedResend whether it may be a resend with a new timestamp, although its driver acknowledges no responses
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
        boolean mayBeUnconfirmedResend,
        boolean hasGeneratedValue,
        boolean hasGeneratedToken) {
    public static final long NO_FINGERPRINT = 0;
    public static final int FINGERPRINT_BITS = 34;

    /** By how much {@link #sentMicros} is normally too early at most, because the clocks of client and node drift apart. */
    public static final long MAX_DRIFT_MICROS = 10_000;

    private static final int FINGERPRINT_LENGTH = Math.ceilDiv(FINGERPRINT_BITS, Byte.SIZE);
    private static final int EXACT_FLAG = 1;
    private static final int CONTENT_FLAG = 2;
    private static final int RESEND_FLAG = 4;
    private static final int GENERATED_VALUE_FLAG = 8;
    private static final int GENERATED_TOKEN_FLAG = 16;

    public static long toFingerprint(long hash) {
        return Math.max(1, hash >>> (Long.SIZE - FINGERPRINT_BITS));
    }

    static WriteIdentity read(ByteReader reader) {
        int flags = reader.readByte();
        return new WriteIdentity(
                (flags & EXACT_FLAG) == 0 ? NO_FINGERPRINT : reader.readFixed(FINGERPRINT_LENGTH),
                (flags & CONTENT_FLAG) == 0 ? NO_FINGERPRINT : reader.readFixed(FINGERPRINT_LENGTH),
                reader.readInt(),
                reader.readLong(),
                reader.readLong(),
                CoordinatorId.decode(reader.readVarlong()),
                (flags & RESEND_FLAG) != 0,
                (flags & GENERATED_VALUE_FLAG) != 0,
                (flags & GENERATED_TOKEN_FLAG) != 0);
    }

    void write(ByteWriter writer) {
        writer.writeByte((exactFingerprint == NO_FINGERPRINT ? 0 : EXACT_FLAG)
                        | (contentFingerprint == NO_FINGERPRINT ? 0 : CONTENT_FLAG)
                        | (mayBeUnconfirmedResend ? RESEND_FLAG : 0)
                        | (hasGeneratedValue ? GENERATED_VALUE_FLAG : 0)
                        | (hasGeneratedToken ? GENERATED_TOKEN_FLAG : 0))
                .writeFixed(exactFingerprint, exactFingerprint == NO_FINGERPRINT ? 0 : FINGERPRINT_LENGTH)
                .writeFixed(contentFingerprint, contentFingerprint == NO_FINGERPRINT ? 0 : FINGERPRINT_LENGTH)
                .writeInt(clockId)
                .writeLong(driverTimestamp)
                .writeLong(sentMicros)
                .writeVarint(coordinator.encode());
    }

    /** The first token has the history. If a token is generated, it is unknown which one all copies share, so each has it. */
    public int countHistories(long[] tokens) {
        return hasGeneratedToken ? tokens.length : 1;
    }
}
