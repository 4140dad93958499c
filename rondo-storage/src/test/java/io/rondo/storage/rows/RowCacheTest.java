package io.rondo.storage.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tokens that need more than one block, and what the cache admits when memory is scarce. */
final class RowCacheTest {
    private static final int ROW_BYTES = 200;

    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    private int missCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rondo.storage.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyHitMatchesTheModel(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int keyCount = 1 << random.nextInt(8, 14);
        int paddingBytes = List.of(0, 0, 100, 1200).get(random.nextInt(4));
        int maxValueBytes = List.of(1, 400, 400, 30_000).get(random.nextInt(4));
        try (RowCache cache = new RowCache(CacheArena.MIN_BYTES << random.nextInt(5), Runnable::run)) {
            for (int step = 0; step < 6000; step++) {
                // The IDs of child blocks are small numbers too.
                long token = random.nextInt(3);
                int index = random.nextInt(keyCount);
                byte[] key = createKey(token, index, paddingBytes);
                int endIndex = index + 1 + random.nextInt(random.nextInt(20) == 0 ? keyCount : 30);
                byte[] end = createKey(token, endIndex, paddingBytes);
                int choice = random.nextInt(100);
                if (choice < 40) {
                    byte[] value = new byte[random.nextInt(maxValueBytes + 1) >> random.nextInt(3)];
                    random.nextBytes(value);
                    write(cache, new Write.Put(key, value));
                } else if (choice < 46) {
                    write(cache, choice < 45 ? new Write.Delete(key) : new Write.DeleteInterval(key, end));
                } else if (choice < 60) {
                    read(cache, Span.ofKey(key));
                } else {
                    read(cache, new Span(key, end, random.nextBoolean(), 1 + random.nextInt(30), Span.UNLIMITED));
                }
            }
        }
    }

    @Test
    void sharedValueOfADerivedRowFollowsEveryChange() {
        SplittableRandom random = new SplittableRandom(1);
        long[] tokens = random.longs(300).toArray();
        try (RowCache cache = new RowCache(CacheArena.MIN_BYTES, Runnable::run)) {
            for (int step = 0; step < 30_000; step++) {
                long token = tokens[random.nextInt(random.nextBoolean() ? 3 : tokens.length)];
                byte[] key = Keys.allocate(token, 1 + random.nextInt(2));
                key[Keys.TOKEN_LENGTH] = Keys.DERIVED_KIND;
                byte[] value = new byte[random.nextBoolean() ? 100 : 2000];
                random.nextBytes(value);
                switch (random.nextInt(30)) {
                    case 0, 1, 2, 3, 4 -> write(cache, new Write.Put(key, value));
                    case 5 -> write(cache, new Write.Delete(key));
                    case 6 -> write(cache, new Write.DeleteInterval(key, Keys.getTokenEnd(token)));
                    case 7 -> {
                        // As in the ingestion of a file.
                        rows.put(key, value);
                        cache.removeTokens(token, token);
                    }
                    case 8 -> cache.prefetchTokens(tokens, random.nextInt(tokens.length));
                    default -> read(cache, Span.ofKey(key));
                }
            }
        }
    }

    @Test
    void readsOfALargeDerivedRowShareOneArray() {
        byte[] key = Keys.allocate(7, 1);
        key[Keys.TOKEN_LENGTH] = Keys.DERIVED_KIND;
        rows.put(key, new byte[2000]);
        Span span = Span.ofKey(key);
        try (RowCache cache = new RowCache(1 << 20, Runnable::run)) {
            read(cache, span);
            assertThat(requireNonNull(cache.read(span)).rows().getFirst().value())
                    .isSameAs(requireNonNull(cache.read(span)).rows().getFirst().value());
        }
    }

    @Test
    void keepsAllRowsOfALargeTokenThatFitsTheCache() {
        int rowCount = 20_000;
        IntStream.range(0, rowCount).forEach(index -> rows.put(createKey(7, index, 0), new byte[ROW_BYTES]));
        SplittableRandom random = new SplittableRandom(1);
        try (RowCache cache = new RowCache(2L * rowCount * ROW_BYTES, Runnable::run)) {
            for (int round = 0; round < 4; round++) {
                missCount = 0;
                for (int step = 0; step < 2 * rowCount; step++) {
                    byte[] key = createKey(7, random.nextInt(rowCount), 0);
                    read(cache, step % 10 == 0 ? createSlice(key) : Span.ofKey(key));
                }
            }
        }
        assertThat(missCount).isLessThan(rowCount / 100);
    }

    @Test
    void keepsTheBusyRowsOfATokenThatExceedsTheCache() {
        IntStream.range(0, 100_000).forEach(index -> rows.put(createKey(7, index, 0), new byte[ROW_BYTES]));
        SplittableRandom random = new SplittableRandom(1);
        int busyMissCount = 0;
        try (RowCache cache = new RowCache(2 << 20, Runnable::run)) {
            for (int step = 0; step < 50_000; step++) {
                read(cache, Span.ofKey(createKey(7, random.nextInt(100_000), 0)));
                missCount = 0;
                read(cache, Span.ofKey(createKey(7, 2000 * random.nextInt(50), 0)));
                busyMissCount += missCount;
            }
        }
        assertThat(busyMissCount).isLessThan(500);
    }

    @Test
    void readOfAQueuePassesItsDeletedRowsOnlyOnce() {
        Span head = createSlice(createKey(7, 0, 0));
        try (RowCache cache = new RowCache(4 << 20, Runnable::run)) {
            read(cache, head);
            for (int index = 0; index < 5000; index++) {
                write(cache, new Write.Put(createKey(7, index + 500, 0), new byte[ROW_BYTES]));
                write(cache, new Write.Delete(createKey(7, index, 0)));
                byte[] boundary = cache.readInterval(head, new PageBuilder(head));
                if (boundary != null) {
                    assertThat(Keys.ORDER.compare(boundary, createKey(7, Math.max(0, index - 100), 0)))
                            .isPositive();
                }
                read(cache, head);
            }
        }
    }

    @Test
    void scarceMemoryLoadsATokenWholeOnlyAfterSeveralOfItsRows() {
        IntStream.range(0, 20).forEach(index -> rows.put(createKey(7, 4 * index, 0), new byte[ROW_BYTES]));
        try (RowCache cache = new RowCache(1 << 20, Runnable::run)) {
            assertThat(cache.shouldLoadWhole(7)).isTrue();
            cache.setDataLarge(true);
            for (int index = 0; index < 20 && !cache.shouldLoadWhole(7); index++) {
                read(cache, Span.ofKey(createKey(7, 4 * index, 0)));
            }
        }
        assertThat(missCount).isBetween(4, 10);
    }

    @Test
    void delegatedTokenIsCachedOnlyOnceItsHomeIsNoLongerAsked() {
        Span span = Span.ofKey(createKey(7, 0, 0));
        rows.put(span.start(), new byte[ROW_BYTES]);
        try (RowCache cache = new RowCache(1 << 20, Runnable::run)) {
            cache.setDataLarge(true);
            assertThat(cache.shouldDelegateRead(List.of(span))).isTrue();
            cache.markDelegated(7);
            read(cache, span);
            assertThat(cache.read(span)).isNull();

            assertThat(cache.shouldDelegateRead(List.of(span))).isTrue();
            read(cache, span);
            assertThat(cache.read(span)).isNotNull();
        }
    }

    @Test
    void onlyATokenWithALargeShareOfTheUsesIsBusy() {
        SplittableRandom random = new SplittableRandom(1);
        int[] localCounts = new int[2];
        try (RowCache cache = new RowCache(1 << 20, Runnable::run)) {
            cache.setDataLarge(true);
            for (int step = 0; step < 10_000; step++) {
                long token = step % 5 == 0 ? 0 : random.nextInt(1, 400);
                if (!cache.shouldDelegateRead(List.of(Span.ofKey(createKey(token, 0, 0))))) {
                    localCounts[Long.signum(token)]++;
                }
            }
        }
        assertThat(localCounts[0]).isGreaterThan(1000);
        assertThat(localCounts[1]).isLessThan(80);
    }

    private void write(RowCache cache, Write write) {
        write.applyTo(rows);
        cache.apply(List.of(write));
    }

    private void read(RowCache cache, Span span) {
        Page expected = span.readFrom(rows);
        Page actual = cache.read(span);
        if (actual == null) {
            missCount++;
            cache.fill(span, expected);
        } else {
            assertThat(RowStoreFixture.describePage(actual)).isEqualTo(RowStoreFixture.describePage(expected));
        }
    }

    private static Span createSlice(byte[] start) {
        return new Span(start, Keys.getTokenEnd(Keys.getToken(start)), false, 20, Span.UNLIMITED);
    }

    /** Every fourth key is the successor of the one before it. */
    private static byte[] createKey(long token, int index, int paddingBytes) {
        if (index % 4 == 3) {
            return Keys.getSuccessor(createKey(token, index - 1, paddingBytes));
        }
        byte[] key = Keys.allocate(token, 1 + Integer.BYTES + paddingBytes);
        return ByteBuffer.wrap(key)
                .put(Keys.TOKEN_LENGTH, Keys.GROUPED_KIND)
                .putInt(Keys.TOKEN_LENGTH + 1, index)
                .array();
    }
}
