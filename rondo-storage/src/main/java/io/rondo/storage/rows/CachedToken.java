package io.rondo.storage.rows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable view of what the cache knows about one token: items in key order. Flags say whether an item's key has a
 * row, whether that is known, and whether the gap up to the next item is known to be empty. The cache can therefore
 * hold single rows, slices, and the head of a large partition, and answer that a row does not exist.
 *
 * <pre>
 * block = header:4 item* value*
 * item  = flags:1 suffixLength:2 valueLength:2 keySuffix
 * </pre>
 *
 * The header holds the length of the items, and whether the token is too large to cache whole. Values are apart
 * from the items so that a search reads few cache lines.
 */
final class CachedToken {
    private static final int MAX_DIRECTORY_BYTES = 4 << 10;
    private static final int MAX_VALUES_BYTES = 28 << 10;
    private static final int DIRECTORY_OFFSET = Integer.BYTES;
    private static final int ITEM_HEADER_BYTES = 5;
    private static final int MAX_ITEMS = MAX_DIRECTORY_BYTES / ITEM_HEADER_BYTES;

    private static final int LARGE_TOKEN_FLAG = 1 << 16;

    private static final int KEY_KNOWN = 1;
    private static final int HAS_ROW = 2;
    private static final int GAP_KNOWN = 4;

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private final CacheArena arena;
    private final byte[] directory = new byte[MAX_DIRECTORY_BYTES];
    /** Each item's offset in the directory, and the directory's length last. */
    private final int[] itemOffsets = new int[MAX_ITEMS + 1];
    /** Each item's value offset in the block, and the block's length last. */
    private final int[] valueOffsets = new int[MAX_ITEMS + 1];

    private final ByteBuf newDirectory = Unpooled.buffer(MAX_DIRECTORY_BYTES);
    private final ByteBuf newValues = Unpooled.buffer(MAX_VALUES_BYTES);

    private long token;
    private boolean hasBlock;
    private boolean isLarge;
    private int itemCount;

    CachedToken(CacheArena arena) {
        this.arena = arena;
    }

    /** Points this view at {@code newToken} and returns whether the cache knows anything about it. */
    boolean load(long newToken) {
        token = newToken;
        hasBlock = arena.selectBlock(newToken);
        int header = hasBlock ? arena.readInt(0) : 0;
        int directoryLength = header & ~LARGE_TOKEN_FLAG;
        isLarge = header != directoryLength;
        if (hasBlock) {
            arena.readBytes(DIRECTORY_OFFSET, directory, 0, directoryLength);
        }
        int item = 0;
        int itemOffset = 0;
        int valueOffset = DIRECTORY_OFFSET + directoryLength;
        for (; itemOffset < directoryLength; item++) {
            itemOffsets[item] = itemOffset;
            valueOffsets[item] = valueOffset;
            valueOffset += (char) CHAR.get(directory, itemOffset + 3);
            itemOffset += ITEM_HEADER_BYTES + (char) CHAR.get(directory, itemOffset + 1);
        }
        itemOffsets[item] = itemOffset;
        valueOffsets[item] = valueOffset;
        itemCount = item;
        return hasBlock;
    }

    boolean isLarge() {
        return isLarge;
    }

    /** Records that the token is too large to cache whole. The view must be loaded again before its next use. */
    void markLarge() {
        isLarge = true;
        clearNewBlock();
        copyItems(0, itemCount);
        storeNewBlock();
    }

    /** The index of the first item at or above {@code key}, or the number of items. */
    int findItem(byte[] key) {
        int low = 0;
        int high = itemCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareKey(int item, byte[] key) {
        return Arrays.compareUnsigned(
                directory,
                itemOffsets[item] + ITEM_HEADER_BYTES,
                itemOffsets[item + 1],
                key,
                Keys.TOKEN_LENGTH,
                key.length);
    }

    boolean isItemAt(int item, byte[] key) {
        return item < itemCount && compareKey(item, key) == 0;
    }

    boolean isKeyKnown(int item) {
        return (directory[itemOffsets[item]] & KEY_KNOWN) != 0;
    }

    boolean hasRow(int item) {
        return (directory[itemOffsets[item]] & HAS_ROW) != 0;
    }

    /** Whether no row exists strictly between {@code item}, which may be -1, and the next item. */
    boolean isGapKnown(int item) {
        return item >= 0 && (directory[itemOffsets[item]] & GAP_KNOWN) != 0;
    }

    byte[] getKey(int item) {
        int suffixOffset = itemOffsets[item] + ITEM_HEADER_BYTES;
        int suffixLength = itemOffsets[item + 1] - suffixOffset;
        byte[] key = Keys.allocate(token, suffixLength);
        System.arraycopy(directory, suffixOffset, key, Keys.TOKEN_LENGTH, suffixLength);
        return key;
    }

    byte[] getValue(int item) {
        byte[] value = new byte[valueOffsets[item + 1] - valueOffsets[item]];
        arena.readBytes(valueOffsets[item], value, 0, value.length);
        return value;
    }

    /** Overwrites the value of {@code item} if it has a row with a value of the same length. */
    boolean tryOverwriteValue(int item, byte[] value) {
        if (!hasRow(item) || value.length != valueOffsets[item + 1] - valueOffsets[item]) {
            return false;
        }
        arena.writeBytes(valueOffsets[item], value, value.length);
        return true;
    }

    /** Moves the block to the new end of the ring if it is old. The view must be loaded again before its next use. */
    void postponeEviction() {
        if (arena.isBlockOld()) {
            clearNewBlock();
            copyItems(0, itemCount);
            removeBlock();
            storeNewBlock();
        }
    }

    /**
     * Records that {@code rows}, in ascending order, are all the rows from {@code start} to the higher {@code end}. If
     * the block would be too large, it keeps only this interval, or nothing. The view must be loaded again before its
     * next use.
     */
    void replaceInterval(byte[] start, byte[] end, List<Row> rows) {
        if (!fitsInBlock(start, end, rows)) {
            itemCount = 0;
            markLarge();
            return;
        }
        buildNewBlock(start, end, rows);
        if (newDirectory.writerIndex() > MAX_DIRECTORY_BYTES || newValues.writerIndex() > MAX_VALUES_BYTES) {
            itemCount = 0;
            isLarge = true;
            buildNewBlock(start, end, rows);
        }
        storeNewBlock();
    }

    private static boolean fitsInBlock(byte[] start, byte[] end, List<Row> rows) {
        long directoryBytes = getItemBytes(start) + getItemBytes(end);
        long valuesBytes = 0;
        for (Row row : rows) {
            directoryBytes += getItemBytes(row.key());
            valuesBytes += row.value().length;
        }
        return directoryBytes <= MAX_DIRECTORY_BYTES && valuesBytes <= MAX_VALUES_BYTES;
    }

    private static long getItemBytes(byte[] key) {
        return (long) ITEM_HEADER_BYTES + key.length - Keys.TOKEN_LENGTH;
    }

    private void buildNewBlock(byte[] start, byte[] end, List<Row> rows) {
        int firstItem = findItem(start);
        int endItem = findItem(end);
        byte[] lastKey = rows.isEmpty() ? start : rows.getLast().key();
        boolean hasItemAtEnd = isItemAt(endItem, end);
        boolean isEndGapKnown = isGapKnown(endItem - 1);
        // If end is the successor of the last key, the gap after that key lies outside the interval.
        boolean isLastGapKnown = isEndGapKnown || !isSuccessor(end, lastKey);
        int lastGapFlag = isLastGapKnown ? GAP_KNOWN : 0;

        clearNewBlock();
        copyItems(0, firstItem);
        if (rows.isEmpty() || !Arrays.equals(rows.getFirst().key(), start)) {
            int gapFlag = rows.isEmpty() ? lastGapFlag : GAP_KNOWN;
            if (gapFlag == 0 || !isGapKnown(firstItem - 1)) {
                addItem(KEY_KNOWN | gapFlag, start, 0);
            }
        }
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            addItem(
                    KEY_KNOWN | HAS_ROW | (i == rows.size() - 1 ? lastGapFlag : GAP_KNOWN),
                    row.key(),
                    row.value().length);
            newValues.writeBytes(row.value());
        }
        if (isLastGapKnown && !isEndGapKnown && !hasItemAtEnd) {
            addItem(0, end, 0);
        }
        copyItems(endItem, itemCount);
    }

    private static boolean isSuccessor(byte[] successor, byte[] key) {
        return successor.length == key.length + 1
                && successor[key.length] == 0
                && Arrays.equals(successor, 0, key.length, key, 0, key.length);
    }

    private void clearNewBlock() {
        newDirectory.clear();
        newValues.clear();
    }

    private void addItem(int flags, byte[] key, int valueLength) {
        int suffixLength = key.length - Keys.TOKEN_LENGTH;
        newDirectory.writeByte(flags).writeShortLE(suffixLength).writeShortLE(valueLength);
        newDirectory.writeBytes(key, Keys.TOKEN_LENGTH, suffixLength);
    }

    private void copyItems(int firstItem, int endItem) {
        if (firstItem == endItem) {
            return;
        }
        newDirectory.writeBytes(directory, itemOffsets[firstItem], itemOffsets[endItem] - itemOffsets[firstItem]);
        int valuesLength = valueOffsets[endItem] - valueOffsets[firstItem];
        newValues.ensureWritable(valuesLength);
        arena.readBytes(valueOffsets[firstItem], newValues.array(), newValues.writerIndex(), valuesLength);
        newValues.writerIndex(newValues.writerIndex() + valuesLength);
    }

    private void storeNewBlock() {
        int directoryLength = newDirectory.writerIndex();
        int blockLength = DIRECTORY_OFFSET + directoryLength + newValues.writerIndex();
        if (!hasBlock) {
            arena.allocateBlock(token, blockLength);
        } else if (blockLength > arena.getBlockCapacity()) {
            arena.removeBlock();
            // A block that has grown once is likely to grow again.
            arena.allocateBlock(token, blockLength + blockLength / 16);
        }
        arena.writeInt(0, isLarge ? directoryLength | LARGE_TOKEN_FLAG : directoryLength);
        arena.writeBytes(DIRECTORY_OFFSET, newDirectory.array(), directoryLength);
        arena.writeBytes(DIRECTORY_OFFSET + directoryLength, newValues.array(), newValues.writerIndex());
    }

    private void removeBlock() {
        if (hasBlock) {
            arena.removeBlock();
            hasBlock = false;
        }
    }
}
