package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionRateTest {
    private static final int FLUSH_BYTES = 700_000;

    private final SplittableRandom random = new SplittableRandom(1);

    /** At the lowest rate, 8 MB take 2 s. A slow machine cannot violate the lower bound. */
    @ParameterizedTest
    @ValueSource(ints = {200, 60_000, FLUSH_BYTES})
    void compactionStaysBelowItsRateForEveryRowSize(int rowBytes, @TempDir Path directory)
            throws IOException, InterruptedException {
        try (RowStoreFixture fixture = new RowStoreFixture(directory)) {
            long startNanos = System.nanoTime();
            for (int token = 0; token <= DatabaseOptions.LEVEL0_FILES; token++) {
                fixture.getLoop().write(1, createWrites(token, rowBytes));
                fixture.flushWrites();
            }
            while (fixture.store.getPendingCompactionBytes() > 0) {
                Thread.sleep(10);
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1500));
        }
    }

    private List<Write> createWrites(long token, int rowBytes) {
        List<Write> writes = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < FLUSH_BYTES / rowBytes; rowIndex++) {
            byte[] key = Keys.allocate(token, Integer.BYTES);
            ByteBuffer.wrap(key).putInt(Keys.TOKEN_LENGTH, rowIndex);
            byte[] value = new byte[rowBytes];
            random.nextBytes(value);
            writes.add(new Write.Put(key, value));
        }
        return writes;
    }
}
