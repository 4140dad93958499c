package io.rondo.protocol.read;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SnapshotQuery;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.host.RowSnapshot;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The snapshots that this engine holds for {@link SnapshotQuery}s. One that its reader has abandoned expires. */
final class OpenSnapshots {
    /** A reader starts at once, so a snapshot without a read is that of a hedged or retransmitted request. */
    private static final int UNREAD_TIMEOUT_DIVISOR = 3;

    /** Between two reads, a reader waits for its turn at low priority. */
    private static final int IDLE_TIMEOUT_FACTOR = 4;

    private static final class Entry {
        final long id;
        final RowSnapshot rows;
        Scheduler.Timer expiry = Scheduler.Timer.NONE;

        Entry(long id, RowSnapshot rows) {
            this.id = id;
            this.rows = rows;
        }
    }

    private final Identity self;
    private final Scheduler scheduler;
    private final long requestTimeoutMicros;
    private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();

    OpenSnapshots(Identity self, Scheduler scheduler, long requestTimeoutMicros) {
        this.self = self;
        this.scheduler = scheduler;
        this.requestTimeoutMicros = requestTimeoutMicros;
    }

    /** Returns the ID of the snapshot, which no other incarnation of this engine uses. */
    long addSnapshot(RowSnapshot rows) {
        Entry entry = new Entry(self.createRequestId(), rows);
        entries.put(entry.id, entry);
        scheduleExpiry(entry, requestTimeoutMicros / UNREAD_TIMEOUT_DIVISOR);
        return entry.id;
    }

    /** Reads or closes a snapshot. */
    void runQuery(SnapshotQuery query, Callback<ReadResult> callback) {
        Entry entry = entries.get(query.getSnapshotId());
        if (entry == null) {
            callback.onFailure(Failure.TIMEOUT);
        } else if (query.kind() == SnapshotQuery.Kind.CLOSE) {
            closeSnapshot(entry);
            callback.onSuccess(new ReadResult(List.of(), 0, 0));
        } else {
            scheduleExpiry(entry, IDLE_TIMEOUT_FACTOR * requestTimeoutMicros);
            readNextSpan(
                    entry.rows,
                    query.spans(),
                    Math.min(query.maxBytes(), PageSource.MAX_PAGE_BYTES),
                    new ArrayList<>(),
                    callback);
        }
    }

    private static void readNextSpan(
            RowSnapshot rows, List<Span> spans, int maxBytes, List<Page> pages, Callback<ReadResult> callback) {
        Span span = spans.get(pages.size());
        rows.readPage(
                new Span(span.start(), span.end(), span.isReversed(), span.rowLimit(), Span.UNLIMITED),
                maxBytes,
                page -> {
                    if (page == null) {
                        callback.onFailure(Failure.TIMEOUT);
                        return;
                    }
                    pages.add(page);
                    if (page.isTruncated() || pages.size() == spans.size()) {
                        callback.onSuccess(new ReadResult(pages, 0, 0));
                    } else {
                        readNextSpan(rows, spans, (int) (maxBytes - page.byteCount()), pages, callback);
                    }
                });
    }

    private void scheduleExpiry(Entry entry, long delayMicros) {
        entry.expiry.cancel();
        entry.expiry = scheduler.schedule(delayMicros, () -> closeSnapshot(entry));
    }

    private void closeSnapshot(Entry entry) {
        entries.remove(entry.id);
        entry.expiry.cancel();
        entry.rows.close();
    }
}
