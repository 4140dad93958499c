package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.Executor;

/**
 * A lossy map from tokens to blocks of bytes outside the heap. Blocks are allocated in a ring, which overwrites the
 * oldest, and found through a set-associative index. An address counts the bytes ever allocated, so an overwritten
 * block is recognized by its address alone: eviction costs nothing, and the collector sees no object per block.
 *
 * <p>The operations on bytes apply to the block that was last selected or allocated.
 */
final class CacheArena implements AutoCloseable {
    /** Several times the size of the largest block. */
    static final int MIN_BYTES = 256 << 10;

    private static final int ALIGNMENT = 64;
    /** The token and the capacity. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** A set fills one cache line. */
    private static final int SET_BYTES = 64;

    private static final int RING_BYTES_PER_SET = 4096;
    /** A slot holds a block's address, in units of the alignment, above this many bits of its token's hash. */
    private static final int TAG_BITS = 12;

    private static final long TAG_MASK = (1 << TAG_BITS) - 1;

    /** The index, followed by the ring. */
    private final HugePageMemory memory;

    private final MemorySegment bytes;
    private final Executor backgroundExecutor;
    private final long setCount;
    private final long ringOffset;
    private final long ringBytes;
    private final long firstAddress;
    /** For each token bucket, the address below which its blocks are invalid. */
    private final long[] validAddresses = new long[TokenBuckets.COUNT];

    private long nextAddress;
    private long populatedBytes;

    private long selectedSlotOffset;
    private long selectedAddress;
    private long selectedOffset;

    /** {@code backgroundExecutor} takes page faults off the caller's thread, and must finish before {@link #close}. */
    CacheArena(long maxBytes, Executor backgroundExecutor) {
        this.backgroundExecutor = backgroundExecutor;
        setCount = Math.max(MIN_BYTES, maxBytes) / (RING_BYTES_PER_SET + SET_BYTES);
        ringOffset = setCount * SET_BYTES;
        ringBytes = setCount * RING_BYTES_PER_SET;
        memory = new HugePageMemory(ringOffset + ringBytes);
        bytes = memory.getSegment();
        // Address 0, that of an empty slot, thus counts as overwritten.
        firstAddress = 2 * ringBytes;
        nextAddress = firstAddress;
    }

    /** Selects the block of {@code token} and returns whether there is one. */
    boolean selectBlock(long token) {
        long hash = HashCommon.mix(token);
        long setOffset = getSetOffset(hash);
        for (int i = 0; i < SET_BYTES; i += Long.BYTES) {
            long slot = bytes.get(JAVA_LONG, setOffset + i);
            if ((slot & TAG_MASK) != (hash & TAG_MASK)) {
                continue;
            }
            long address = (slot >>> TAG_BITS) * ALIGNMENT;
            if (address >= nextAddress - ringBytes && address >= validAddresses[TokenBuckets.getBucket(token)]) {
                selectAddress(setOffset + i, address);
                if (bytes.get(JAVA_LONG, selectedOffset) == token) {
                    return true;
                }
            }
        }
        return false;
    }

    private long getSetOffset(long hash) {
        return Math.unsignedMultiplyHigh(hash, setCount) * SET_BYTES;
    }

    private void selectAddress(long slotOffset, long address) {
        selectedSlotOffset = slotOffset;
        selectedAddress = address;
        selectedOffset = ringOffset + address % ringBytes;
    }

    /** Allocates and selects a block of at least {@code length} bytes for {@code token}, which must have none. */
    void allocateBlock(long token, int length) {
        int blockBytes = (HEADER_BYTES + length + ALIGNMENT - 1) & -ALIGNMENT;
        long remainingBytes = ringBytes - nextAddress % ringBytes;
        long address = blockBytes <= remainingBytes ? nextAddress : nextAddress + remainingBytes;
        nextAddress = address + blockBytes;
        long hash = HashCommon.mix(token);
        selectAddress(findOldestSlot(getSetOffset(hash)), address);
        bytes.set(JAVA_LONG, selectedSlotOffset, ((address / ALIGNMENT) << TAG_BITS) | (hash & TAG_MASK));
        bytes.set(JAVA_LONG, selectedOffset, token);
        bytes.set(JAVA_INT, selectedOffset + Long.BYTES, blockBytes - HEADER_BYTES);
        populateAhead();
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

    /** The first fault of a huge page can take milliseconds, so another thread stays at least one page ahead. */
    private void populateAhead() {
        long endOffset = Math.min(
                bytes.byteSize(), (selectedOffset / HugePageMemory.PAGE_BYTES + 2) * HugePageMemory.PAGE_BYTES);
        long startOffset = populatedBytes;
        if (startOffset < endOffset) {
            populatedBytes = endOffset;
            backgroundExecutor.execute(() -> memory.populate(startOffset, endOffset - startOffset));
        }
    }

    /** Whether the ring has begun to overwrite blocks. */
    boolean isFull() {
        return nextAddress - firstAddress > ringBytes;
    }

    void removeBlock() {
        bytes.set(JAVA_LONG, selectedSlotOffset, 0);
    }

    /** Removes the blocks of a range of tokens, and of other tokens in the same buckets. */
    void removeBlocks(long firstToken, long lastToken) {
        Arrays.fill(
                validAddresses, TokenBuckets.getBucket(firstToken), TokenBuckets.getBucket(lastToken) + 1, nextAddress);
    }

    int getBlockCapacity() {
        return bytes.get(JAVA_INT, selectedOffset + Long.BYTES);
    }

    /** Whether the block is in the oldest third of the ring. Reallocating such blocks on use approximates LRU. */
    boolean isBlockOld() {
        return nextAddress - selectedAddress > ringBytes - ringBytes / 3;
    }

    int readInt(int blockOffset) {
        return bytes.get(JAVA_INT, selectedOffset + HEADER_BYTES + blockOffset);
    }

    void writeInt(int blockOffset, int value) {
        bytes.set(JAVA_INT, selectedOffset + HEADER_BYTES + blockOffset, value);
    }

    void readBytes(int blockOffset, byte[] destination, int destinationIndex, int length) {
        long offset = selectedOffset + HEADER_BYTES + blockOffset;
        MemorySegment.copy(bytes, JAVA_BYTE, offset, destination, destinationIndex, length);
    }

    void writeBytes(int blockOffset, byte[] source, int length) {
        MemorySegment.copy(source, 0, bytes, JAVA_BYTE, selectedOffset + HEADER_BYTES + blockOffset, length);
    }

    @Override
    public void close() {
        memory.close();
    }
}
