package io.rondo.protocol.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparedRowsTest {
    private static final int TARGET_BYTES = 4000;
    private static final int LARGE_VALUE_BYTES = 100_000;
    private static final long[] TOKENS = LongStream.range(0, 64).toArray();

    private final NavigableMap<byte[], byte[]> storedRows = new TreeMap<>(Keys.ORDER);

    /** X203 */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 40, 63, 64})
    void everyRowIsReadOnceAndNoReadHoldsTwoLargeOnes(int smallRowCount) {
        for (long token : TOKENS) {
            storedRows.put(Keys.allocate(token, 1), new byte[token < smallRowCount ? 1 : LARGE_VALUE_BYTES]);
        }
        PageSource source = (spans, maxBytes, callback) -> {
            List<Page> pages =
                    spans.stream().map(span -> span.readFrom(storedRows)).toList();
            long byteCount = pages.stream().mapToLong(Page::byteCount).sum();
            assertThat(Math.min(byteCount, maxBytes)).isLessThan(TARGET_BYTES + LARGE_VALUE_BYTES);
            callback.accept(byteCount > maxBytes ? List.of() : pages);
        };

        List<Row> rows = new ArrayList<>();
        byte[] endKey = Keys.getTokenEnd(TOKENS.length);
        for (byte[] key = Keys.getTokenStart(0); Keys.ORDER.compare(key, endKey) < 0; ) {
            List<Page> pages = new ArrayList<>();
            ComparedRows.readPage(source, key, endKey, TOKENS, TARGET_BYTES, pages::add);
            assertThat(pages).hasSize(1);
            rows.addAll(pages.getFirst().rows());
            key = pages.getFirst().getEndKey(endKey);
        }
        assertThat(rows).map(Row::key).containsExactlyElementsOf(storedRows.keySet());
    }
}
