package io.rondo.protocol.replica;

import io.rondo.protocol.host.Cancellation;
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
        default void onPages(List<Page> pages) {}

        /** The time for which the next chunk must wait, after {@code byteCount} bytes. It is asked again afterwards. */
        default long getDelayMicros(long byteCount) {
            return 0;
        }

        /** If the read has ended early, {@code byteCount} is above its limit. */
        void onEnd(long byteCount);

        /** The read was cancelled, or the rows are damaged or outdated. */
        void onAbort();
    }

    /** A single span is read whatever its size. */
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private static final int SCALING_FACTOR = 4;

    private final FilteredRead.Source source;
    private final Scheduler scheduler;
    private final List<Span> spans;
    private final long maxBytes;
    private final Cancellation cancellation;
    private final Receiver receiver;
    private int nextIndex;
    private long byteCount;

    public ChunkedRead(
            FilteredRead.Source source,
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
            source.read(
                    spans.subList(nextIndex, nextIndex + spanCount),
                    spanCount == 1 ? Long.MAX_VALUE : MAX_CHUNK_BYTES,
                    pages -> onChunk(spanCount, pages));
        }
    }

    private void onChunk(int spanCount, @Nullable List<Page> pages) {
        if (pages == null) {
            receiver.onAbort();
        } else if (pages.isEmpty()) {
            scheduler.defer(() -> readChunk(Math.ceilDiv(spanCount, SCALING_FACTOR)));
        } else {
            long chunkBytes = pages.stream().mapToLong(Page::byteCount).sum();
            nextIndex += spanCount;
            byteCount += chunkBytes;
            receiver.onPages(pages);
            boolean isSmall = chunkBytes <= MAX_CHUNK_BYTES / SCALING_FACTOR;
            scheduler.defer(() -> readChunk(isSmall ? spanCount * SCALING_FACTOR : spanCount));
        }
    }
}
