package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's recently read rows. Every write passes through it, so it is always current, and a hit needs neither
 * the overlay nor the database. Spans over several tokens, which scans and catch-up read, bypass it.
 */
final class RowCache implements AutoCloseable {
    private final CacheArena arena;
    private final CachedToken cached;

    RowCache(long maxBytes, Executor backgroundExecutor) {
        arena = new CacheArena(maxBytes, backgroundExecutor);
        cached = new CachedToken(arena);
    }

    /** The page of a span that is a single key, or null if the cache does not know it. */
    @Nullable
    Page readKey(Span span) {
        byte[] key = span.start();
        if (!cached.load(Keys.getToken(key))) {
            return null;
        }
        int item = cached.findItem(key);
        boolean hasItem = cached.isItemAt(item, key);
        if (!isKeyKnown(item, hasItem)) {
            return null;
        }
        Page page = PageBuilder.createKeyPage(span, hasItem && cached.hasRow(item) ? cached.getValue(item) : null);
        cached.postponeEviction();
        return page;
    }

    private boolean isKeyKnown(int item, boolean hasItem) {
        return hasItem ? cached.isKeyKnown(item) : cached.isGapKnown(item - 1);
    }

    /**
     * Returns the page of {@code read}, whose span is a non-empty interval. If the cache knows only the beginning of
     * the page, adds that to {@code read} and returns null. The database is thus not searched again for the tombstones
     * at the head of a queue.
     */
    @Nullable
    Page readInterval(SpanRead read) {
        Span span = read.getSpan();
        if (span.getFirstToken() != span.getLastToken() || !cached.load(span.getFirstToken())) {
            return null;
        }
        byte[] end = SpanRead.getEnd(span);
        PageBuilder page = new PageBuilder(span);
        byte[] boundary =
                span.isReversed() ? readBackward(span.start(), end, page) : readForward(span.start(), end, page);
        if (boundary != null) {
            read.addRows(page.build().rows(), boundary);
            return null;
        }
        cached.postponeEviction();
        return page.build();
    }

    /** Adds rows to {@code page}, and returns the first unknown key, or null if the page is complete. */
    private byte @Nullable [] readForward(byte[] start, byte[] end, PageBuilder page) {
        int firstItem = cached.findItem(start);
        if (!isKeyKnown(firstItem, cached.isItemAt(firstItem, start))) {
            return start;
        }
        int endItem = cached.findItem(end);
        for (int item = firstItem; item < endItem; item++) {
            if (!cached.isKeyKnown(item)) {
                return cached.getKey(item);
            }
            if (addRow(item, page)) {
                return null;
            }
            if (!cached.isGapKnown(item)) {
                return Keys.getSuccessor(cached.getKey(item));
            }
        }
        return null;
    }

    /** Adds rows to {@code page}, and returns the exclusive upper bound of the unknown keys, or null if complete. */
    private byte @Nullable [] readBackward(byte[] start, byte[] end, PageBuilder page) {
        int firstItem = cached.findItem(start);
        int endItem = cached.findItem(end);
        int item = endItem - 1;
        for (; item >= firstItem && cached.isGapKnown(item) && cached.isKeyKnown(item); item--) {
            if (addRow(item, page)) {
                return null;
            }
        }
        if (item < firstItem && isKeyKnown(firstItem, cached.isItemAt(firstItem, start))) {
            return null;
        }
        return item == endItem - 1 ? end : cached.getKey(item + 1);
    }

    /** Adds the row of {@code item}, if it has one, and returns whether the page is full. */
    private boolean addRow(int item, PageBuilder page) {
        if (cached.hasRow(item)) {
            page.add(new Row(cached.getKey(item), cached.getValue(item)));
        }
        return page.isFull();
    }

    /** Stores the current page of {@code span}. Absent keys are not stored: the Bloom filters answer for them. */
    void fill(Span span, Page page) {
        if (span.getFirstToken() != span.getLastToken()
                || (span.end() == null && page.rows().isEmpty())) {
            return;
        }
        Span covered = SpanRead.getCoveredSpan(span, page);
        cached.load(span.getFirstToken());
        cached.replaceInterval(
                covered.start(),
                SpanRead.getEnd(covered),
                span.isReversed() ? page.rows().reversed() : page.rows());
    }

    /**
     * Whether a miss should load all rows of {@code token}. That warms the cache with fewer reads, but once the cache
     * is full, it displaces rows that are more likely to be read.
     */
    boolean shouldPrefetch(long token) {
        return !arena.isFull() && !(cached.load(token) && cached.isLarge());
    }

    /** Stops the prefetching of {@code token}. */
    void markLarge(long token) {
        cached.load(token);
        cached.markLarge();
    }

    void removeTokens(long firstToken, long lastToken) {
        arena.removeBlocks(firstToken, lastToken);
    }

    /** Loads a token once for consecutive writes that leave its block's layout unchanged. */
    void apply(List<Write> writes) {
        boolean isLoaded = false;
        long loadedToken = 0;
        for (Write write : writes) {
            long token = Keys.getToken(write.key());
            if (write instanceof Write.DeleteInterval interval && Keys.getToken(interval.end()) != token) {
                arena.removeBlocks(token, Keys.getToken(interval.end()));
                isLoaded = false;
            } else {
                isLoaded = ((isLoaded && token == loadedToken) || cached.load(token)) && applyToLoadedToken(write);
                loadedToken = token;
            }
        }
    }

    /** Returns whether the view of the token is still valid. */
    private boolean applyToLoadedToken(Write write) {
        byte[] key = write.key();
        if (write instanceof Write.DeleteInterval interval) {
            cached.replaceInterval(key, interval.end(), List.of());
            return false;
        }
        byte[] value = write instanceof Write.Put put ? put.value() : null;
        int item = cached.findItem(key);
        boolean hasItem = cached.isItemAt(item, key);
        if (!isKeyKnown(item, hasItem) || (hasItem && value != null && cached.tryOverwriteValue(item, value))) {
            return true;
        }
        cached.replaceInterval(key, Keys.getSuccessor(key), value == null ? List.of() : List.of(new Row(key, value)));
        return false;
    }

    @Override
    public void close() {
        arena.close();
    }
}
