package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a {@link WriteBuffer}, outside the heap: a hash table from tokens to the roots of binary trees, and then their
 * entries in the order of allocation. An entry is named by its offset.
 *
 * <pre>
 * entry = lowChild:4 highChild:4 valueOffset:4 valueLength:4 keyLength:4 key
 * </pre>
 *
 * The value follows its entry, until a longer one replaces it.
 */
final class EntryArena implements AutoCloseable {
    static final int NO_ENTRY = 0;
    static final int ENTRY_HEADER_BYTES = 20;

    private static final int LOW_CHILD = 0;
    private static final int HIGH_CHILD = 4;
    private static final int VALUE_OFFSET = 8;
    private static final int VALUE_LENGTH = 12;
    private static final int KEY_LENGTH = 16;
    private static final int KEY = ENTRY_HEADER_BYTES;

    /** That of a row with two numeric key columns, as an offset in its entry. */
    private static final int USUAL_LAST_KEY_BYTE = KEY + 25;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCHED_VALUE_BYTES = 4 * CACHE_LINE_BYTES;

    /** The value length of a deleted key. */
    private static final int DELETED = -1;

    private static final int BYTES_PER_ROOT = 128;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Executor backgroundExecutor;
    private final int usualCapacity;
    private final int rootCount;
    private HugePageMemory memory;
    private ByteBuffer bytes;
    private int usedBytes;

    /** The arena grows past {@code usualCapacity} if it must, by copying itself. */
    EntryArena(int usualCapacity, Executor backgroundExecutor) {
        this.backgroundExecutor = backgroundExecutor;
        this.usualCapacity = usualCapacity;
        rootCount = usualCapacity / BYTES_PER_ROOT;
        memory = new HugePageMemory(usualCapacity, backgroundExecutor);
        bytes = createView();
        usedBytes = rootCount * Integer.BYTES;
    }

    int getUsedBytes() {
        return usedBytes;
    }

    void clear() {
        usedBytes = rootCount * Integer.BYTES;
        memory.getSegment().asSlice(0, usedBytes).fill((byte) 0);
        if (bytes.capacity() > usualCapacity) {
            resize(usualCapacity);
        }
    }

    int getRoot(long token) {
        return bytes.getInt(getRootOffset(token));
    }

    void setRoot(long token, int entry) {
        bytes.putInt(getRootOffset(token), entry);
    }

    private int getRootOffset(long token) {
        return (int) Math.unsignedMultiplyHigh(HashCommon.mix(token), rootCount) * Integer.BYTES;
    }

    /** Creates an entry without children. A null {@code value} means that the key is deleted. */
    int createEntry(byte[] key, byte @Nullable [] value) {
        int entry = allocate(KEY + key.length);
        bytes.putInt(entry + LOW_CHILD, NO_ENTRY)
                .putInt(entry + HIGH_CHILD, NO_ENTRY)
                .putInt(entry + VALUE_LENGTH, DELETED)
                .putInt(entry + KEY_LENGTH, key.length)
                .put(entry + KEY, key);
        setValue(entry, value);
        return entry;
    }

    int getChild(int entry, boolean isHigh) {
        return bytes.getInt(entry + (isHigh ? HIGH_CHILD : LOW_CHILD));
    }

    void setChild(int entry, boolean isHigh, int child) {
        bytes.putInt(entry + (isHigh ? HIGH_CHILD : LOW_CHILD), child);
    }

    long getToken(int entry) {
        return Keys.decodeToken(bytes.getLong(entry + KEY));
    }

    /** Compares the key of {@code entry} with {@code key}, like {@link Keys#ORDER}. */
    int compareKey(int entry, byte[] key) {
        int length = bytes.getInt(entry + KEY_LENGTH);
        // Every key has a token, so the last step can compare eight bytes too, some of them again.
        int lastIndex = Math.min(length, key.length) - Long.BYTES;
        for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
            int order = Long.compareUnsigned(bytes.getLong(entry + KEY + index), (long) LONG.get(key, index));
            if (order != 0 || index == lastIndex) {
                return order != 0 ? order : length - key.length;
            }
        }
    }

    /** Loads the header and the start of the key of {@code entry}, which may be {@link #NO_ENTRY}. The caller must use the result. */
    int prefetchKey(int entry) {
        return bytes.get(entry) + bytes.get(Math.min(entry + USUAL_LAST_KEY_BYTE, usedBytes - 1));
    }

    /** The same for the start of its value. */
    int prefetchValue(int entry) {
        int valueOffset = bytes.getInt(entry + VALUE_OFFSET);
        int length = Math.min(bytes.getInt(entry + VALUE_LENGTH), MAX_PREFETCHED_VALUE_BYTES);
        return length <= 0
                ? 0
                : bytes.get(valueOffset + length / 3)
                        + bytes.get(valueOffset + 2 * length / 3)
                        + bytes.get(valueOffset + length - 1);
    }

    byte[] getKey(int entry) {
        return copyBytes(entry + KEY, bytes.getInt(entry + KEY_LENGTH));
    }

    boolean isDeleted(int entry) {
        return bytes.getInt(entry + VALUE_LENGTH) == DELETED;
    }

    byte[] getValue(int entry) {
        return copyBytes(bytes.getInt(entry + VALUE_OFFSET), bytes.getInt(entry + VALUE_LENGTH));
    }

    void setValue(int entry, byte @Nullable [] value) {
        if (value != null) {
            if (value.length > bytes.getInt(entry + VALUE_LENGTH)) {
                int valueOffset = allocate(value.length);
                bytes.putInt(entry + VALUE_OFFSET, valueOffset);
            }
            bytes.put(bytes.getInt(entry + VALUE_OFFSET), value);
        }
        bytes.putInt(entry + VALUE_LENGTH, value == null ? DELETED : value.length);
    }

    /** A buffer for {@link #selectKey} and {@link #selectValue}, valid until the arena changes. */
    ByteBuffer createView() {
        return memory.getSegment().asByteBuffer();
    }

    ByteBuffer selectKey(int entry, ByteBuffer view) {
        return view.limit(entry + KEY + bytes.getInt(entry + KEY_LENGTH)).position(entry + KEY);
    }

    ByteBuffer selectValue(int entry, ByteBuffer view) {
        int valueOffset = bytes.getInt(entry + VALUE_OFFSET);
        return view.limit(valueOffset + bytes.getInt(entry + VALUE_LENGTH)).position(valueOffset);
    }

    private byte[] copyBytes(int offset, int length) {
        byte[] copy = new byte[length];
        bytes.get(offset, copy);
        return copy;
    }

    private int allocate(int length) {
        int offset = usedBytes;
        int endOffset = Math.addExact(offset, length);
        if (endOffset > bytes.capacity()) {
            resize(Math.clamp(2L * endOffset, endOffset, Integer.MAX_VALUE - Long.BYTES));
        }
        usedBytes = endOffset;
        memory.populateBeyond(endOffset);
        return offset;
    }

    private void resize(int capacity) {
        try (HugePageMemory oldMemory = memory) {
            memory = new HugePageMemory(capacity, backgroundExecutor);
            memory.getSegment().copyFrom(oldMemory.getSegment().asSlice(0, usedBytes));
            bytes = createView();
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
