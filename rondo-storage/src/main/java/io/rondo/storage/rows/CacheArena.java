package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A lossy map from tokens to blocks of bytes outside the heap. Blocks are allocated in a ring, which overwrites the
 * oldest, and found through a set-associative index. An address counts the bytes ever allocated, so an overwritten
 * block is recognized by its address alone: eviction costs nothing, and the collector sees no object per block.
 *
 * <p>The operations on bytes apply to the block that was last selected or allocated.
 */
final class CacheArena implements AutoCloseable {
    static final int SLAB_BYTES = 256 << 10;

    private static final int ALIGNMENT = 64;
    /** The token and the capacity. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final int BYTES_PER_SLOT = 512;
    private static final int SLOTS_PER_SET = 8;
    /** A slot holds a block's address, in units of the alignment, above this many bits of its token's hash. */
    private static final int TAG_BITS = 12;

    private static final long TAG_MASK = (1 << TAG_BITS) - 1;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment[] slabs;
    private final long capacityBytes;
    private final long[] slots;
    private final int setCount;
    /** For each token bucket, the address below which its blocks are invalid. */
    private final long[] validAddresses = new long[TokenBuckets.COUNT];

    private long nextAddress;

    private int selectedSlot;
    private long selectedAddress;
    private MemorySegment selectedSlab = MemorySegment.NULL;
    private int selectedOffset;

    /** Memory is allocated as it fills. */
    CacheArena(long maxBytes) {
        slabs = new MemorySegment[(int) Math.max(1, maxBytes / SLAB_BYTES)];
        Arrays.fill(slabs, MemorySegment.NULL);
        capacityBytes = (long) slabs.length * SLAB_BYTES;
        setCount = Math.toIntExact(capacityBytes / BYTES_PER_SLOT / SLOTS_PER_SET);
        slots = new long[setCount * SLOTS_PER_SET];
        // Address 0, that of an empty slot, is thus overwritten from the start.
        nextAddress = 2 * capacityBytes;
    }

    /** Selects the block of {@code token} and returns whether there is one. */
    boolean selectBlock(long token) {
        long hash = HashCommon.mix(token);
        int firstSlot = getFirstSlot(hash);
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if ((slots[slot] & TAG_MASK) != (hash & TAG_MASK)) {
                continue;
            }
            long address = (slots[slot] >>> TAG_BITS) * ALIGNMENT;
            if (address >= nextAddress - capacityBytes && address >= validAddresses[TokenBuckets.getBucket(token)]) {
                selectAddress(slot, address);
                if (selectedSlab.get(JAVA_LONG, selectedOffset) == token) {
                    return true;
                }
            }
        }
        return false;
    }

    private int getFirstSlot(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, setCount) * SLOTS_PER_SET;
    }

    private void selectAddress(int slot, long address) {
        selectedSlot = slot;
        selectedAddress = address;
        selectedSlab = slabs[getSlabIndex(address)];
        selectedOffset = (int) (address % SLAB_BYTES);
    }

    private int getSlabIndex(long address) {
        return (int) (address / SLAB_BYTES % slabs.length);
    }

    /** Allocates and selects a block of at least {@code length} bytes for {@code token}, which must have none. */
    void allocateBlock(long token, int length) {
        int blockBytes = (HEADER_BYTES + length + ALIGNMENT - 1) & -ALIGNMENT;
        long remainingBytes = SLAB_BYTES - nextAddress % SLAB_BYTES;
        long address = blockBytes <= remainingBytes ? nextAddress : nextAddress + remainingBytes;
        nextAddress = address + blockBytes;
        int slabIndex = getSlabIndex(address);
        if (slabs[slabIndex].byteSize() == 0) {
            slabs[slabIndex] = arena.allocate(SLAB_BYTES, ALIGNMENT);
        }
        long hash = HashCommon.mix(token);
        int firstSlot = getFirstSlot(hash);
        int oldestSlot = firstSlot;
        for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if (Long.compareUnsigned(slots[slot], slots[oldestSlot]) < 0) {
                oldestSlot = slot;
            }
        }
        slots[oldestSlot] = ((address / ALIGNMENT) << TAG_BITS) | (hash & TAG_MASK);
        selectAddress(oldestSlot, address);
        selectedSlab.set(JAVA_LONG, selectedOffset, token);
        selectedSlab.set(JAVA_INT, selectedOffset + (long) Long.BYTES, blockBytes - HEADER_BYTES);
    }

    void removeBlock() {
        slots[selectedSlot] = 0;
    }

    /** Removes the blocks of a range of tokens, and of other tokens in the same buckets. */
    void removeBlocks(long firstToken, long lastToken) {
        Arrays.fill(
                validAddresses, TokenBuckets.getBucket(firstToken), TokenBuckets.getBucket(lastToken) + 1, nextAddress);
    }

    int getBlockCapacity() {
        return selectedSlab.get(JAVA_INT, selectedOffset + (long) Long.BYTES);
    }

    /** Whether the block is in the older half of the ring. Reallocating such blocks on use approximates LRU. */
    boolean isBlockOld() {
        return nextAddress - selectedAddress > capacityBytes / 2;
    }

    int readInt(int blockOffset) {
        return selectedSlab.get(JAVA_INT, (long) selectedOffset + HEADER_BYTES + blockOffset);
    }

    void writeInt(int blockOffset, int value) {
        selectedSlab.set(JAVA_INT, (long) selectedOffset + HEADER_BYTES + blockOffset, value);
    }

    void readBytes(int blockOffset, byte[] destination, int destinationIndex, int length) {
        long offset = (long) selectedOffset + HEADER_BYTES + blockOffset;
        MemorySegment.copy(selectedSlab, JAVA_BYTE, offset, destination, destinationIndex, length);
    }

    void writeBytes(int blockOffset, byte[] source, int length) {
        long offset = (long) selectedOffset + HEADER_BYTES + blockOffset;
        MemorySegment.copy(source, 0, selectedSlab, JAVA_BYTE, offset, length);
    }

    @Override
    public void close() {
        arena.close();
    }
}
