package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.index.Entry;
import io.rondo.cql.index.EntryReference;
import io.rondo.cql.index.IndexLayout;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The table rows that one read has for some entries of an index. Those before the first entry whose row it has not read can be returned. */
final class IndexedRows {
    private final ReadResult result;
    private final List<Row> matchingRows = new ArrayList<>();
    private final List<EntryReference> staleEntries = new ArrayList<>(0);
    private int coveredCount;
    private int matchCount;
    private int totalMatchCount;
    private long matchBytes;

    /** @param spans those of {@code result}, which may lack the pages of the last ones */
    IndexedRows(
            IndexLayout layout,
            List<EntryReference> references,
            List<Span> spans,
            ReadResult result,
            ClockGaps gaps,
            boolean readsStaticRows) {
        this.result = result;
        Map<byte[], Page> pagesByKey = new TreeMap<>(Keys.ORDER);
        for (int index = 0; index < result.pages().size(); index++) {
            pagesByKey.put(spans.get(index).start(), result.pages().get(index));
        }
        byte[] lastStaticKey = null;
        boolean isCovered = true;
        for (EntryReference reference : references) {
            Page page = pagesByKey.get(reference.rowKey());
            if (page == null) {
                isCovered = false;
                continue;
            }
            coveredCount += isCovered ? 1 : 0;
            Row row = page.rows().isEmpty() ? null : page.rows().getFirst();
            Entry entry =
                    row == null ? null : layout.createEntry(row.key(), row.value(), result.committedMicros(), gaps);
            if (row == null || entry == null || !entry.hasKey(reference.entryKey())) {
                staleEntries.add(reference);
                continue;
            }
            totalMatchCount++;
            matchBytes += page.byteCount();
            if (!isCovered) {
                continue;
            }
            if (readsStaticRows && !Arrays.equals(lastStaticKey, getStaticKey(row.key()))) {
                lastStaticKey = getStaticKey(row.key());
                List<Row> staticRows =
                        requireNonNull(pagesByKey.get(lastStaticKey)).rows();
                matchBytes += staticRows.isEmpty() ? 0 : staticRows.getFirst().value().length;
                // An empty row replaces the static cells of the previous chunk.
                matchingRows.add(
                        staticRows.isEmpty()
                                ? new Row(
                                        lastStaticKey, StoredRow.decodeAll(null).encode())
                                : staticRows.getFirst());
            }
            matchingRows.add(row);
            matchCount++;
        }
    }

    /** The spans of the rows of {@code references}, in key order. */
    static List<Span> createSpans(List<EntryReference> references, boolean readsStaticRows) {
        List<Span> spans = new ArrayList<>(references.size());
        for (EntryReference reference : references) {
            spans.add(Span.ofKey(reference.rowKey()));
            if (readsStaticRows) {
                spans.add(Span.ofKey(getStaticKey(reference.rowKey())));
            }
        }
        Span.sortAndDeduplicate(spans);
        return spans;
    }

    /** The number of leading entries whose rows have been read. */
    int getCoveredCount() {
        return coveredCount;
    }

    /** The number of those rows that have the value. */
    int getMatchCount() {
        return matchCount;
    }

    /** The number of all rows that have been read and have the value. */
    int getTotalMatchCount() {
        return totalMatchCount;
    }

    /** The stored size of those. */
    long getMatchBytes() {
        return matchBytes;
    }

    List<EntryReference> getStaleEntries() {
        return staleEntries;
    }

    /** Returns false if {@code builder} is full before the last row. */
    boolean addTo(ResultBuilder builder) {
        return matchingRows.stream().allMatch(row -> builder.add(row, result));
    }

    private static byte[] getStaticKey(byte[] rowKey) {
        return Partition.ofKey(rowKey).getKey(Slice.STATIC_ROW.start());
    }
}
