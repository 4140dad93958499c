package io.rondo.storage.index;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One read of a group's rows. In each segment it reads the listed tokens, or all rows if there is no list or that is cheaper. */
final class GroupScan {
    private static final int FIRST_BATCH_TOKENS = 4;
    private static final int MAX_BATCH_TOKENS = 64;

    /** The lookup of a token reads at least one block. */
    private static final long LOOKUP_BYTES = 4 << 10;

    /** So many rows without one of a dense group suggest that it is no longer dense. */
    private static final int MIN_SPARSE_PAGE_ROWS = 64;

    private final SegmentTable table;
    private final PageSource source;
    private final IntConsumer rebuildRequests;

    /** Gets the listed tokens that had no row, as after a compaction has removed expired ones. */
    private final LongConsumer emptyTokens;

    private final Span span;
    private final byte[] end;
    private final Consumer<@Nullable List<Page>> callback;
    private final List<Row> rows = new ArrayList<>();
    private long byteCount;
    private byte[] position;
    private int batchTokenCount = FIRST_BATCH_TOKENS;

    /** Turns reads whose callbacks run at once into a loop instead of a recursion. */
    private int pendingStepCount;

    GroupScan(
            SegmentTable table,
            PageSource source,
            IntConsumer rebuildRequests,
            LongConsumer emptyTokens,
            Span span,
            Consumer<@Nullable List<Page>> callback) {
        this.table = table;
        this.source = source;
        this.rebuildRequests = rebuildRequests;
        this.emptyTokens = emptyTokens;
        this.span = span;
        this.callback = callback;
        end = requireNonNull(span.end());
        position = span.start();
    }

    void advance() {
        if (pendingStepCount++ == 0) {
            do {
                runStep();
            } while (--pendingStepCount > 0);
        }
    }

    private void runStep() {
        if (isFull() || Keys.ORDER.compare(position, end) >= 0) {
            Page page = new Page(List.copyOf(rows), isFull());
            // This object stays reachable from the row reader while an older read is pending.
            rows.clear();
            callback.accept(List.of(page));
            return;
        }
        long token = Keys.getToken(position);
        int number = IndexSegment.getNumber(token);
        long lastToken = Math.min(IndexSegment.getLastToken(number), span.getLastToken());
        long[] tokens = table.findTokens(number, span.group());
        if (tokens == null
                || (tokens.length > FIRST_BATCH_TOKENS
                        && tokens.length * LOOKUP_BYTES > table.getWrittenBytes(number))) {
            readAllRows(number, lastToken);
            return;
        }
        int index = Arrays.binarySearch(tokens, token);
        List<Span> batch = new ArrayList<>();
        for (index = index < 0 ? -index - 1 : index; index < tokens.length && tokens[index] <= lastToken; index++) {
            Span part = limit(
                    Keys.max(position, Keys.getGroupStart(tokens[index], span.group())),
                    Keys.getGroupEnd(tokens[index], span.group()));
            if (Keys.ORDER.compare(part.start(), part.end()) < 0
                    && batch.add(part)
                    && batch.size() == batchTokenCount) {
                lastToken = tokens[index];
            }
        }
        readBatch(batch, lastToken);
    }

    /** Returns the rows of other groups too, because the limits of the span must bound the work. */
    private void readAllRows(int number, long lastToken) {
        source.readPage(limit(position, Keys.getTokenEnd(lastToken)), span.byteLimit(), page -> {
            if (page != null && (table.isUnknown(number) || (isSparse(page) && table.isRebuildAffordable(number)))) {
                rebuildRequests.accept(number);
            }
            addPages(page == null ? null : List.of(page), lastToken);
        });
    }

    private void readBatch(List<Span> batch, long lastToken) {
        if (batch.isEmpty()) {
            addPages(List.of(), lastToken);
            return;
        }
        source.read(batch, batch.size() == 1 ? PageSource.MAX_READ_BYTES : span.byteLimit(), pages -> {
            if (pages != null && pages.isEmpty()) {
                batchTokenCount = 1;
                advance();
            } else {
                for (int index = 0; pages != null && index < pages.size(); index++) {
                    if (pages.get(index).rows().isEmpty()) {
                        emptyTokens.accept(batch.get(index).getFirstToken());
                    }
                }
                batchTokenCount = Math.min(MAX_BATCH_TOKENS, 2 * batchTokenCount);
                addPages(pages, lastToken);
            }
        });
    }

    /** A truncated page fills the result, so otherwise {@code pages} hold all rows through {@code lastToken}. */
    private void addPages(@Nullable List<Page> pages, long lastToken) {
        if (pages == null) {
            callback.accept(null);
            return;
        }
        for (Page page : pages) {
            for (int index = 0; index < page.rows().size() && !isFull(); index++) {
                Row row = page.rows().get(index);
                rows.add(row);
                byteCount += row.key().length + row.value().length;
            }
        }
        position = lastToken == span.getLastToken() ? end : Keys.getTokenStart(lastToken + 1);
        advance();
    }

    private Span limit(byte[] start, byte[] partEnd) {
        return new Span(start, Keys.min(partEnd, end), false, span.rowLimit() - rows.size(), (int)
                (span.byteLimit() - byteCount));
    }

    private boolean isFull() {
        return !rows.isEmpty() && (rows.size() >= span.rowLimit() || byteCount >= span.byteLimit());
    }

    private boolean isSparse(Page page) {
        return page.rows().size() >= MIN_SPARSE_PAGE_ROWS
                && page.rows().stream().noneMatch(row -> Keys.getGroup(row.key()) == span.group());
    }
}
