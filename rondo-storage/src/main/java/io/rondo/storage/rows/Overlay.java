package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a sequence of changes: deleted intervals, and for single keys the last write. A key's entry is
 * always newer than an interval that contains the key.
 */
final class Overlay {
    /** The last write to a key. A null value means that the key is deleted. */
    record Entry(byte[] key, byte @Nullable [] value, long sequence) {}

    /** One tree for each token bucket, so that a search compares few keys. */
    @SuppressWarnings("unchecked")
    private final @Nullable TreeMap<byte[], Entry>[] trees =
            (@Nullable TreeMap<byte[], Entry>[]) new TreeMap<?, ?>[TokenBuckets.COUNT];

    /** For each tree, the sequence of the last entry that was put into it. */
    private final long[] lastSequences = new long[TokenBuckets.COUNT];

    private final DeletedIntervals deletedIntervals = new DeletedIntervals();

    /** The newest changes, which only a query moves into the trees. While the row cache answers every read, none does. */
    private final ArrayDeque<Change> unindexedChanges = new ArrayDeque<>();

    void add(Change change) {
        unindexedChanges.add(change);
    }

    private void indexChanges() {
        while (!unindexedChanges.isEmpty()) {
            indexChange(unindexedChanges.remove());
        }
    }

    private void indexChange(Change change) {
        for (Write write : change.writes()) {
            switch (write) {
                case Write.Put put -> putEntry(new Entry(put.key(), put.value(), change.sequence()));
                case Write.Delete delete -> putEntry(new Entry(delete.key(), null, change.sequence()));
                case Write.DeleteInterval interval -> deleteInterval(interval, change.sequence());
            }
        }
    }

    private void putEntry(Entry entry) {
        int bucket = getBucket(entry.key());
        TreeMap<byte[], Entry> tree = trees[bucket];
        if (tree == null) {
            tree = new TreeMap<>(Keys.ORDER);
            trees[bucket] = tree;
        }
        tree.put(entry.key(), entry);
        lastSequences[bucket] = entry.sequence();
    }

    private void deleteInterval(Write.DeleteInterval interval, long sequence) {
        for (int bucket = getBucket(interval.key()); bucket <= getBucket(interval.end()); bucket++) {
            TreeMap<byte[], Entry> tree = trees[bucket];
            if (tree != null) {
                tree.subMap(interval.key(), interval.end()).clear();
            }
        }
        deletedIntervals.add(interval.key(), interval.end(), sequence);
    }

    /** Removes what remains of the changes up to {@code sequence}. Most trees are dropped whole, without a visit. */
    void removeThrough(long sequence) {
        while (!unindexedChanges.isEmpty() && unindexedChanges.element().sequence() <= sequence) {
            unindexedChanges.remove();
        }
        deletedIntervals.removeThrough(sequence);
        for (int bucket = 0; bucket < trees.length; bucket++) {
            TreeMap<byte[], Entry> tree = trees[bucket];
            if (tree == null) {
                continue;
            }
            if (lastSequences[bucket] <= sequence) {
                trees[bucket] = null;
            } else {
                tree.values().removeIf(entry -> entry.sequence() <= sequence);
            }
        }
    }

    /** The state of {@code key}, or null if no change affects it. */
    @Nullable
    Entry find(byte[] key) {
        indexChanges();
        TreeMap<byte[], Entry> tree = trees[getBucket(key)];
        Entry entry = tree == null ? null : tree.get(key);
        if (entry != null) {
            return entry;
        }
        DeletedIntervals.Interval interval = deletedIntervals.findContaining(key);
        return interval == null ? null : new Entry(key, null, interval.sequence());
    }

    DeletedIntervals getDeletedIntervals() {
        indexChanges();
        return deletedIntervals;
    }

    /** Visits every entry in key order. */
    void forEachEntry(Consumer<Entry> action) {
        indexChanges();
        for (TreeMap<byte[], Entry> tree : trees) {
            if (tree != null) {
                tree.forEach((_, entry) -> action.accept(entry));
            }
        }
    }

    /** The entries from the start of {@code span} to {@code end}, in the direction of {@code span}. */
    Iterator<Entry> iterateEntries(Span span, byte[] end) {
        indexChanges();
        return new EntryIterator(span.start(), end, span.isReversed());
    }

    private static int getBucket(byte[] key) {
        return TokenBuckets.getBucket(Keys.getToken(key));
    }

    private final class EntryIterator implements Iterator<Entry> {
        private final byte[] start;
        private final byte[] end;
        private final boolean isReversed;
        private int lowBucket;
        private int highBucket;
        private Iterator<Entry> entries = Collections.emptyIterator();

        EntryIterator(byte[] start, byte[] end, boolean isReversed) {
            this.start = start;
            this.end = end;
            this.isReversed = isReversed;
            lowBucket = getBucket(start);
            highBucket = getBucket(end);
        }

        @Override
        public boolean hasNext() {
            while (!entries.hasNext() && lowBucket <= highBucket) {
                TreeMap<byte[], Entry> tree = trees[isReversed ? highBucket-- : lowBucket++];
                if (tree != null) {
                    NavigableMap<byte[], Entry> interval = tree.subMap(start, true, end, false);
                    entries = (isReversed ? interval.descendingMap() : interval)
                            .values()
                            .iterator();
                }
            }
            return entries.hasNext();
        }

        @Override
        public Entry next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return entries.next();
        }
    }
}
