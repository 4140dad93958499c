package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.storage.rows.CacheBlock.Item;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor in what the cache knows about one token. That is one {@link CacheBlock}, the root, until it overflows and
 * becomes a B-tree. The items of an inner block hold the lowest key and the ID of each child.
 *
 * <p>Any block can be evicted. A missing child counts as a leaf that knows nothing, and no ID is reused, so the descendants of
 * a missing block stay unreachable. See journal/large-token-cache.md.
 */
final class CachedToken {
    /** Leaves never merge. An interval that passes this many without a row is cheaper to cache anew. */
    static final int MAX_SKIPPED_LEAF_COUNT = 32;

    private final CacheBlock block;

    /** The IDs of the blocks below the root, down to the current one. */
    private final LongArrayList path = new LongArrayList();

    private long token;
    private long lastChildId;
    private byte @Nullable [] leafStart;
    private byte @Nullable [] leafEnd;

    CachedToken(CacheArena arena) {
        block = new CacheBlock(arena);
    }

    /** The block at the cursor. */
    CacheBlock getBlock() {
        return block;
    }

    boolean isAtRoot() {
        return path.isEmpty();
    }

    /** Moves to the root of {@code newToken}, and returns whether the cache has one. */
    boolean seekRoot(long newToken) {
        token = newToken;
        path.clear();
        leafStart = null;
        leafEnd = null;
        return block.loadRoot(newToken);
    }

    /** Moves to the leaf of {@code key}, and returns whether the cache has its token. */
    boolean seekKey(byte[] key) {
        return seekLeaf(key, false, false);
    }

    /** Like {@link #seekKey}, for the keys above {@code boundary} or below it. It also finds the bounds of the leaf. */
    boolean seekBoundary(byte[] boundary, boolean isBelow) {
        return seekLeaf(boundary, isBelow, true);
    }

    private boolean seekLeaf(byte[] key, boolean isBelow, boolean needsBounds) {
        boolean hasRoot = seekRoot(Keys.getToken(key));
        while (block.isInner()) {
            block.markUsed();
            int item = block.findItem(key);
            item = Math.max(0, !isBelow && block.isItemAt(item, key) ? item : item - 1);
            if (needsBounds) {
                leafStart = block.getKey(item);
                leafEnd = item + 1 < block.getItemCount() ? block.getKey(item + 1) : leafEnd;
            }
            path.add(block.getChildId(item));
            block.loadChild(token, path.topLong());
        }
        return hasRoot;
    }

    /** {@code start} itself, unless the leaf of {@link #seekBoundary} starts above it. */
    byte[] clampStart(byte[] start) {
        return leafStart == null ? start : Keys.max(start, leafStart);
    }

    /** {@code end} itself, unless the leaf of {@link #seekBoundary} ends below it. */
    byte[] clampEnd(byte[] end) {
        return leafEnd == null ? end : Keys.min(end, leafEnd);
    }

    /**
     * Records that {@code rows}, in ascending order, are all the rows from {@code start} to the higher {@code end} of the same
     * token. A leaf whose share of them fits no block forgets everything. The cursor must be moved before its next use.
     */
    void replaceInterval(byte[] start, byte[] end, List<Row> rows) {
        byte[] from = start;
        int rowIndex = 0;
        for (int skippedCount = 0; Keys.ORDER.compare(from, end) < 0; skippedCount++) {
            if (skippedCount == MAX_SKIPPED_LEAF_COUNT) {
                forgetToken();
                replaceInterval(start, end, rows);
                return;
            }
            seekBoundary(from, false);
            byte[] to = clampEnd(end);
            int firstIndex = rowIndex;
            while (rowIndex < rows.size()
                    && Keys.ORDER.compare(rows.get(rowIndex).key(), to) < 0) {
                rowIndex++;
                skippedCount = 0;
            }
            List<Item> items = block.replaceInterval(from, to, rows.subList(firstIndex, rowIndex));
            if (items != null) {
                // The last item can mark the end of the leaf, and must not become a separator.
                byte[] bound = leafEnd;
                items.removeIf(item -> bound != null && Keys.ORDER.compare(item.key(), bound) >= 0);
                splitBlock(items, false);
            }
            from = to;
        }
    }

    private void forgetToken() {
        seekRoot(token);
        block.forgetItems();
    }

    /** Replaces the current block by several that hold {@code items}. The root keeps its position, and becomes their parent. */
    private void splitBlock(List<Item> items, boolean isInner) {
        List<List<Item>> parts = BlockLimits.partitionItems(items);
        if (isAtRoot() && isInner && parts.size() == items.size()) {
            forgetToken(); // The keys are so long that no block holds two.
            return;
        }
        List<Item> entries = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            boolean keepsId = index == 0 && !isAtRoot();
            long id = keepsId ? path.topLong() : ++lastChildId;
            block.loadChild(token, id);
            block.storeItems(parts.get(index), isInner);
            if (!keepsId) {
                byte[] key = index == 0
                        ? Keys.getTokenStart(token)
                        : parts.get(index).getFirst().key();
                entries.add(new Item(
                        0, key, ByteBuffer.allocate(Long.BYTES).putLong(id).array()));
            }
        }
        if (isAtRoot()) {
            block.loadRoot(token);
            storeInnerBlock(entries);
        } else if (!entries.isEmpty()) {
            addToParent(entries);
        }
    }

    /** Storing the children may have evicted the parent. */
    private void addToParent(List<Item> entries) {
        path.popLong();
        if (isAtRoot() ? block.loadRoot(token) : block.loadChild(token, path.topLong())) {
            List<Item> items = block.listItems();
            items.addAll(block.findItem(entries.getFirst().key()), entries);
            storeInnerBlock(items);
        }
    }

    private void storeInnerBlock(List<Item> items) {
        if (BlockLimits.needsSplit(items)) {
            splitBlock(items, true);
        } else {
            block.storeItems(items, true);
        }
    }
}
