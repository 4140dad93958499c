package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Iterates over the sorted entries of a block. A key shares a prefix with the previous one, except at a restart point.
 *
 * <pre>block = entry* restartOffset:4* flagsAndRestartCount:4</pre>
 */
abstract sealed class BlockCursor extends ByteCursor permits DataCursor, IndexCursor {
    private static final int RESTART_COUNT_MASK = (1 << 28) - 1;

    /** A hint that the keys are evenly spaced. The other flags select other layouts. */
    private static final int UNIFORM_KEYS_FLAG = 1 << 29;

    private final int restartCount;
    private final int entriesEnd;
    private final int keyTrailerLength;
    private int restartIndex;
    private int entryOffset;
    private byte[] key = new byte[48];
    private int keyLength;

    /** @param keyTrailerLength the number of bytes that are stored after each key, as a part of it */
    BlockCursor(MemorySegment block, int keyTrailerLength) throws UnreadableTableException {
        super(block);
        this.keyTrailerLength = keyTrailerLength;
        int footer = block.get(INT, block.byteSize() - Integer.BYTES);
        if ((footer & ~(RESTART_COUNT_MASK | UNIFORM_KEYS_FLAG)) != 0) {
            throw new UnreadableTableException("unsupported block footer " + Integer.toHexString(footer));
        }
        restartCount = footer & RESTART_COUNT_MASK;
        entriesEnd = (int) block.byteSize() - (restartCount + 1) * Integer.BYTES;
    }

    /** Consumes the entry at {@link #position}, with one call of {@link #readKey}. */
    abstract void readEntry();

    final void readKey(int sharedLength, int suffixLength) {
        if (sharedLength + suffixLength > key.length) {
            key = Arrays.copyOf(key, 2 * (sharedLength + suffixLength));
        }
        MemorySegment.copy(bytes, JAVA_BYTE, position, key, sharedLength, suffixLength);
        position += suffixLength;
        keyLength = sharedLength + suffixLength - keyTrailerLength;
    }

    /** Moves to the next entry, or at first to the first. Returns false and stays if there is none. */
    public final boolean advance() {
        if (position >= entriesEnd) {
            return false;
        }
        entryOffset = position;
        readEntry();
        return true;
    }

    /** Moves to the previous entry. Returns false and stays if there is none. */
    public final boolean retreat() {
        int targetOffset = entryOffset;
        if (targetOffset == 0) {
            return false;
        }
        moveToRestart(getRestartOffset(restartIndex) < targetOffset ? restartIndex : restartIndex - 1);
        while (position < targetOffset) {
            advance();
        }
        return true;
    }

    /** Moves to the first entry at or above {@code target}. Returns false and moves to the last one if there is none. */
    final boolean seek(byte[] target) {
        return !isEmpty() && seekBetween(target, 0, restartCount - 1);
    }

    /** Like {@link #seek} in a block with entries, but searches outward from {@code fraction} of them, which touches less memory. */
    public final boolean seekNear(byte[] target, double fraction) {
        int low = Math.clamp((long) (fraction * restartCount), 0, restartCount - 1);
        int high = restartCount - 1;
        for (int step = 2; low > 0 && !isRestartBelow(low, target); step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        for (int step = 2; low + step <= high; step *= 2) {
            if (isRestartBelow(low + step, target)) {
                low += step;
            } else {
                high = low + step - 1;
            }
        }
        return seekBetween(target, low, high);
    }

    /** The last restart point below {@code target}, if there is one, has an index from {@code low} to {@code high}. */
    private boolean seekBetween(byte[] target, int low, int high) {
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (isRestartBelow(middle, target)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        moveToRestart(low);
        while (compareKey(target) < 0) {
            if (!advance()) {
                return false;
            }
        }
        return true;
    }

    private boolean isRestartBelow(int index, byte[] target) {
        moveToRestart(index);
        return compareKey(target) < 0;
    }

    private void moveToRestart(int index) {
        restartIndex = index;
        position = getRestartOffset(index);
        advance();
    }

    private int getRestartOffset(int index) {
        return bytes.get(INT, entriesEnd + (long) index * Integer.BYTES);
    }

    final boolean isEmpty() {
        return entriesEnd == 0;
    }

    public final int compareKey(byte[] otherKey) {
        return Arrays.compareUnsigned(key, 0, keyLength, otherKey, 0, otherKey.length);
    }

    public final byte[] getKey() {
        return Arrays.copyOf(key, keyLength);
    }

    final byte getFirstTrailerByte() {
        return key[keyLength];
    }
}
