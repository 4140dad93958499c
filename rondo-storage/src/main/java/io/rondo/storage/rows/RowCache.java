package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's recently read rows. Every write passes through it, so it is always current, and a hit needs neither
 * the write buffers nor the database. Spans over several tokens, which scans and catch-up read, bypass it.
 *
 * <p>Of a token's {@linkplain Keys#WRITE_ONCE_KIND write-once} rows it keeps only the highest key, to know that later ones are absent.
 */
final class RowCache implements AutoCloseable {
    /** With so few slots, a token keeps its count only if it has several percent of the uses. */
    private static final int RECENT_TOKEN_COUNT = 64;

    private static final int BUSY_USE_COUNT = 8;

    /** Several times the number of requests in flight. */
    private static final int DELEGATED_TOKEN_COUNT = 4096;

    /** About the number of files that have a token in use. Loading it whole reads them all, and loading a row only one. */
    private static final int MIN_ITEMS_FOR_WHOLE_LOAD = 8;

    private final TokenCounts uncachedUses = new TokenCounts(RECENT_TOKEN_COUNT, BUSY_USE_COUNT);
    private final TokenCounts delegatedTokens = new TokenCounts(DELEGATED_TOKEN_COUNT, 1);
    private final SharedValues sharedValues = new SharedValues();
    private final CacheArena arena;
    private final CachedToken cached;

    /** The block at the cursor of {@link #cached}. */
    private final CacheBlock block;

    private boolean isDataLarge;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    RowCache(long maxBytes, Executor backgroundExecutor) {
        arena = new CacheArena(maxBytes, backgroundExecutor);
        cached = new CachedToken(arena);
        block = cached.getBlock();
    }

    /** The page of {@code span}, or null if the cache does not know all of it. */
    @Nullable
    Page read(Span span) {
        if (span.end() == null) {
            return readKey(span);
        }
        PageBuilder page = new PageBuilder(span);
        return readInterval(span, page) == null ? page.build() : null;
    }

    /** The page of a span that is a single key, or null if the cache does not know it. */
    @Nullable
    Page readKey(Span span) {
        byte[] key = span.start();
        if (!cached.seekKey(key)) {
            return null;
        }
        int item = block.findItem(key);
        boolean hasItem = block.isItemAt(item, key);
        if (!isKeyKnown(item, hasItem)) {
            return null;
        }
        Page page = PageBuilder.createKeyPage(
                span, hasItem && block.hasRow(item) ? sharedValues.getValue(key, block, item) : null);
        block.markUsed();
        return page;
    }

    private boolean isKeyKnown(int item, boolean hasItem) {
        return hasItem ? block.isKeyKnown(item) : block.isGapKnown(item - 1);
    }

    /** Adds the first rows of an interval to {@code page}. Returns the boundary where they end, or null if it is complete. */
    byte @Nullable [] readInterval(Span span, PageBuilder page) {
        byte[] end = SpanRead.getEnd(span);
        if (Keys.ORDER.compare(span.start(), end) >= 0) {
            return null;
        }
        byte[] boundary = SpanRead.getFirstBoundary(span);
        if (span.getFirstToken() != span.getLastToken()) {
            return boundary;
        }
        for (int skippedCount = 0;
                skippedCount <= CachedToken.MAX_SKIPPED_LEAF_COUNT && cached.seekBoundary(boundary, span.isReversed());
                skippedCount++) {
            int rowCount = page.getRowCount();
            byte[] nextBoundary = span.isReversed() ? cached.clampStart(span.start()) : cached.clampEnd(end);
            byte[] unknownBoundary = span.isReversed()
                    ? readBackward(nextBoundary, boundary, page)
                    : readForward(boundary, nextBoundary, page);
            if (unknownBoundary != null) {
                return unknownBoundary;
            }
            block.markUsed();
            if (page.isFull() || Arrays.equals(nextBoundary, span.isReversed() ? span.start() : end)) {
                return null;
            }
            boundary = nextBoundary;
            skippedCount = page.getRowCount() > rowCount ? 0 : skippedCount;
        }
        return boundary;
    }

    /** Adds rows to {@code page}, and returns the first unknown key, or null if the page is complete. */
    private byte @Nullable [] readForward(byte[] start, byte[] end, PageBuilder page) {
        int firstItem = block.findItem(start);
        if (!isKeyKnown(firstItem, block.isItemAt(firstItem, start))) {
            return start;
        }
        int endItem = block.findItem(end);
        for (int item = firstItem; item < endItem; item++) {
            if (!block.isKeyKnown(item)) {
                return block.getKey(item);
            }
            if (addRow(item, page)) {
                return null;
            }
            if (!block.isGapKnown(item)) {
                byte[] boundary = Keys.getSuccessor(block.getKey(item));
                return Arrays.equals(boundary, end) ? null : boundary;
            }
        }
        return null;
    }

    /** Adds rows to {@code page}, and returns the exclusive upper bound of the unknown keys, or null if complete. */
    private byte @Nullable [] readBackward(byte[] start, byte[] end, PageBuilder page) {
        int firstItem = block.findItem(start);
        int endItem = block.findItem(end);
        int item = endItem - 1;
        for (; item >= firstItem && block.isGapKnown(item) && block.isKeyKnown(item); item--) {
            if (addRow(item, page)) {
                return null;
            }
        }
        if (item < firstItem && isKeyKnown(firstItem, block.isItemAt(firstItem, start))) {
            return null;
        }
        return item == endItem - 1 ? end : block.getKey(item + 1);
    }

    /** Adds the row of {@code item}, if it has one, and returns whether the page is full. */
    private boolean addRow(int item, PageBuilder page) {
        if (block.hasRow(item)) {
            page.add(new Row(block.getKey(item), block.getValue(item)));
        }
        return page.isFull();
    }

    /** Stores the current page of {@code span}. Absent keys are not stored: the Bloom filters answer for them. */
    void fill(Span span, Page page) {
        if (span.getFirstToken() != span.getLastToken()
                || (span.end() == null && page.rows().isEmpty())
                || isDelegated(span.getFirstToken())) {
            return;
        }
        if (page.rows().size() > 1 && !BlockLimits.fitsInBlock(span.start(), SpanRead.getEnd(span), page.rows())) {
            // That spares the next read the deleted keys before the first row.
            fill(span, new Page(page.rows().subList(0, 1), true));
            return;
        }
        Span covered = SpanRead.getCoveredSpan(span, page);
        List<Row> rows = span.isReversed() ? page.rows().reversed() : page.rows();
        int lastIndex = rows.size() - 1;
        while (lastIndex >= 0 && !Keys.isWriteOnce(rows.get(lastIndex).key())) {
            lastIndex--;
        }
        if (lastIndex < 0) {
            cached.replaceInterval(covered.start(), SpanRead.getEnd(covered), rows);
        } else if (span.end() != null) {
            byte[] writeOnceKey = rows.get(lastIndex).key();
            cached.replaceInterval(writeOnceKey, SpanRead.getEnd(covered), rows.subList(lastIndex + 1, rows.size()));
            cached.seekKey(writeOnceKey);
            block.forgetThrough(writeOnceKey);
        }
    }

    /**
     * Whether a miss should load all rows of {@code token}, which takes fewer reads than loading them one by one. If memory is
     * scarce, that waits until single rows have cost as many reads, because the token may soon be evicted again.
     */
    boolean shouldLoadWhole(long token) {
        cached.seekRoot(token);
        return !block.wasLoadedWhole()
                && (!isMemoryScarce() || block.getItemCount() >= MIN_ITEMS_FOR_WHOLE_LOAD)
                && !isDelegated(token);
    }

    private boolean isMemoryScarce() {
        return isDataLarge || arena.isFull();
    }

    /** Says that the rows are certain not to fit, so that the cache is selective before it is full. */
    void setDataLarge(boolean isLarge) {
        isDataLarge = isLarge;
    }

    /** Whether {@code spans} would evict other rows, and their token is not so busy that every replica should serve it. */
    boolean shouldDelegateRead(List<Span> spans) {
        for (int index = 0; isMemoryScarce() && index < spans.size(); index++) {
            Span span = spans.get(index);
            if (!Keys.isWriteOnce(span.start()) && !knowsBeginning(span)) {
                delegatedTokens.reset(span.getFirstToken());
                uncachedUses.increment(span.getFirstToken());
                return !uncachedUses.isSaturated(span.getFirstToken());
            }
        }
        return false;
    }

    /** Keeps the rows of {@code token} out of the cache, until {@link #shouldDelegateRead} next finds it uncached. */
    void markDelegated(long token) {
        delegatedTokens.increment(token);
    }

    private boolean isDelegated(long token) {
        return isMemoryScarce() && delegatedTokens.isSaturated(token);
    }

    private boolean knowsBeginning(Span span) {
        byte[] boundary = span.end() == null ? span.start() : SpanRead.getFirstBoundary(span);
        boolean isBelow = span.end() != null && span.isReversed();
        if (!(isBelow ? cached.seekBoundary(boundary, true) : cached.seekKey(boundary))) {
            return false;
        }
        int item = block.findItem(boundary);
        boolean hasItem = block.isItemAt(item, boundary);
        return span.end() == null
                ? isKeyKnown(item, hasItem)
                : block.isGapKnown(hasItem && !span.isReversed() ? item : item - 1);
    }

    void markLoadedWhole(long token) {
        cached.seekRoot(token);
        block.markLoadedWhole();
    }

    /** See {@link io.rondo.protocol.host.RowStore#prefetchTokens}. */
    void prefetchTokens(long[] tokens, int count) {
        loadedSum = arena.prefetchRoots(tokens, count);
    }

    /** Leaves part of the cache's memory to others. */
    void setUnusedBytes(long unusedBytes) {
        arena.setUnusedBytes(unusedBytes);
        block.invalidateView();
    }

    void removeTokens(long firstToken, long lastToken) {
        arena.removeBlocks(firstToken, lastToken);
        sharedValues.clear();
        block.invalidateView();
    }

    /** Returns false if, apart from write-once rows, the writes only replace rows that exist. */
    boolean apply(List<Write> writes) {
        boolean mayAddRows = false;
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            long token = Keys.getToken(write.key());
            if (write instanceof Write.DeleteInterval interval && Keys.getToken(interval.end()) != token) {
                removeTokens(token, Keys.getToken(interval.end()));
                mayAddRows = true;
            } else {
                sharedValues.apply(token, write);
                mayAddRows |= !(cached.seekKey(write.key()) && applyToLoadedToken(write));
            }
        }
        return mayAddRows;
    }

    /** {@link #block} must be the leaf of the written key. Returns whether {@code write} replaces a cached row, or is write-once. */
    private boolean applyToLoadedToken(Write write) {
        byte[] key = write.key();
        if (write instanceof Write.DeleteInterval interval) {
            cached.replaceInterval(key, interval.end(), List.of());
            return false;
        }
        if (Keys.isWriteOnce(key)) {
            block.forgetThrough(key);
            return true;
        }
        byte[] value = write instanceof Write.Put put ? put.value() : null;
        int item = block.findItem(key);
        boolean hasItem = block.isItemAt(item, key);
        if (!isKeyKnown(item, hasItem)) {
            return false;
        }
        boolean replacesRow = value != null && hasItem && block.hasRow(item);
        if (value == null || !hasItem || !block.tryOverwriteValue(item, value)) {
            cached.replaceInterval(
                    key, Keys.getSuccessor(key), value == null ? List.of() : List.of(new Row(key, value)));
        }
        return replacesRow;
    }

    @Override
    public void close() {
        arena.close();
    }
}
