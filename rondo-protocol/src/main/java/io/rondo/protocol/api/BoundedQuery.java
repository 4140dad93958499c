package io.rondo.protocol.api;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Database#read} whose spans share a limit, because each returns at least one row whatever its own limit. A further span
 * marks it, as for a {@link SizeQuery}.
 *
 * @param isStrict whether the result has no pages if they exceed {@code maxBytes}. Otherwise it ends with the page that does.
 * @param settlesExpiry whether a barrier first raises {@link ReadResult#committedMicros} to the current time. It needs one token, and excludes {@code isStrict}.
 */
public record BoundedQuery(List<Span> spans, int maxBytes, boolean isStrict, boolean settlesExpiry) {
    private static final int PREFIX_MARKER = 2;
    private static final int STRICT_MARKER = 3;
    private static final int EXPIRY_MARKER = 4;

    public BoundedQuery(List<Span> spans, int maxBytes, boolean isStrict) {
        this(spans, maxBytes, isStrict, false);
    }

    public static @Nullable BoundedQuery tryDecode(List<Span> encoded) {
        if (encoded.size() == 1) {
            return null;
        }
        Span marker = encoded.getLast();
        return marker.end() == null && marker.rowLimit() >= PREFIX_MARKER && marker.rowLimit() <= EXPIRY_MARKER
                ? new BoundedQuery(
                        encoded.subList(0, encoded.size() - 1),
                        marker.byteLimit(),
                        marker.rowLimit() == STRICT_MARKER,
                        marker.rowLimit() == EXPIRY_MARKER)
                : null;
    }

    /** The argument of {@link Database#read}. */
    public List<Span> encodeSpans() {
        List<Span> encoded = new ArrayList<>(spans.size() + 1);
        encoded.addAll(spans);
        int marker = isStrict ? STRICT_MARKER : settlesExpiry ? EXPIRY_MARKER : PREFIX_MARKER;
        encoded.add(new Span(spans.getFirst().start(), null, false, marker, maxBytes));
        return encoded;
    }

    /** Removes the pages beyond the limit from {@code result}, whether or not its source knows the marker. */
    public ReadResult trimResult(ReadResult result) {
        List<Page> pages = result.pages();
        int pageCount = 0;
        long byteCount = 0;
        while (pageCount < Math.min(pages.size(), spans.size()) && byteCount <= maxBytes) {
            byteCount += pages.get(pageCount++).byteCount();
        }
        int keptCount = isStrict && byteCount > maxBytes ? 0 : pageCount;
        return keptCount == pages.size()
                ? result
                : new ReadResult(
                        List.copyOf(pages.subList(0, keptCount)),
                        result.committedMicros(),
                        result.observedMicros(),
                        result.frontier());
    }
}
