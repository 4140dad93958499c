package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.Executor;

/**
 * A lossy map to blocks of bytes outside the heap. The ID of a root block is its token, and child blocks have IDs of their own. Blocks are allocated in a ring, and found through a set-associative
 * index. The oldest block is overwritten, or moved to the new end if it was {@linkplain #markUsed used}, which closes the gaps of removed ones. An
 * address counts the bytes ever allocated, so an overwritten block is recognized by its address alone.
 *
 * <p>The operations on bytes apply to the block that was last selected or allocated.
 */
final class CacheArena implements AutoCloseable {
    /** Several times the size of the largest block. */
    static final int MIN_BYTES = 256 << 10;

    private static final int MAX_BLOCK_BYTES = 36 << 10;
    private static final int ALIGNMENT = 64;
    private static final ValueLayout.OfLong BIG_ENDIAN_LONG = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    /** {@code id:8 capacity:2 wasUsed:1 isChild:1} */
    private static final int HEADER_BYTES = 12;

    static final int MAX_CAPACITY = MAX_BLOCK_BYTES - HEADER_BYTES;

    private static final int CAPACITY_OFFSET = 8;
    private static final int WAS_USED_OFFSET = 10;
    private static final int IS_CHILD_OFFSET = 11;

    /** Bounds the time of an allocation. */
    private static final int MAX_MOVED_BYTES = 128 << 10;

    /** A set fills one cache line. */
    private static final int SET_BYTES = 64;

    /** The header and the directory of about 20 rows. */
    private static final int PREFETCHED_BYTES = 6 * ALIGNMENT;

    private static final int RING_BYTES_PER_SET = 4096;
    /** A slot holds a block's address, in units of the alignment, above this many bits of its ID's hash. */
    private static final int TAG_BITS = 12;

    private static final long TAG_MASK = (1 << TAG_BITS) - 1;

    /** The index, followed by the ring. */
    private final HugePageMemory memory;

    private final MemorySegment bytes;
    private final long setCount;
    private final long ringOffset;
    private final long ringBytes;
    private final long firstAddress;
    /** For each token bucket, the address below which its root blocks are invalid. */
    private final long[] validAddresses = new long[TokenBuckets.COUNT];

    /** The highest of {@link #validAddresses}. It spares most lookups a miss of the processor's cache. */
    private long maxValidAddress;

    private long oldestAddress;
    private long nextAddress;

    /** The offset at which allocation last returned to the start of the ring. */
    private long wrapOffset;

    /** No valid block starts at or beyond this offset in the ring. The addresses of the rest are skipped. */
    private long usableBytes;

    /** The address from which on no block that was cut off by {@link #setUnusedBytes} could become valid again. */
    private long growthAddress;

    private long[] prefetchedOffsets = {};
    private long selectedSlotOffset;
    private long selectedAddress;
    private long selectedOffset;

    /** {@code backgroundExecutor} takes page faults off the caller's thread. */
    CacheArena(long maxBytes, Executor backgroundExecutor) {
        setCount = Math.max(MIN_BYTES, maxBytes) / (RING_BYTES_PER_SET + SET_BYTES);
        ringOffset = setCount * SET_BYTES;
        ringBytes = setCount * RING_BYTES_PER_SET;
        memory = new HugePageMemory(ringOffset + ringBytes, backgroundExecutor);
        bytes = memory.getSegment();
        // Address 0, that of an empty slot, thus counts as overwritten.
        firstAddress = 2 * ringBytes;
        oldestAddress = firstAddress;
        nextAddress = firstAddress;
        usableBytes = ringBytes - MAX_BLOCK_BYTES;
    }

    /** Returns the end of the ring to the operating system, but keeps an eighth. A decrease may have to be repeated later. */
    void setUnusedBytes(long unusedBytes) {
        long newUsableBytes = Math.max(ringBytes / 8, ringBytes - MAX_BLOCK_BYTES - unusedBytes);
        if (newUsableBytes < usableBytes) {
            memory.releaseFrom(ringOffset + newUsableBytes + MAX_BLOCK_BYTES);
            growthAddress = isFull() || nextAddress % ringBytes > newUsableBytes ? nextAddress + ringBytes : 0;
            usableBytes = newUsableBytes;
        } else if (nextAddress >= growthAddress) {
            usableBytes = newUsableBytes;
        }
    }

    /** Selects the block with {@code id} and returns whether there is one. */
    boolean selectBlock(long id, boolean isChild) {
        long hash = HashCommon.mix(id);
        long setOffset = getSetOffset(hash);
        for (int i = 0; i < SET_BYTES; i += Long.BYTES) {
            long slot = bytes.get(JAVA_LONG, setOffset + i);
            if ((slot & TAG_MASK) != (hash & TAG_MASK)) {
                continue;
            }
            long address = (slot >>> TAG_BITS) * ALIGNMENT;
            if (address >= oldestAddress
                    && (isChild
                            || address >= maxValidAddress
                            || address >= validAddresses[TokenBuckets.getBucket(id)])) {
                selectAddress(setOffset + i, address);
                if (selectedOffset < ringOffset + usableBytes
                        && bytes.get(JAVA_LONG, selectedOffset) == id
                        && bytes.get(JAVA_BOOLEAN, selectedOffset + IS_CHILD_OFFSET) == isChild) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Loads the start of the root blocks of {@code count} tokens into the processor's cache, in passes whose loads overlap. The caller must
     * use the result.
     */
    long prefetchRoots(long[] tokens, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += bytes.get(JAVA_LONG, getSetOffset(HashCommon.mix(tokens[index])));
        }
        if (prefetchedOffsets.length < count) {
            prefetchedOffsets = new long[count];
        }
        for (int index = 0; index < count; index++) {
            long hash = HashCommon.mix(tokens[index]);
            long setOffset = getSetOffset(hash);
            long matchingSlot = 0;
            for (int i = 0; i < SET_BYTES; i += Long.BYTES) {
                long slot = bytes.get(JAVA_LONG, setOffset + i);
                matchingSlot = Math.max(matchingSlot, slot & ((((slot ^ hash) & TAG_MASK) - 1) >> TAG_BITS));
            }
            prefetchedOffsets[index] = ringOffset + (matchingSlot >>> TAG_BITS) * ALIGNMENT % ringBytes;
        }
        for (int index = 0; index < count; index++) {
            // No block starts in the last MAX_BLOCK_BYTES of the ring.
            for (int offset = 0; offset < PREFETCHED_BYTES; offset += ALIGNMENT) {
                sum += bytes.get(JAVA_LONG, prefetchedOffsets[index] + offset);
            }
        }
        return sum;
    }

    private long getSetOffset(long hash) {
        return Math.unsignedMultiplyHigh(hash, setCount) * SET_BYTES;
    }

    private void selectAddress(long slotOffset, long address) {
        selectedSlotOffset = slotOffset;
        selectedAddress = address;
        selectedOffset = ringOffset + address % ringBytes;
    }

    /** Allocates and selects a block of at least {@code length} bytes for {@code id}, which must have none. */
    void allocateBlock(long id, boolean isChild, int length) {
        int blockBytes = (HEADER_BYTES + length + ALIGNMENT - 1) & -ALIGNMENT;
        int movedBytes = 0;
        for (wrapAtEnd(); nextAddress + blockBytes > oldestAddress + ringBytes; wrapAtEnd()) {
            movedBytes += evictOldestBlock(movedBytes < MAX_MOVED_BYTES);
        }
        takeNextAddress(findOldestSlot(getSetOffset(HashCommon.mix(id))), id, blockBytes);
        bytes.set(JAVA_LONG, selectedOffset, id);
        bytes.set(JAVA_BOOLEAN, selectedOffset + IS_CHILD_OFFSET, isChild);
        bytes.set(JAVA_CHAR, selectedOffset + CAPACITY_OFFSET, (char) (blockBytes - HEADER_BYTES));
        bytes.set(JAVA_BOOLEAN, selectedOffset + WAS_USED_OFFSET, false);
        memory.populateBeyond(selectedOffset);
    }

    private void takeNextAddress(long slotOffset, long id, int blockBytes) {
        selectAddress(slotOffset, nextAddress);
        bytes.set(JAVA_LONG, slotOffset, ((nextAddress / ALIGNMENT) << TAG_BITS) | (HashCommon.mix(id) & TAG_MASK));
        nextAddress += blockBytes;
    }

    private void wrapAtEnd() {
        long nextOffset = nextAddress % ringBytes;
        if (nextOffset >= usableBytes) {
            wrapOffset = nextOffset;
            oldestAddress = nextAddress - nextOffset;
            nextAddress = oldestAddress + ringBytes;
        }
    }

    /** Returns the number of bytes that were moved instead. */
    private int evictOldestBlock(boolean canMove) {
        long address = oldestAddress;
        if (address % ringBytes >= Math.min(wrapOffset, usableBytes)) {
            oldestAddress += ringBytes - address % ringBytes;
            return 0;
        }
        long offset = ringOffset + address % ringBytes;
        long id = bytes.get(JAVA_LONG, offset);
        int blockBytes = HEADER_BYTES + bytes.get(JAVA_CHAR, offset + CAPACITY_OFFSET);
        boolean isMoved = canMove
                && bytes.get(JAVA_BOOLEAN, offset + WAS_USED_OFFSET)
                && selectBlock(id, bytes.get(JAVA_BOOLEAN, offset + IS_CHILD_OFFSET))
                && selectedAddress == address;
        oldestAddress += blockBytes;
        if (!isMoved) {
            return 0;
        }
        takeNextAddress(selectedSlotOffset, id, blockBytes);
        MemorySegment.copy(bytes, offset, bytes, selectedOffset, blockBytes);
        bytes.set(JAVA_BOOLEAN, selectedOffset + WAS_USED_OFFSET, false);
        return blockBytes;
    }

    private long findOldestSlot(long setOffset) {
        long oldestOffset = setOffset;
        for (int i = Long.BYTES; i < SET_BYTES; i += Long.BYTES) {
            if (Long.compareUnsigned(bytes.get(JAVA_LONG, setOffset + i), bytes.get(JAVA_LONG, oldestOffset)) < 0) {
                oldestOffset = setOffset + i;
            }
        }
        return oldestOffset;
    }

    /** Whether the ring has begun to overwrite blocks. */
    boolean isFull() {
        return nextAddress - firstAddress > ringBytes;
    }

    void removeBlock() {
        bytes.set(JAVA_LONG, selectedSlotOffset, 0);
    }

    /** Removes the root blocks of a range of tokens, and of other tokens in the same buckets. */
    void removeBlocks(long firstToken, long lastToken) {
        Arrays.fill(
                validAddresses, TokenBuckets.getBucket(firstToken), TokenBuckets.getBucket(lastToken) + 1, nextAddress);
        maxValidAddress = nextAddress;
    }

    int getBlockCapacity() {
        return bytes.get(JAVA_CHAR, selectedOffset + CAPACITY_OFFSET);
    }

    /** Lets the block survive its next eviction. */
    void markUsed() {
        bytes.set(JAVA_BOOLEAN, selectedOffset + WAS_USED_OFFSET, true);
    }

    int readInt(int blockOffset) {
        return bytes.get(JAVA_INT, selectedOffset + HEADER_BYTES + blockOffset);
    }

    long readBigEndianLong(int blockOffset) {
        return bytes.get(BIG_ENDIAN_LONG, selectedOffset + HEADER_BYTES + blockOffset);
    }

    void writeInt(int blockOffset, int value) {
        bytes.set(JAVA_INT, selectedOffset + HEADER_BYTES + blockOffset, value);
    }

    void readBytes(int blockOffset, byte[] destination, int destinationIndex, int length) {
        long offset = selectedOffset + HEADER_BYTES + blockOffset;
        MemorySegment.copy(bytes, JAVA_BYTE, offset, destination, destinationIndex, length);
    }

    void writeBytes(int blockOffset, byte[] source, int sourceIndex, int length) {
        MemorySegment.copy(source, sourceIndex, bytes, JAVA_BYTE, selectedOffset + HEADER_BYTES + blockOffset, length);
    }

    /** The two intervals may overlap. */
    void moveBytes(int sourceOffset, int targetOffset, int length) {
        long contentOffset = selectedOffset + HEADER_BYTES;
        MemorySegment.copy(bytes, contentOffset + sourceOffset, bytes, contentOffset + targetOffset, length);
    }

    @Override
    public void close() {
        memory.close();
    }
}
