package io.rondo.cql.type;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;

/** The layout of serialized UUIDs (RFC 9562). */
public final class Uuids {
    /** Version 1 counts ticks of 100 ns from 1582-10-15. */
    public static final long TICKS_PER_MILLI = 10_000;

    private static final long UNIX_EPOCH_TICKS = 0x01B21DD213814000L;
    private static final long TICKS_MASK = (1L << 60) - 1;

    private Uuids() {}

    public static byte[] create(long highBits, long lowBits) {
        return Writers.create(16).writeLong(highBits).writeLong(lowBits).toArray();
    }

    /** A version 1 UUID whose time is {@code unixTicks} after 1970. */
    public static byte[] createTimeBased(long unixTicks, long lowBits) {
        return create(fromOrderedBits(1L << 60 | ((unixTicks + UNIX_EPOCH_TICKS) & TICKS_MASK)), lowBits);
    }

    public static int getVersion(byte[] uuid) {
        return (uuid[6] >> 4) & 0xF;
    }

    /** The time of a version 1 or version 7 UUID, in milliseconds since 1970. */
    public static long getUnixMillis(byte[] uuid) {
        long highBits = new ByteReader(uuid).readLong();
        return getVersion(uuid) == 7
                ? highBits >>> 16
                : (toOrderedBits(highBits) & TICKS_MASK) / TICKS_PER_MILLI - UNIX_EPOCH_TICKS / TICKS_PER_MILLI;
    }

    /** Rearranges the high half of a UUID to sort by version, then by time (version 1) or by the other bits. */
    static long toOrderedBits(long highBits) {
        long version = (highBits >>> 12) & 0xF;
        return version == 1
                ? highBits << 48 | (highBits & 0xFFFF0000L) << 16 | highBits >>> 32
                : version << 60 | (highBits >>> 16) << 12 | (highBits & 0xFFF);
    }

    static long fromOrderedBits(long orderedBits) {
        long version = orderedBits >>> 60;
        return version == 1
                ? orderedBits << 32 | ((orderedBits >>> 16) & 0xFFFF0000L) | orderedBits >>> 48
                : ((orderedBits & TICKS_MASK) >>> 12) << 16 | version << 12 | (orderedBits & 0xFFF);
    }
}
