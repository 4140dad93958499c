package io.rondo.protocol.replica;

import io.rondo.protocol.host.Cancellation;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads spans in chunks of bounded size, and counts their bytes exactly, whatever the store has cached or flushed. The chunks are
 * of one instant only if nothing is applied to their token meanwhile.
 */
public final class ChunkedRead {
    /** Gets the chunks in order, and then {@link #onEnd} or {@link #onAbort}. */
    public interface Receiver {
        /** A span has one page, unless the read's limit and the span's rows exceed {@link PageSource#MAX_PAGE_BYTES}. */
        default void onPages(List<Page> pages) {}

        /** Whether the span that exceeds the read's limit is read up to its own limits. Otherwise its page ends at the former. */
        default boolean needsWholePages() {
            return false;
        }

        /** The time for which the next chunk must wait, after {@code byteCount} bytes. It is asked again afterwards. */
        default long getDelayMicros(long byteCount) {
            return 0;
        }

        /** If the read has ended early, {@code byteCount} is above its limit. */
        void onEnd(long byteCount);

        /** The read was cancelled, or the rows are damaged or outdated. */
        void onAbort();
    }

    /** The limit for several spans. One span may take all that the read allows. */
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private static final int SCALING_FACTOR = 4;

    private final PageSource source;
    private final Scheduler scheduler;
    private final List<Span> spans;
    private final long maxBytes;
    private final Cancellation cancellation;
    private final Receiver receiver;
    private int nextIndex;

    /** The unread part of the span at {@link #nextIndex}, if that exceeds the largest page. */
    private @Nullable Span remainder;

    private long byteCount;

    public ChunkedRead(
            PageSource source,
            Scheduler scheduler,
            List<Span> spans,
            long maxBytes,
            Cancellation cancellation,
            Receiver receiver) {
        this.source = source;
        this.scheduler = scheduler;
        this.spans = spans;
        this.maxBytes = maxBytes;
        this.cancellation = cancellation;
        this.receiver = receiver;
    }

    public void start() {
        readChunk(spans.size());
    }

    private void readChunk(int maxSpanCount) {
        if (cancellation.isCancelled()) {
            receiver.onAbort();
        } else if (byteCount > maxBytes || nextIndex == spans.size()) {
            receiver.onEnd(byteCount);
        } else {
            long delayMicros = receiver.getDelayMicros(byteCount);
            if (delayMicros > 0) {
                scheduler.schedule(delayMicros, () -> readChunk(maxSpanCount));
                return;
            }
            int spanCount = Math.min(maxSpanCount, spans.size() - nextIndex);
            if (spanCount == 1) {
                readSpan(remainder == null ? spans.get(nextIndex) : remainder);
            } else {
                source.read(
                        spans.subList(nextIndex, nextIndex + spanCount),
                        MAX_CHUNK_BYTES,
                        pages -> onChunk(spanCount, pages));
            }
        }
    }

    private void readSpan(Span span) {
        int targetBytes = receiver.needsWholePages() || maxBytes >= PageSource.MAX_PAGE_BYTES
                ? PageSource.MAX_PAGE_BYTES
                : (int) maxBytes + 1;
        source.readPage(span, targetBytes, page -> {
            remainder = page == null ? null : findRemainder(span, page);
            onChunk(1, page == null ? null : List.of(page));
        });
    }

    /** Null unless {@code page} has ended before a limit of {@code span}. */
    private static @Nullable Span findRemainder(Span span, Page page) {
        Span rest = span.findRemainder(page);
        int rowLimit = span.rowLimit() - page.rows().size();
        long byteLimit = span.byteLimit() - page.byteCount();
        return rest == null || rowLimit <= 0 || byteLimit <= 0
                ? null
                : new Span(rest.start(), rest.end(), rest.isReversed(), rowLimit, (int) byteLimit);
    }

    private void onChunk(int spanCount, @Nullable List<Page> pages) {
        if (pages == null) {
            receiver.onAbort();
        } else if (pages.isEmpty()) {
            scheduler.defer(() -> readChunk(Math.ceilDiv(spanCount, SCALING_FACTOR)));
        } else {
            long chunkBytes = pages.stream().mapToLong(Page::byteCount).sum();
            nextIndex += remainder == null ? spanCount : 0;
            byteCount += chunkBytes;
            receiver.onPages(pages);
            boolean isSmall = remainder == null && chunkBytes <= MAX_CHUNK_BYTES / SCALING_FACTOR;
            scheduler.defer(() -> readChunk(isSmall ? spanCount * SCALING_FACTOR : spanCount));
        }
    }
}
