package io.rondo.protocol.read;

import io.rondo.protocol.api.BoundedQuery;
import io.rondo.protocol.host.Cancellation;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.replica.ChunkedRead;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the pages of a {@link BoundedQuery} from this replica, at one instant. */
final class BoundedRead implements ChunkedRead.Receiver {
    private final Reader reader;
    private final RangeState replica;
    private final BoundedQuery query;

    /** Below the largest page, so that each span has one. */
    private final int maxBytes;

    private final Cancellation cancellation;
    private final Consumer<@Nullable List<Page>> consumer;
    private final List<Page> chunkPages = new ArrayList<>();
    private Timestamp startFrontier = Timestamp.ZERO;

    /** {@code consumer} gets null if the read was cancelled, or the rows are damaged or outdated. */
    BoundedRead(
            Reader reader,
            RangeState replica,
            BoundedQuery query,
            Cancellation cancellation,
            Consumer<@Nullable List<Page>> consumer) {
        this.reader = reader;
        this.replica = replica;
        this.query = query;
        this.maxBytes = Math.min(query.maxBytes(), PageSource.MAX_PAGE_BYTES - 1);
        this.cancellation = cancellation;
        this.consumer = consumer;
    }

    void start() {
        readAtOnce(query.spans().size(), maxBytes);
    }

    @Override
    public void onPages(List<Page> pages) {
        chunkPages.addAll(pages);
    }

    /** A caller takes a truncated page for the effect of its span's limits, and a merged read knows no other limit. */
    @Override
    public boolean needsWholePages() {
        return true;
    }

    /** If a transaction was applied between the chunks, they show only how many spans fit. */
    @Override
    public void onEnd(long byteCount) {
        List<Page> pages = List.copyOf(chunkPages);
        chunkPages.clear();
        if (getFrontier().equals(startFrontier)) {
            consumer.accept(pages);
        } else {
            readAtOnce(pages.size(), Math.toIntExact(2 * byteCount));
        }
    }

    @Override
    public void onAbort() {
        consumer.accept(null);
    }

    private void readAtOnce(int spanCount, int readBytes) {
        reader.state.readRows(replica, query.spans().subList(0, spanCount), readBytes, cancellation, pages -> {
            if (pages != null && query.isStrict()) {
                consumer.accept(pages.stream().mapToLong(Page::byteCount).sum() > maxBytes ? List.of() : pages);
            } else if (pages == null || !pages.isEmpty()) {
                consumer.accept(pages);
            } else {
                readInChunks();
            }
        });
    }

    private void readInChunks() {
        startFrontier = getFrontier();
        int copyCount = replica.getCopyCount();
        Cancellation chunkCancellation =
                () -> cancellation.isCancelled() || !replica.isCurrent() || replica.getCopyCount() != copyCount;
        new ChunkedRead(
                        reader.state.getRows(replica),
                        reader.scheduler,
                        query.spans(),
                        maxBytes,
                        chunkCancellation,
                        this)
                .start();
    }

    private Timestamp getFrontier() {
        return reader.state.getFrontier(replica, query.spans().getFirst().getFirstToken());
    }
}
