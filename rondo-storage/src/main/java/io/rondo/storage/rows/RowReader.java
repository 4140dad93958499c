package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one event loop. What memory cannot answer goes to reader threads, and is merged with the overlay when it
 * returns. The instant of a read is therefore that of its callback, and it needs no database snapshot.
 */
final class RowReader {
    /** The reads of a task share two thread wake-ups, but each waits for the disk reads of the others. */
    private static final int MAX_READS_PER_TASK = 8;

    /** A lookup in the database's memory takes 3 µs, so a read of more keys than this leaves them to a reader thread. */
    private static final int MAX_LOOKUPS_ON_LOOP = 32;

    private static final int MAX_PREFETCH_ROWS = 64;
    private static final int MAX_PREFETCH_BYTES = 16 << 10;

    /** Reader threads return reads unstarted while this much waits for the event loop. See journal/read-memory.md. */
    private static final long MAX_UNDELIVERED_BYTES = 8 << 20;

    /** A span with a higher limit runs on the few scan threads, so that not every reader thread loads that much at once. */
    private static final int MAX_LOOKUP_BYTE_LIMIT = 16 << 20;

    private final RowDatabase database;
    private final RowStoreHost host;
    private final int loopIndex;
    private final Overlay overlay;
    private final RowCache cache;
    private final ChangeQueue queue;
    private final Runnable completionListener;
    private final LookupPredictor predictor = new LookupPredictor();
    private final AtomicLong undeliveredBytes = new AtomicLong();
    private final AtomicLongArray readCounts = new AtomicLongArray(ReadSource.values().length);

    /** Oldest first. Finished reads stay until they are first. */
    private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();

    private List<PendingRead> unsubmittedReads = new ArrayList<>();

    private static final class PendingRead {
        final List<SpanRead> spanReads;
        final Consumer<@Nullable List<Page>> callback;
        /** The last change that the database held when the read began. */
        final long writtenSequence;

        /** The spans that need the database next. */
        final List<SpanRead> incompleteReads = new ArrayList<>();

        /** The bytes that the read may still load. Once negative, it ends without pages. */
        long remainingBytes;

        boolean isFinished;

        PendingRead(
                List<SpanRead> spanReads,
                long maxBytes,
                Consumer<@Nullable List<Page>> callback,
                long writtenSequence) {
            this.spanReads = spanReads;
            this.remainingBytes = maxBytes;
            this.callback = callback;
            this.writtenSequence = writtenSequence;
        }
    }

    RowReader(
            RowDatabase database,
            RowStoreHost host,
            int loopIndex,
            Overlay overlay,
            RowCache cache,
            ChangeQueue queue,
            Runnable completionListener) {
        this.database = database;
        this.host = host;
        this.loopIndex = loopIndex;
        this.overlay = overlay;
        this.cache = cache;
        this.queue = queue;
        this.completionListener = completionListener;
    }

    void read(List<Span> spans, long maxBytes, Consumer<@Nullable List<Page>> callback) {
        read(spans, maxBytes, callback, true);
    }

    private void read(
            List<Span> spans, long maxBytes, Consumer<@Nullable List<Page>> callback, boolean isFirstAttempt) {
        // Read before the database is, so that it does not cover a batch that the reads below have missed.
        long writtenSequence = queue.getWrittenSequence();
        List<Page> pages = new ArrayList<>(spans.size());
        List<SpanRead> spanReads = null;
        for (Span span : spans) {
            SpanRead spanRead = span.end() == null ? null : new SpanRead(span);
            Page page = spanRead == null
                    ? readKey(span, isFirstAttempt, spans.size() <= MAX_LOOKUPS_ON_LOOP)
                    : readInterval(spanRead, isFirstAttempt);
            if (page != null && spanReads == null) {
                pages.add(page);
                continue;
            }
            if (spanReads == null) {
                spanReads = new ArrayList<>(spans.size());
                for (int i = 0; i < pages.size(); i++) {
                    spanReads.add(createSpanRead(spans.get(i), pages.get(i)));
                }
            }
            spanReads.add(page == null && spanRead != null ? spanRead : createSpanRead(span, page));
        }
        if (spanReads == null) {
            callback.accept(needsDamagedKey(spans::get, pages) ? null : pages);
        } else if (isFirstAttempt && shouldPrefetch(spans)) {
            prefetchToken(spans, maxBytes, callback, writtenSequence);
        } else {
            startRead(new PendingRead(spanReads, maxBytes, callback, writtenSequence));
        }
    }

    private boolean needsDamagedKey(IntFunction<Span> getSpan, List<Page> pages) {
        KeyIntervals damage = database.getDamage();
        for (int index = 0; !damage.isEmpty() && index < pages.size(); index++) {
            if (damage.intersects(SpanRead.getCoveredSpan(getSpan.apply(index), pages.get(index)))) {
                return true;
            }
        }
        return false;
    }

    private boolean shouldPrefetch(List<Span> spans) {
        long token = spans.getFirst().getFirstToken();
        for (Span span : spans) {
            if (span.getFirstToken() != token || span.getLastToken() != token) {
                return false;
            }
        }
        return cache.shouldPrefetch(token);
    }

    /** Caches all rows of the token of {@code spans}, which costs about two lookups, and then reads them again. */
    private void prefetchToken(
            List<Span> spans, long maxBytes, Consumer<@Nullable List<Page>> callback, long writtenSequence) {
        long token = spans.getFirst().getFirstToken();
        Span tokenSpan = new Span(
                Keys.getTokenStart(token), Keys.getTokenEnd(token), false, MAX_PREFETCH_ROWS, MAX_PREFETCH_BYTES);
        Consumer<@Nullable List<Page>> continuation = pages -> {
            if (pages != null && pages.getFirst().isTruncated()) {
                cache.markLarge(token);
            }
            read(spans, maxBytes, callback, false);
        };
        startRead(new PendingRead(List.of(new SpanRead(tokenSpan)), Long.MAX_VALUE, continuation, writtenSequence));
    }

    private void startRead(PendingRead read) {
        pendingReads.add(read);
        continueRead(read);
    }

    private static SpanRead createSpanRead(Span span, @Nullable Page page) {
        SpanRead read = new SpanRead(span);
        if (page != null) {
            read.addPage(page);
        }
        return read;
    }

    private @Nullable Page readKey(Span span, boolean isFirstAttempt, boolean mayUseDatabase) {
        Page page = cache.readKey(span);
        if (page != null) {
            if (isFirstAttempt) {
                countRead(ReadSource.ROW_CACHE);
            }
            return page;
        }
        if (!mayUseDatabase) {
            return null;
        }
        Overlay.Entry entry = overlay.find(span.start());
        page = entry == null ? readKeyFromMemory(span) : PageBuilder.createKeyPage(span, entry.value());
        if (page != null) {
            countRead(ReadSource.MEMORY);
            cache.fill(span, page);
        }
        return page;
    }

    private @Nullable Page readKeyFromMemory(Span span) {
        if (!predictor.shouldAttempt(span.start())) {
            return null;
        }
        Page page = database.readKeyFromMemory(span);
        predictor.recordAttempt(span.start(), page != null);
        return page;
    }

    private @Nullable Page readInterval(SpanRead read, boolean isFirstAttempt) {
        if (SpanRead.isEmpty(read.getSpan())) {
            return Page.EMPTY;
        }
        Page page = cache.readInterval(read);
        if (page != null && isFirstAttempt) {
            countRead(ReadSource.ROW_CACHE);
        }
        return page;
    }

    private void continueRead(PendingRead read) {
        read.incompleteReads.clear();
        if (read.remainingBytes < 0) {
            finishRead(read, List.of());
            return;
        }
        List<Page> pages = new ArrayList<>(read.spanReads.size());
        for (SpanRead spanRead : read.spanReads) {
            Page page = spanRead.merge(overlay, read.writtenSequence);
            if (page == null) {
                read.incompleteReads.add(spanRead);
                countRead(ReadSource.FILES);
            } else {
                pages.add(page);
            }
        }
        if (!read.incompleteReads.isEmpty()) {
            scheduleRead(read);
            return;
        }
        for (int i = 0; i < pages.size(); i++) {
            SpanRead spanRead = read.spanReads.get(i);
            if (spanRead.hasReadDatabase()) {
                cache.fill(spanRead.getSpan(), pages.get(i));
            }
        }
        finishRead(read, pages);
    }

    private void finishRead(PendingRead read, List<Page> pages) {
        read.isFinished = true;
        while (!pendingReads.isEmpty() && pendingReads.getFirst().isFinished) {
            pendingReads.removeFirst();
        }
        read.callback.accept(needsDamagedKey(index -> read.spanReads.get(index).getSpan(), pages) ? null : pages);
        read.spanReads.forEach(SpanRead::releaseRows);
    }

    /** Collects the reads of one iteration of the event loop. A scan of many tokens is slow, and goes alone. */
    private void scheduleRead(PendingRead read) {
        Span span = read.incompleteReads.getFirst().getSpan();
        if (span.getFirstToken() != span.getLastToken()
                || (span.byteLimit() > MAX_LOOKUP_BYTE_LIMIT && span.byteLimit() != Span.UNLIMITED)) {
            host.executeScan(() -> readDatabase(List.of(read)));
            return;
        }
        unsubmittedReads.add(read);
        if (unsubmittedReads.size() == 1) {
            host.executeOnLoop(loopIndex, this::submitReads);
        } else if (unsubmittedReads.size() == MAX_READS_PER_TASK) {
            submitReads();
        }
    }

    private void submitReads() {
        List<PendingRead> reads = unsubmittedReads;
        if (!reads.isEmpty()) {
            unsubmittedReads = new ArrayList<>();
            host.executeLookup(() -> readDatabase(reads));
        }
    }

    /** Runs on a reader thread, which owns {@code reads} until it returns them to the event loop. */
    private void readDatabase(List<PendingRead> reads) {
        long loadedBytes = 0;
        try {
            for (PendingRead read : reads) {
                if (undeliveredBytes.get() + loadedBytes > MAX_UNDELIVERED_BYTES) {
                    break;
                }
                for (int i = 0; i < read.incompleteReads.size() && read.remainingBytes >= 0; i++) {
                    SpanRead spanRead = read.incompleteReads.get(i);
                    Page page = database.readPage(spanRead.createRequest());
                    long pageBytes = Row.countBytes(page.rows());
                    loadedBytes += pageBytes;
                    read.remainingBytes -= pageBytes;
                    if (read.remainingBytes >= 0) {
                        spanRead.addPage(page);
                    }
                }
            }
        } catch (IOException e) {
            host.onFailure(e);
            return;
        }
        long deliveredBytes = loadedBytes;
        undeliveredBytes.addAndGet(deliveredBytes);
        host.executeOnLoop(loopIndex, () -> {
            undeliveredBytes.addAndGet(-deliveredBytes);
            reads.forEach(this::continueRead);
            completionListener.run();
        });
    }

    /** The last change that the database holds and that no pending read can have missed there. */
    long getRemovableSequence() {
        return pendingReads.isEmpty() ? queue.getWrittenSequence() : pendingReads.getFirst().writtenSequence;
    }

    private void countRead(ReadSource source) {
        readCounts.setRelease(source.ordinal(), readCounts.getPlain(source.ordinal()) + 1);
    }

    long getReadCount(ReadSource source) {
        return readCounts.get(source.ordinal());
    }
}
