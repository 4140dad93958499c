package io.rondo.storage.rows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one block of a {@link CachedToken}: items in key order. In a leaf, flags say whether an item's key has a
 * row, whether that is known, and whether the gap up to the next item is known to be empty. The cache can therefore
 * hold single rows and slices, and answer that a row does not exist.
 *
 * <pre>
 * block  = header:4 slot:4* keySuffix* value*
 * header = wasLoadedWhole:1 isInner:1 itemCount:14 directoryLength:16   in bits
 * slot   = flags:3 keyEnd:13 valueEnd:16                              in bits
 * </pre>
 *
 * The directory is the slots and the key suffixes. Values are apart from it, so that a search reads few cache lines.
 */
final class CacheBlock {
    record Item(int flags, byte[] key, byte[] value) {}

    private static final int DIRECTORY_OFFSET = Integer.BYTES;
    static final int SLOT_BYTES = Integer.BYTES;

    /** As many as {@link Keys#compare} may read before a key. */
    private static final int PADDING_BYTES = Long.BYTES;

    private static final int LOADED_WHOLE_FLAG = 1 << 31;
    private static final int INNER_FLAG = 1 << 30;
    private static final int ITEM_COUNT_SHIFT = 16;
    private static final int LENGTH_MASK = 0xFFFF;

    private static final int MAX_LINEAR_SEARCH_COUNT = 4;

    private static final int KEY_END_SHIFT = 16;
    private static final int KEY_KNOWN = 1 << 29;
    private static final int HAS_ROW = 1 << 30;
    private static final int GAP_KNOWN = 1 << 31;
    private static final int FLAGS = KEY_KNOWN | HAS_ROW | GAP_KNOWN;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final CacheArena arena;
    /** A copy of the block's directory, after {@link #PADDING_BYTES}. */
    private final byte[] directory = new byte[PADDING_BYTES + BlockLimits.MAX_DIRECTORY_BYTES];

    private final ByteBuf newSlots = Unpooled.buffer(BlockLimits.MAX_DIRECTORY_BYTES);
    private final ByteBuf newKeys = Unpooled.buffer(BlockLimits.MAX_DIRECTORY_BYTES);
    private final ByteBuf newValues = Unpooled.buffer(BlockLimits.MAX_VALUES_BYTES);

    private long token;
    private long id;
    private boolean isChild;
    private boolean hasBlock;

    /** Whether the fields describe what the arena has for {@link #id}. The keys of a command then share one lookup. */
    private boolean isCurrent;

    private boolean isInner;
    private boolean wasLoadedWhole;
    private int itemCount;
    private int directoryLength;

    CacheBlock(CacheArena arena) {
        this.arena = arena;
    }

    /** Points this view at the root of {@code newToken}, and returns whether the cache has it. A missing block is an empty leaf. */
    boolean loadRoot(long newToken) {
        return loadBlock(newToken, newToken, false);
    }

    boolean loadChild(long newToken, long childId) {
        return loadBlock(newToken, childId, true);
    }

    private boolean loadBlock(long newToken, long newId, boolean isChildId) {
        if (isCurrent && id == newId && isChild == isChildId && token == newToken) {
            return hasBlock;
        }
        isCurrent = true;
        token = newToken;
        id = newId;
        isChild = isChildId;
        hasBlock = arena.selectBlock(id, isChild);
        int header = hasBlock ? arena.readInt(0) : 0;
        wasLoadedWhole = (header & LOADED_WHOLE_FLAG) != 0;
        isInner = (header & INNER_FLAG) != 0;
        itemCount = (header & ~(LOADED_WHOLE_FLAG | INNER_FLAG)) >>> ITEM_COUNT_SHIFT;
        directoryLength = header & LENGTH_MASK;
        if (hasBlock) {
            arena.readBytes(DIRECTORY_OFFSET, directory, PADDING_BYTES, directoryLength);
        }
        return hasBlock;
    }

    /** Call after the arena has dropped blocks other than through this view. */
    void invalidateView() {
        isCurrent = false;
    }

    /** Whether loading the token whole would add nothing: that was done, or the token is too large. */
    boolean wasLoadedWhole() {
        return wasLoadedWhole;
    }

    /** The view must be loaded again before its next use. */
    void markLoadedWhole() {
        if (hasBlock) {
            arena.writeInt(0, arena.readInt(0) | LOADED_WHOLE_FLAG);
            wasLoadedWhole = true;
        } else {
            forgetItems();
        }
    }

    boolean isInner() {
        return isInner;
    }

    int getItemCount() {
        return itemCount;
    }

    /** The block must exist. */
    void markUsed() {
        arena.markUsed();
    }

    /** Makes this an empty leaf. The view must be loaded again before its next use. */
    void forgetItems() {
        wasLoadedWhole = true;
        isInner = false;
        clearNewBlock();
        storeNewBlock();
    }

    /** {@code item} may be -1. */
    private int getSlot(int item) {
        return item < 0 ? 0 : (int) INT.get(directory, PADDING_BYTES + item * SLOT_BYTES);
    }

    /** The offset in {@link #directory}. {@code item} may be the number of items. */
    private int getKeyOffset(int item) {
        return PADDING_BYTES + itemCount * SLOT_BYTES + ((getSlot(item - 1) & ~FLAGS) >>> KEY_END_SHIFT);
    }

    /** The offset in the block. {@code item} may be the number of items. */
    private int getValueOffset(int item) {
        return DIRECTORY_OFFSET + directoryLength + (getSlot(item - 1) & LENGTH_MASK);
    }

    private int getSuffixLength(int item) {
        return getKeyOffset(item + 1) - getKeyOffset(item);
    }

    int getValueLength(int item) {
        return getValueOffset(item + 1) - getValueOffset(item);
    }

    /** The index of the first item at or above {@code key}, or the number of items. */
    int findItem(byte[] key) {
        int low = 0;
        int high = itemCount;
        // The few derived rows follow all rows of tables.
        int lastLinearIndex = Keys.isDerived(key) ? itemCount - MAX_LINEAR_SEARCH_COUNT : itemCount;
        while (low < high) {
            int middle = high > lastLinearIndex ? high - 1 : (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareKey(int item, byte[] key) {
        int keyOffset = getKeyOffset(item);
        return Keys.compare(directory, keyOffset, getKeyOffset(item + 1) - keyOffset, key, Keys.TOKEN_LENGTH);
    }

    boolean isItemAt(int item, byte[] key) {
        return item < itemCount && compareKey(item, key) == 0;
    }

    boolean isKeyKnown(int item) {
        return (getSlot(item) & KEY_KNOWN) != 0;
    }

    boolean hasRow(int item) {
        return (getSlot(item) & HAS_ROW) != 0;
    }

    /** Whether no row exists strictly between {@code item}, which may be -1, and the next item. */
    boolean isGapKnown(int item) {
        return (getSlot(item) & GAP_KNOWN) != 0;
    }

    byte[] getKey(int item) {
        int suffixOffset = getKeyOffset(item);
        int suffixLength = getKeyOffset(item + 1) - suffixOffset;
        byte[] key = Keys.allocate(token, suffixLength);
        System.arraycopy(directory, suffixOffset, key, Keys.TOKEN_LENGTH, suffixLength);
        return key;
    }

    byte[] getValue(int item) {
        byte[] value = new byte[getValueLength(item)];
        arena.readBytes(getValueOffset(item), value, 0, value.length);
        return value;
    }

    long getChildId(int item) {
        return arena.readBigEndianLong(getValueOffset(item));
    }

    List<Item> listItems() {
        clearNewBlock();
        copyItems(0, itemCount);
        return listNewItems();
    }

    /** Overwrites the value of {@code item}, if it has a row and the block has space. The values after it move if the length differs. */
    boolean tryOverwriteValue(int item, byte[] value) {
        if (!hasRow(item)) {
            return false;
        }
        int growthBytes = value.length - getValueLength(item);
        if (growthBytes != 0 && !tryMoveValues(item + 1, growthBytes)) {
            return false;
        }
        arena.writeBytes(getValueOffset(item), value, 0, value.length);
        return true;
    }

    /** Moves the values from that of {@code firstItem}, which may be the number of items, by {@code distanceBytes}. */
    private boolean tryMoveValues(int firstItem, int distanceBytes) {
        int endOffset = getValueOffset(itemCount);
        if ((long) endOffset + distanceBytes > arena.getBlockCapacity()
                || needsSeveralBlocks(itemCount, directoryLength, endOffset - getValueOffset(0) + distanceBytes)) {
            return false;
        }
        int startOffset = getValueOffset(firstItem);
        arena.moveBytes(startOffset, startOffset + distanceBytes, endOffset - startOffset);
        for (int item = firstItem - 1; item < itemCount; item++) {
            int slot = getSlot(item) + distanceBytes;
            INT.set(directory, PADDING_BYTES + item * SLOT_BYTES, slot);
        }
        arena.writeBytes(DIRECTORY_OFFSET, directory, PADDING_BYTES, itemCount * SLOT_BYTES);
        return true;
    }

    private boolean needsSeveralBlocks(int count, int directoryBytes, int valuesBytes) {
        return isChild
                ? BlockLimits.needsSplit(count, directoryBytes, valuesBytes)
                : !BlockLimits.fitsInBlock(directoryBytes, valuesBytes);
    }

    /** Makes all keys up to {@code key} unknown, itself included. The view must be loaded again before its next use. */
    void forgetThrough(byte[] key) {
        int endItem = findItem(key);
        endItem += isItemAt(endItem, key) ? 1 : 0;
        if (endItem == 0) {
            return;
        }
        int suffixLength = key.length - Keys.TOKEN_LENGTH;
        if (endItem == 1 && !isKeyKnown(0) && getSuffixLength(0) == suffixLength) {
            System.arraycopy(key, Keys.TOKEN_LENGTH, directory, getKeyOffset(0), suffixLength);
            arena.writeBytes(DIRECTORY_OFFSET + itemCount * SLOT_BYTES, key, Keys.TOKEN_LENGTH, suffixLength);
            return;
        }
        clearNewBlock();
        addItem(getSlot(endItem - 1) & GAP_KNOWN, key);
        copyItems(endItem, itemCount);
        if (!BlockLimits.fitsInBlock(getNewDirectoryLength(), newValues.writerIndex())) {
            forgetItems();
        } else {
            storeNewBlock();
        }
    }

    /**
     * As {@link CachedToken#replaceInterval}, within this leaf. If the result needs several blocks, it changes nothing and returns
     * their items. The view must be loaded again before its next use.
     */
    @Nullable
    List<Item> replaceInterval(byte[] start, byte[] end, List<Row> rows) {
        if (!BlockLimits.fitsInBlock(start, end, rows)) {
            forgetItems();
            return null;
        }
        buildNewBlock(start, end, rows);
        if (needsSeveralBlocks(newSlots.writerIndex() / SLOT_BYTES, getNewDirectoryLength(), newValues.writerIndex())) {
            return listNewItems();
        }
        storeNewBlock();
        return null;
    }

    /** Replaces the contents by {@code items}, which must fit. The view must be loaded again before its next use. */
    void storeItems(List<Item> items, boolean areChildren) {
        clearNewBlock();
        for (Item item : items) {
            newValues.writeBytes(item.value());
            addItem(item.flags(), item.key());
        }
        if (hasBlock) {
            arena.removeBlock();
            hasBlock = false;
        }
        wasLoadedWhole = true;
        isInner = areChildren;
        storeNewBlock();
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
                addItem(KEY_KNOWN | gapFlag, start);
            }
        }
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            newValues.writeBytes(row.value());
            addItem(KEY_KNOWN | HAS_ROW | (i == rows.size() - 1 ? lastGapFlag : GAP_KNOWN), row.key());
        }
        if (isLastGapKnown && !isEndGapKnown && !hasItemAtEnd) {
            addItem(0, end);
        }
        copyItems(endItem, itemCount);
    }

    private static boolean isSuccessor(byte[] successor, byte[] key) {
        return successor.length == key.length + 1
                && successor[key.length] == 0
                && Arrays.equals(successor, 0, key.length, key, 0, key.length);
    }

    private void clearNewBlock() {
        newSlots.clear();
        newKeys.clear();
        newValues.clear();
    }

    private int getNewDirectoryLength() {
        return newSlots.writerIndex() + newKeys.writerIndex();
    }

    private List<Item> listNewItems() {
        List<Item> items = new ArrayList<>();
        while (newSlots.isReadable()) {
            int slot = newSlots.readIntLE();
            byte[] key = Keys.allocate(token, ((slot & ~FLAGS) >>> KEY_END_SHIFT) - newKeys.readerIndex());
            byte[] value = new byte[(slot & LENGTH_MASK) - newValues.readerIndex()];
            newKeys.readBytes(key, Keys.TOKEN_LENGTH, key.length - Keys.TOKEN_LENGTH);
            newValues.readBytes(value);
            items.add(new Item(slot & FLAGS, key, value));
        }
        return items;
    }

    /** Adds an item whose value, if it has one, was just written. */
    private void addItem(int flags, byte[] key) {
        newKeys.writeBytes(key, Keys.TOKEN_LENGTH, key.length - Keys.TOKEN_LENGTH);
        newSlots.writeIntLE(flags | getNewEnds());
    }

    /** A slot without flags that ends where the new keys and values do. */
    private int getNewEnds() {
        return (newKeys.writerIndex() << KEY_END_SHIFT) + newValues.writerIndex();
    }

    private void copyItems(int firstItem, int endItem) {
        if (firstItem == endItem) {
            return;
        }
        int slotIncrease = getNewEnds() - (getSlot(firstItem - 1) & ~FLAGS);
        for (int item = firstItem; item < endItem; item++) {
            newSlots.writeIntLE(getSlot(item) + slotIncrease);
        }
        newKeys.writeBytes(directory, getKeyOffset(firstItem), getKeyOffset(endItem) - getKeyOffset(firstItem));
        int valuesLength = getValueOffset(endItem) - getValueOffset(firstItem);
        newValues.ensureWritable(valuesLength);
        arena.readBytes(getValueOffset(firstItem), newValues.array(), newValues.writerIndex(), valuesLength);
        newValues.writerIndex(newValues.writerIndex() + valuesLength);
    }

    private void storeNewBlock() {
        isCurrent = false;
        int slotsLength = newSlots.writerIndex();
        int newDirectoryLength = getNewDirectoryLength();
        int blockLength = DIRECTORY_OFFSET + newDirectoryLength + newValues.writerIndex();
        if (!hasBlock) {
            arena.allocateBlock(id, isChild, blockLength);
        } else if (blockLength > arena.getBlockCapacity()) {
            // A block that has grown by a little is likely to do so again.
            int spareBytes = blockLength < 2 * arena.getBlockCapacity() ? blockLength / (isChild ? 4 : 16) : 0;
            arena.removeBlock();
            arena.allocateBlock(id, isChild, Math.min(blockLength + spareBytes, CacheArena.MAX_CAPACITY));
        }
        arena.writeInt(
                0,
                (wasLoadedWhole ? LOADED_WHOLE_FLAG : 0)
                        | (isInner ? INNER_FLAG : 0)
                        | ((slotsLength / SLOT_BYTES) << ITEM_COUNT_SHIFT)
                        | newDirectoryLength);
        arena.writeBytes(DIRECTORY_OFFSET, newSlots.array(), 0, slotsLength);
        arena.writeBytes(DIRECTORY_OFFSET + slotsLength, newKeys.array(), 0, newKeys.writerIndex());
        arena.writeBytes(DIRECTORY_OFFSET + newDirectoryLength, newValues.array(), 0, newValues.writerIndex());
    }
}
