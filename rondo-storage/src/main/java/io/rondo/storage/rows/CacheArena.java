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

    private static final int MAX_BLOCK_BYTES = 36 << 10;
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
    private final long setCount;
    private final long ringOffset;
    private final long ringBytes;
    private final long firstAddress;
    /** For each token bucket, the address below which its blocks are invalid. */
    private final long[] validAddresses = new long[TokenBuckets.COUNT];

    private long nextAddress;

    /** No valid block starts at or beyond this offset in the ring. The addresses of the rest are skipped. */
    private long usableBytes;

    /** The address from which on no block that was cut off by {@link #setUnusedBytes} could become valid again. */
    private long growthAddress;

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
                if (selectedOffset < ringOffset + usableBytes && bytes.get(JAVA_LONG, selectedOffset) == token) {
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
        long nextOffset = nextAddress % ringBytes;
        long address = nextOffset < usableBytes ? nextAddress : nextAddress - nextOffset + ringBytes;
        nextAddress = address + blockBytes;
        long hash = HashCommon.mix(token);
        selectAddress(findOldestSlot(getSetOffset(hash)), address);
        bytes.set(JAVA_LONG, selectedSlotOffset, ((address / ALIGNMENT) << TAG_BITS) | (hash & TAG_MASK));
        bytes.set(JAVA_LONG, selectedOffset, token);
        bytes.set(JAVA_INT, selectedOffset + Long.BYTES, blockBytes - HEADER_BYTES);
        memory.populateBeyond(selectedOffset);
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
        long ageBytes = nextAddress - selectedAddress;
        boolean hasWrapped = selectedOffset - ringOffset + ageBytes > ringBytes;
        return (hasWrapped ? ageBytes - (ringBytes - usableBytes) : ageBytes) > usableBytes - usableBytes / 3;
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

    void writeBytes(int blockOffset, byte[] source, int sourceIndex, int length) {
        MemorySegment.copy(source, sourceIndex, bytes, JAVA_BYTE, selectedOffset + HEADER_BYTES + blockOffset, length);
    }

    @Override
    public void close() {
        memory.close();
    }
}
