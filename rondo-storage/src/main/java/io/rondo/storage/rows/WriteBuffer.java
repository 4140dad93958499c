package io.rondo.storage.rows;

import static io.rondo.storage.rows.EntryArena.NO_ENTRY;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one loop's writes between two flushes: deleted intervals, and for single keys the last write. A key's entry
 * is always newer than an interval that contains the key.
 *
 * <p>The hash of a token selects a treap, which usually holds that token's keys alone, so a write compares few keys or none.
 * While it is not written, any thread may read it.
 */
final class WriteBuffer implements AutoCloseable {
    /** More than an interval takes on the heap, because a flush also reads the database for each. */
    private static final int BYTES_PER_INTERVAL = 1024;

    private final EntryArena entries;
    private TokenDirectory tokens = new TokenDirectory();
    private DeletedIntervals deletedIntervals = new DeletedIntervals();
    private long intervalBytes;

    WriteBuffer(int usualCapacity, Executor backgroundExecutor) {
        entries = new EntryArena(usualCapacity, backgroundExecutor);
    }

    void apply(Write write) {
        if (write instanceof Write.DeleteInterval interval) {
            deleteInterval(interval.key(), interval.end());
        } else {
            putEntry(write.key(), write instanceof Write.Put put ? put.value() : null);
        }
    }

    /** The page of a span that is a single key, or null if no write affects it. */
    @Nullable
    Page readKey(Span span) {
        byte[] key = span.start();
        int entry = findEntry(entries.getRoot(Keys.getToken(key)), key);
        if (entry == NO_ENTRY) {
            return deletedIntervals.findContaining(key) == null ? null : Page.EMPTY;
        }
        return entries.isDeleted(entry) ? Page.EMPTY : PageBuilder.createKeyPage(span, entries.getValue(entry));
    }

    /** The entries from {@code start} to {@code end}. The cursor is valid until the next write. */
    EntryCursor createCursor(byte[] start, byte[] end, boolean isReversed) {
        return new EntryCursor(entries, tokens, start, end, isReversed);
    }

    TreePrefetcher createPrefetcher() {
        return new TreePrefetcher(entries, tokens);
    }

    boolean affectsKey(byte[] key) {
        return findEntry(entries.getRoot(Keys.getToken(key)), key) != NO_ENTRY
                || deletedIntervals.findContaining(key) != null;
    }

    /** Whether a write affects a key from {@code start} to {@code end}. */
    boolean affectsInterval(byte[] start, byte[] end) {
        return deletedIntervals.intersects(start, end)
                || createCursor(start, end, false).advance();
    }

    EntryArena getArena() {
        return entries;
    }

    DeletedIntervals getDeletedIntervals() {
        return deletedIntervals;
    }

    long getSizeBytes() {
        return entries.getUsedBytes() + intervalBytes;
    }

    void clear() {
        entries.clear();
        tokens = new TokenDirectory();
        deletedIntervals = new DeletedIntervals();
        intervalBytes = 0;
    }

    private void putEntry(byte[] key, byte @Nullable [] value) {
        long token = Keys.getToken(key);
        entries.setRoot(token, putIntoTree(entries.getRoot(token), key, value, false));
    }

    private int findEntry(int root, byte[] key) {
        int entry = root;
        int order;
        while (entry != NO_ENTRY && (order = entries.compareKey(entry, key)) != 0) {
            entry = entries.getChild(entry, order < 0);
        }
        return entry;
    }

    /**
     * Adds or overwrites the entry of {@code key} in a tree, and returns its new root.
     *
     * @param hasToken whether an ancestor has the token of {@code key}. The path to a new entry passes both of its neighbours.
     */
    private int putIntoTree(int root, byte[] key, byte @Nullable [] value, boolean hasToken) {
        if (root == NO_ENTRY) {
            if (!hasToken) {
                tokens.add(Keys.getToken(key));
            }
            return entries.createEntry(key, value);
        }
        int order = entries.compareKey(root, key);
        if (order == 0) {
            entries.setValue(root, value);
            return root;
        }
        boolean isHigh = order < 0;
        int oldChild = entries.getChild(root, isHigh);
        int child = putIntoTree(oldChild, key, value, hasToken || entries.getToken(root) == Keys.getToken(key));
        if (child == oldChild) {
            return root;
        }
        if (getPriority(child) < getPriority(root)) {
            entries.setChild(root, isHigh, child);
            return root;
        }
        entries.setChild(root, isHigh, entries.getChild(child, !isHigh));
        entries.setChild(child, !isHigh, root);
        return child;
    }

    /** Independent of the keys, so that no order of writes unbalances a tree. */
    private static int getPriority(int entry) {
        return HashCommon.murmurHash3(entry);
    }

    private void deleteInterval(byte[] start, byte[] end) {
        TokenCursor cursor = new TokenCursor(tokens, Keys.getToken(start), Keys.getToken(end), false);
        while (cursor.advance()) {
            entries.setRoot(cursor.getToken(), removeEntries(entries.getRoot(cursor.getToken()), start, end));
        }
        deletedIntervals.add(start, end);
        intervalBytes += (long) BYTES_PER_INTERVAL + start.length + end.length;
    }

    /** Removes the keys from {@code start} to {@code end} from a tree and returns its new root. */
    private int removeEntries(int root, byte[] start, byte[] end) {
        if (root == NO_ENTRY) {
            return NO_ENTRY;
        }
        boolean isBelow = entries.compareKey(root, start) < 0;
        if (isBelow || entries.compareKey(root, end) >= 0) {
            entries.setChild(root, isBelow, removeEntries(entries.getChild(root, isBelow), start, end));
            return root;
        }
        return joinTrees(
                trimTree(entries.getChild(root, false), start, false),
                trimTree(entries.getChild(root, true), end, true));
    }

    /** Keeps the keys of a tree that are at or above {@code bound}, or else those below it, and returns its new root. */
    private int trimTree(int root, byte[] bound, boolean keepsHighKeys) {
        if (root == NO_ENTRY) {
            return NO_ENTRY;
        }
        if ((entries.compareKey(root, bound) >= 0) != keepsHighKeys) {
            return trimTree(entries.getChild(root, keepsHighKeys), bound, keepsHighKeys);
        }
        entries.setChild(root, !keepsHighKeys, trimTree(entries.getChild(root, !keepsHighKeys), bound, keepsHighKeys));
        return root;
    }

    private int joinTrees(int lowRoot, int highRoot) {
        if (lowRoot == NO_ENTRY || highRoot == NO_ENTRY) {
            return lowRoot == NO_ENTRY ? highRoot : lowRoot;
        }
        if (getPriority(lowRoot) > getPriority(highRoot)) {
            entries.setChild(lowRoot, true, joinTrees(entries.getChild(lowRoot, true), highRoot));
            return lowRoot;
        }
        entries.setChild(highRoot, false, joinTrees(lowRoot, entries.getChild(highRoot, false)));
        return highRoot;
    }

    @Override
    public void close() {
        entries.close();
    }
}
