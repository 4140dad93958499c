package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of writes with no read between them, which enter the buffer in batches. */
final class WriteBuffersTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 300})
    void readSeesTheLastWriteOfEachKeyAfterARunOfAnyLength(int tokenCount) {
        SplittableRandom random = new SplittableRandom(tokenCount);
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        try (WriteBuffers buffers = new WriteBuffers(0, 4096, 0, Runnable::run)) {
            for (int runLength = 1; runLength < 150; runLength++) {
                List<byte[]> keys = random.longs(runLength, 0, tokenCount)
                        .mapToObj(token -> createKey(token, random.nextInt(20)))
                        .toList();
                for (byte[] key : keys) {
                    Write write = createWrite(key, random);
                    write.applyTo(rows);
                    buffers.addChange(0, List.of(write));
                }
                List<WriteBuffer> readBuffers = buffers.listBuffersSince(0);
                assertThat(readBuffers.getLast().getSizeBytes()).isLessThanOrEqualTo(buffers.getActiveBytes());
                for (byte[] key : keys) {
                    Span span = Span.ofKey(key);
                    Page page = Objects.requireNonNull(SpanRead.readKey(span, readBuffers));
                    assertThat(RowStoreFixture.describePage(page))
                            .isEqualTo(RowStoreFixture.describePage(span.readFrom(rows)));
                }
            }
        }
    }

    private static Write createWrite(byte[] key, SplittableRandom random) {
        int choice = random.nextInt(200);
        if (choice == 0) {
            return new Write.DeleteInterval(key, Keys.getTokenEnd(Keys.getToken(key)));
        }
        byte[] value = new byte[random.nextInt(400)];
        random.nextBytes(value);
        return choice < 30 ? new Write.Delete(key) : new Write.Put(key, value);
    }

    private static byte[] createKey(long token, int suffix) {
        byte[] key = Keys.allocate(token, 1);
        key[Keys.TOKEN_LENGTH] = (byte) suffix;
        return key;
    }
}
