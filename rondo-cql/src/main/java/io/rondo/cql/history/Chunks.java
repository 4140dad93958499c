package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a history. They are searched and extended in their encoded form, because every write does both.
 *
 * <pre>
 * chunk = newestMicros:8 endSequence:4 coordinatorCount:1 entryCount:1 hasApplied:1 coordinator:7* entry:6*   oldest entry first
 * entry = fingerprint:34 isApplied:1 coordinatorIndex:5 tick:8                                  in bits
 * </pre>
 */
final class Chunks {
    static final int MAX_ENTRY_COUNT = 29;

    private static final int SEQUENCE_OFFSET = Long.BYTES;
    private static final int COORDINATOR_COUNT_OFFSET = SEQUENCE_OFFSET + Integer.BYTES;
    private static final int ENTRY_COUNT_OFFSET = COORDINATOR_COUNT_OFFSET + 1;
    private static final int HAS_APPLIED_OFFSET = ENTRY_COUNT_OFFSET + 1;
    private static final int HEADER_LENGTH = HAS_APPLIED_OFFSET + 1;
    private static final int ENTRY_LENGTH = 6;

    /** A tick is 524 ms, so the entries of one chunk may span 133 s. */
    private static final int TICK_SHIFT = 19;

    private static final int TICK_MASK = 0xFF;
    private static final int COORDINATOR_SHIFT = 8;
    private static final int COORDINATOR_MASK = 0x1F;
    private static final int APPLIED_FLAG = 1 << 13;
    private static final int FINGERPRINT_SHIFT = 14;

    private Chunks() {}

    static long getNewestMicros(byte[] bytes, int chunkOffset) {
        return ByteReader.getFixed(bytes, chunkOffset, Long.BYTES);
    }

    /** The sequence number after that of the newest entry. */
    static int getEndSequence(byte[] bytes, int chunkOffset) {
        return (int) ByteReader.getFixed(bytes, chunkOffset + SEQUENCE_OFFSET, Integer.BYTES);
    }

    static int getEntryCount(byte[] bytes, int chunkOffset) {
        return bytes[chunkOffset + ENTRY_COUNT_OFFSET];
    }

    /** False if the chunk has only failed conditions. */
    static boolean mayHaveAppliedEntry(byte[] bytes, int chunkOffset) {
        return bytes[chunkOffset + HAS_APPLIED_OFFSET] != 0;
    }

    static int getEndOffset(byte[] bytes, int chunkOffset) {
        return getEntryOffset(bytes, chunkOffset, getEntryCount(bytes, chunkOffset));
    }

    /** The newest entry before {@code endSequence} with {@code fingerprint}, among the applied ones if {@code mustBeApplied}. */
    static @Nullable HistoryEntry findEntry(
            byte[] bytes, int chunkOffset, long fingerprint, boolean mustBeApplied, int endSequence) {
        if (mustBeApplied && !mayHaveAppliedEntry(bytes, chunkOffset)) {
            return null;
        }
        int firstOffset = getEntryOffset(bytes, chunkOffset, 0);
        int entryCount = getEntryCount(bytes, chunkOffset);
        int firstSequence = getEndSequence(bytes, chunkOffset) - entryCount;
        for (int index = Math.min(entryCount, endSequence - firstSequence) - 1; index >= 0; index--) {
            long entry = getUnsigned(bytes, firstOffset + index * ENTRY_LENGTH, ENTRY_LENGTH);
            if (entry >>> FINGERPRINT_SHIFT == fingerprint && (!mustBeApplied || (entry & APPLIED_FLAG) != 0)) {
                return new HistoryEntry(
                        firstSequence + index,
                        getEntryMicros(bytes, chunkOffset, index),
                        CoordinatorId.decode(getCoordinator(
                                bytes, chunkOffset, (int) (entry >>> COORDINATOR_SHIFT) & COORDINATOR_MASK)),
                        (entry & APPLIED_FLAG) != 0);
            }
        }
        return null;
    }

    /** The end of the entry's tick, or the time of the newest entry if that is earlier. */
    static long getEntryMicros(byte[] bytes, int chunkOffset, int index) {
        long newestMicros = getNewestMicros(bytes, chunkOffset);
        long newestTick = newestMicros >> TICK_SHIFT;
        long tick = newestTick - ((newestTick - bytes[getEntryOffset(bytes, chunkOffset, index + 1) - 1]) & TICK_MASK);
        return Math.min(newestMicros, (tick + 1) << TICK_SHIFT);
    }

    /** Writes the chunk at the start of {@code bytes} without its {@code droppedCount} oldest entries, and with a new one. */
    static void writeExtended(
            ByteWriter writer,
            byte[] bytes,
            int droppedCount,
            long fingerprint,
            CoordinatorId coordinator,
            boolean isApplied,
            long nowMicros) {
        int entryCount = getEntryCount(bytes, 0);
        int coordinatorCount = droppedCount == entryCount ? 0 : bytes[COORDINATOR_COUNT_OFFSET];
        int coordinatorIndex = findCoordinatorIndex(bytes, droppedCount, coordinatorCount, coordinator.encode());
        int newCoordinatorCount = Math.max(coordinatorCount, coordinatorIndex + 1);
        writer.writeLong(nowMicros)
                .writeInt(getEndSequence(bytes, 0) + 1)
                .writeByte(newCoordinatorCount)
                .writeByte(entryCount - droppedCount + 1)
                .writeBoolean(isApplied || (droppedCount < entryCount && mayHaveAppliedEntry(bytes, 0)));
        for (int index = 0; index < newCoordinatorCount; index++) {
            writer.writeFixed(
                    index == coordinatorIndex ? coordinator.encode() : getCoordinator(bytes, 0, index),
                    CoordinatorId.ENCODED_LENGTH);
        }
        writer.writeRaw(bytes, getEntryOffset(bytes, 0, droppedCount), (entryCount - droppedCount) * ENTRY_LENGTH);
        writer.writeFixed(
                fingerprint << FINGERPRINT_SHIFT
                        | (isApplied ? APPLIED_FLAG : 0)
                        | (long) coordinatorIndex << COORDINATOR_SHIFT
                        | ((nowMicros >> TICK_SHIFT) & TICK_MASK),
                ENTRY_LENGTH);
    }

    /** The index that has {@code coordinator}, or else the first one that no remaining entry uses. */
    private static int findCoordinatorIndex(byte[] bytes, int droppedCount, int coordinatorCount, long coordinator) {
        for (int index = 0; index < coordinatorCount; index++) {
            if (getCoordinator(bytes, 0, index) == coordinator) {
                return index;
            }
        }
        int usedIndexes = 0;
        for (int index = droppedCount; index < getEntryCount(bytes, 0); index++) {
            long entry = getUnsigned(bytes, getEntryOffset(bytes, 0, index), ENTRY_LENGTH);
            usedIndexes |= 1 << ((int) (entry >>> COORDINATOR_SHIFT) & COORDINATOR_MASK);
        }
        return Integer.numberOfTrailingZeros(~usedIndexes);
    }

    private static long getCoordinator(byte[] bytes, int chunkOffset, int index) {
        return getUnsigned(
                bytes,
                chunkOffset + HEADER_LENGTH + index * CoordinatorId.ENCODED_LENGTH,
                CoordinatorId.ENCODED_LENGTH);
    }

    private static int getEntryOffset(byte[] bytes, int chunkOffset, int index) {
        return chunkOffset
                + HEADER_LENGTH
                + bytes[chunkOffset + COORDINATOR_COUNT_OFFSET] * CoordinatorId.ENCODED_LENGTH
                + index * ENTRY_LENGTH;
    }

    /** Takes one load of the eight bytes that end with the field. The header precedes every such field. */
    private static long getUnsigned(byte[] bytes, int offset, int length) {
        return ByteReader.getFixed(bytes, offset + length - Long.BYTES, Long.BYTES)
                & ((1L << (length * Byte.SIZE)) - 1);
    }
}
