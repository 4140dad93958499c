package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;

/**
 * Bloom filters of the writes that a driver may resend after the history has dropped their entries. A false positive costs a challenge.
 * Each filter collects for one period of {@link WriteHistory#RETENTION_MICROS}, and is valid during the next one too.
 *
 * <pre>
 * filters = filterCount:1 (period:8 bits:2048)*     newest first
 * </pre>
 */
final class ResendFilters {
    /** With {@link #HASH_COUNT}, 300 writes give 1 false positive in 40,000, and 3,000 give 7%. */
    private static final int INDEX_BITS = 14;

    private static final int HASH_COUNT = 4;
    private static final int FILTER_LENGTH = Long.BYTES + (1 << INDEX_BITS) / Byte.SIZE;

    private ResendFilters() {}

    static int getEndOffset(byte[] bytes, int filtersOffset) {
        return filtersOffset + 1 + bytes[filtersOffset] * FILTER_LENGTH;
    }

    static boolean mayContain(byte[] bytes, int filtersOffset, long fingerprint, long nowMicros) {
        for (int index = countValidFilters(bytes, filtersOffset, nowMicros) - 1; index >= 0; index--) {
            int bitsOffset = filtersOffset + 1 + index * FILTER_LENGTH + Long.BYTES;
            boolean hasAllBits = true;
            for (int hashIndex = 0; hasAllBits && hashIndex < HASH_COUNT; hashIndex++) {
                int bitIndex = getBitIndex(fingerprint, hashIndex);
                hasAllBits = (bytes[bitsOffset + bitIndex / Byte.SIZE] & (1 << (bitIndex % Byte.SIZE))) != 0;
            }
            if (hasAllBits) {
                return true;
            }
        }
        return false;
    }

    static byte[] copyValidFilters(byte[] bytes, int filtersOffset, long nowMicros) {
        int filterCount = countValidFilters(bytes, filtersOffset, nowMicros);
        byte[] filters = new byte[1 + filterCount * FILTER_LENGTH];
        System.arraycopy(bytes, filtersOffset, filters, 0, filters.length);
        filters[0] = (byte) filterCount;
        return filters;
    }

    /** Adds {@code fingerprint} to {@code validFilters}, or to a longer copy. Returns the array that has it. */
    static byte[] addFingerprint(byte[] validFilters, long fingerprint, long nowMicros) {
        byte[] filters = validFilters;
        if (filters[0] == 0 || ByteReader.getFixed(filters, 1, Long.BYTES) != getPeriod(nowMicros)) {
            filters = ByteBuffer.allocate(filters.length + FILTER_LENGTH)
                    .put((byte) (filters[0] + 1))
                    .putLong(getPeriod(nowMicros))
                    .put(1 + FILTER_LENGTH, filters, 1, filters.length - 1)
                    .array();
        }
        for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
            int bitIndex = getBitIndex(fingerprint, hashIndex);
            filters[1 + Long.BYTES + bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
        }
        return filters;
    }

    private static int countValidFilters(byte[] bytes, int filtersOffset, long nowMicros) {
        int count = 0;
        while (count < bytes[filtersOffset]
                && ByteReader.getFixed(bytes, filtersOffset + 1 + count * FILTER_LENGTH, Long.BYTES) + 1
                        >= getPeriod(nowMicros)) {
            count++;
        }
        return count;
    }

    private static long getPeriod(long micros) {
        return micros / WriteHistory.RETENTION_MICROS;
    }

    private static int getBitIndex(long fingerprint, int hashIndex) {
        return (int) (HashCommon.murmurHash3(fingerprint) >>> (hashIndex * INDEX_BITS)) & ((1 << INDEX_BITS) - 1);
    }
}
