package io.rondo.protocol.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class FilteredReadTest {
    private static final RowFilter FILTER = (_, value) -> value[0] == 0 ? value : value[0] == 1 ? new byte[] {1} : null;

    @Test
    void returnsThePagesOfAStoreWithoutGarbage() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            NavigableMap<byte[], byte[]> storedRows = new TreeMap<>(Keys.ORDER);
            NavigableMap<byte[], byte[]> liveRows = new TreeMap<>(Keys.ORDER);
            int kindCount = random.nextInt(1, 100);
            for (int index = 0; index < 200; index++) {
                byte[] value = new byte[random.nextInt(1, 500)];
                value[0] = (byte) random.nextInt(kindCount);
                storedRows.put(createKey(index), value);
                liveRows.compute(createKey(index), (key, _) -> FILTER.filterValue(key, value));
            }
            List<Span> spans =
                    List.of(createSpan(random), Span.ofKey(createKey(random.nextInt(200))), createSpan(random));
            List<Page> pages = readPages(storedRows, spans, _ -> {});

            assertThat(pages)
                    .usingRecursiveComparison()
                    .isEqualTo(
                            spans.stream().map(span -> span.readFrom(liveRows)).toList());
        }
    }

    @Test
    void reportsOnlyALongRunOfGarbage() {
        NavigableMap<byte[], byte[]> storedRows = new TreeMap<>(Keys.ORDER);
        for (int index = 0; index < 9000; index++) {
            storedRows.put(createKey(index), new byte[] {(byte) (index == 1000 || index == 8500 ? 0 : 2)});
        }
        List<Span> longRuns = new ArrayList<>();

        readPages(storedRows, List.of(new Span(createKey(0), createKey(9000), false, 1, 100)), longRuns::add);
        assertThat(longRuns).isEmpty();

        readPages(storedRows, List.of(new Span(createKey(0), createKey(9000), false, 2, 100)), longRuns::add);
        assertThat(longRuns).singleElement().satisfies(run -> {
            assertThat(Keys.ORDER.compare(run.start(), createKey(1000))).isPositive();
            assertThat(Keys.ORDER.compare(run.start(), createKey(3000))).isNegative();
            assertThat(run.rowLimit()).isOne();
        });
    }

    private static List<Page> readPages(
            NavigableMap<byte[], byte[]> storedRows, List<Span> spans, Consumer<Span> longRunListener) {
        List<Page> pages = new ArrayList<>();
        new FilteredRead(
                        (chunk, _, callback) ->
                                callback.accept(List.of(chunk.getFirst().readFrom(storedRows))),
                        FILTER,
                        spans,
                        spans.stream().map(span -> span.readFrom(storedRows)).toList(),
                        PageSource.MAX_READ_BYTES,
                        longRunListener,
                        result -> pages.addAll(requireNonNull(result)))
                .completePages();
        return pages;
    }

    private static Span createSpan(SplittableRandom random) {
        return new Span(
                createKey(random.nextInt(100)),
                createKey(random.nextInt(100, 200)),
                random.nextBoolean(),
                random.nextInt(1, 20),
                random.nextInt(1, 3000));
    }

    private static byte[] createKey(int index) {
        byte[] key = Keys.allocate(7, 2);
        key[Keys.TOKEN_LENGTH] = (byte) (index >> 8);
        key[Keys.TOKEN_LENGTH + 1] = (byte) index;
        return key;
    }
}
