package io.rondo.protocol.host;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored rows. Each read names its budget in bytes, because the limits of spans bound nothing: every span returns at least one row,
 * of up to 16 MiB. See journal/read-budgets.md.
 */
@FunctionalInterface
public interface PageSource {
    /** No read returns more, whatever its budget. */
    int MAX_READ_BYTES = 192 << 20;

    /** The highest target of {@link #readPage}. It leaves room for any last row. */
    int MAX_PAGE_BYTES = 128 << 20;

    /**
     * Reads one page for each span. {@code callback} may get no pages if they hold more than {@code maxBytes}, and gets null if a row is
     * damaged or outdated.
     */
    void read(List<Span> spans, int maxBytes, Consumer<@Nullable List<Page>> callback);

    /** Reads the first rows of {@code span}, at most up to the one that reaches {@code targetBytes}. */
    default void readPage(Span span, int targetBytes, Consumer<@Nullable Page> callback) {
        read(
                List.of(limitSpan(span, targetBytes)),
                MAX_READ_BYTES,
                pages -> callback.accept(pages == null ? null : pages.getFirst()));
    }

    /** The span that {@link #readPage} reads. */
    static Span limitSpan(Span span, int targetBytes) {
        int byteLimit = Math.min(span.byteLimit(), Math.min(targetBytes, MAX_PAGE_BYTES));
        return new Span(span.start(), span.end(), span.isReversed(), span.rowLimit(), byteLimit, span.group());
    }
}
