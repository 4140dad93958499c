package io.rondo.cql.index;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Limits;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;

/** Adds to the buffered writes of a command those of the entries of its rows. */
final class IndexUpdate {
    /** The distinct indexed values of one request. Release 0.7.0 also counts the former owners of its unique values. */
    static final int MAX_INDEX_TOKENS = 2 * Limits.MAX_REQUEST_PARTITIONS;

    /** Bounds the result. Further stale entries remain until a query or the sweep of the index finds them. */
    private static final int MAX_STALE_BYTES = 4 << 20;

    private final WriteBuffer buffer;
    private final EntryEditor editor;
    private final List<EntryReference> staleEntries = new ArrayList<>(0);
    private long entryBytes;
    private long staleBytes;

    IndexUpdate(WriteBuffer buffer, EntryEditor editor) {
        this.buffer = buffer;
        this.editor = editor;
    }

    /** Throws a {@link CqlException} if the writes violate a unique index or a limit. */
    void updateEntries(List<IndexLayout> layouts) {
        NavigableSet<byte[]> changedKeys = buffer.collectChangedKeys();
        for (IndexLayout layout : layouts) {
            // All deletions come first, so that a unique value can move between the rows of the request.
            List<Entry> newEntries = new ArrayList<>();
            for (byte[] key : changedKeys) {
                if (layout.isRowKey(key)) {
                    compareEntries(layout, key, newEntries);
                }
            }
            newEntries.forEach(entry -> putEntry(layout, entry));
        }
        Limits.check(
                "number of indexed values that the request writes",
                editor.getNeededKeys().stream()
                        .filter(key ->
                                layouts.stream().anyMatch(layout -> layout.isEntryKey(key) || !layout.isRelease08()))
                        .mapToLong(Keys::getToken)
                        .distinct()
                        .count(),
                MAX_INDEX_TOKENS);
    }

    /** Those that the writes have made obsolete, and that the command could not delete. */
    List<EntryReference> getStaleEntries() {
        return staleEntries;
    }

    /** An unchanged entry is not written: it exists, or the build has yet to reach its row. */
    private void compareEntries(IndexLayout layout, byte[] rowKey, List<Entry> newEntries) {
        Entry before = editor.createEntry(layout, rowKey, buffer.findInitialRow(rowKey));
        Entry after = editor.createEntry(layout, rowKey, buffer.get(rowKey));
        boolean hasSameKey = before != null && after != null && after.hasKey(before.key());
        if (before != null
                && !hasSameKey
                && !editor.tryDeleteEntry(layout, before.toReference())
                && staleBytes < MAX_STALE_BYTES) {
            staleEntries.add(before.toReference());
            staleBytes += before.key().length + rowKey.length;
        }
        if (after != null
                && !hasSameKey
                && layout.getIndex().isUnique()
                && layout.getIndex().isIncomplete(0)) {
            throw layout.getIndex().createIncompleteError();
        }
        if (after != null
                && !(hasSameKey && Arrays.equals(requireNonNull(before).value(), after.value()))) {
            entryBytes += after.key().length + after.value().length;
            Limits.check("size in bytes of the written index entries", entryBytes, Limits.MAX_REQUEST_BYTES);
            newEntries.add(after);
        }
    }

    private void putEntry(IndexLayout layout, Entry entry) {
        if (editor.putEntry(layout, entry) != null) {
            throw invalid("The write violates the unique %s, because another row has %s; nothing was applied"
                    .formatted(layout, editor.formatValue(layout, entry.rowKey())));
        }
    }
}
