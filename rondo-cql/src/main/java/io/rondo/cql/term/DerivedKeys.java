package io.rondo.cql.term;

import io.rondo.cql.bytes.Digest;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Uuids;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/**
 * Derives the results of {@code now()}, {@code uuid()} and the current time in a partition key from an automatic request
 * ID, so that every copy of the request reaches the partition with its outcome. All releases must derive the same values.
 */
final class DerivedKeys {
    private static final long VERSION_MASK = 0xF000;
    private static final long VERSION_4 = 0x4000;

    private DerivedKeys() {}

    /** @param callIndex distinguishes the calls in the partition keys of one request */
    static byte[] deriveValue(byte[] requestId, int callIndex, NativeType type, LongFunction<byte[]> ofCalendarMicros) {
        long millis = Uuids.getUnixMillis(requestId);
        ByteBuffer hash = ByteBuffer.wrap(
                new Digest().addBytes(requestId).addLong(callIndex).toBytes());
        long highBits = hash.getLong();
        long lowBitsWithVariant = hash.getLong() >>> 2 | Long.MIN_VALUE;
        return switch (type) {
            case UUID -> Uuids.create((highBits & ~VERSION_MASK) | VERSION_4, lowBitsWithVariant);
            case TIMEUUID ->
                Uuids.createTimeBased(
                        millis * Uuids.TICKS_PER_MILLI + Math.floorMod(highBits, Uuids.TICKS_PER_MILLI),
                        lowBitsWithVariant);
            default -> ofCalendarMicros.apply(millis * 1000);
        };
    }
}
