package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.storage.rows.CacheBlock.Item;
import java.util.ArrayList;
import java.util.List;

/** How much one {@link CacheBlock} holds, and where a full one is split. */
final class BlockLimits {
    static final int MAX_DIRECTORY_BYTES = 4 << 10;
    static final int MAX_VALUES_BYTES = 28 << 10;

    /** A block of a tree is split at twice these sizes, because a change copies it and a cold row shares its fate. */
    private static final int PART_DIRECTORY_BYTES = 512;

    private static final int PART_VALUES_BYTES = 4 << 10;
    private static final int MIN_PART_ITEM_COUNT = 2;

    private BlockLimits() {}

    static boolean fitsInBlock(byte[] start, byte[] end, List<Row> rows) {
        long directoryBytes = getItemBytes(start) + getItemBytes(end);
        long valuesBytes = 0;
        for (int index = 0; index < rows.size() && directoryBytes <= MAX_DIRECTORY_BYTES; index++) {
            Row row = rows.get(index);
            directoryBytes += getItemBytes(row.key());
            valuesBytes += row.value().length;
        }
        return fitsInBlock(directoryBytes, valuesBytes);
    }

    static boolean fitsInBlock(long directoryBytes, long valuesBytes) {
        return directoryBytes <= MAX_DIRECTORY_BYTES && valuesBytes <= MAX_VALUES_BYTES;
    }

    /** Whether {@code items} are too many for one block of a tree. */
    static boolean needsSplit(List<Item> items) {
        return needsSplit(
                items.size(),
                items.stream().mapToLong(item -> getItemBytes(item.key())).sum(),
                items.stream().mapToLong(item -> item.value().length).sum());
    }

    static boolean needsSplit(int count, long directoryBytes, long valuesBytes) {
        return !fitsInBlock(directoryBytes, valuesBytes)
                || (count >= 2 * MIN_PART_ITEM_COUNT
                        && (directoryBytes > 2 * PART_DIRECTORY_BYTES || valuesBytes > 2 * PART_VALUES_BYTES));
    }

    /** Divides {@code items}, each of which fits a block, into blocks that have room to grow. */
    static List<List<Item>> partitionItems(List<Item> items) {
        List<List<Item>> parts = new ArrayList<>();
        int startIndex = 0;
        long directoryBytes = 0;
        long valuesBytes = 0;
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            boolean isPartFull = Math.min(index - startIndex, items.size() - index) >= MIN_PART_ITEM_COUNT
                    && (directoryBytes > PART_DIRECTORY_BYTES || valuesBytes > PART_VALUES_BYTES);
            if (isPartFull
                    || !fitsInBlock(directoryBytes + getItemBytes(item.key()), valuesBytes + item.value().length)) {
                parts.add(items.subList(startIndex, index));
                startIndex = index;
                directoryBytes = 0;
                valuesBytes = 0;
            }
            directoryBytes += getItemBytes(item.key());
            valuesBytes += item.value().length;
        }
        parts.add(items.subList(startIndex, items.size()));
        return parts;
    }

    private static long getItemBytes(byte[] key) {
        return (long) CacheBlock.SLOT_BYTES + key.length - Keys.TOKEN_LENGTH;
    }
}
