package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Needs a C compiler, because only a preloaded library changes the wall clock that RocksDB reads. */
@EnabledOnOs(OS.LINUX)
class WallClockStepTest {
    /** For each deadline derived from a reading, this equals a step of the clock back by an hour just after that reading. */
    private static final String LIBRARY_SOURCE = """
            #include <sys/time.h>
            #include <time.h>

            int gettimeofday(struct timeval *result, void *time_zone) {
                struct timespec now;
                clock_gettime(CLOCK_REALTIME, &now);
                *result = (struct timeval) {now.tv_sec + 3600, now.tv_nsec / 1000};
                return 0;
            }
            """;

    @Test
    void pacedCompactionFinishesAfterABackwardStep(@TempDir Path directory) throws IOException, InterruptedException {
        ChildJvm.assertSuccessWithLibrary(WallClockStepTest.class, LIBRARY_SOURCE, directory);
    }

    /** Compacts over 8 MB. At the lowest rate that takes 2 s, so the lower bound on the duration shows that the compaction has slept. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(1);
        try (RowStoreFixture fixture = new RowStoreFixture(Path.of(arguments[0]))) {
            long startNanos = System.nanoTime();
            for (int token = 0; token <= DatabaseOptions.LEVEL0_FILES; token++) {
                byte[] value = new byte[700_000];
                random.nextBytes(value);
                fixture.getLoop().write(1, List.of(new Write.Put(RowStoreFixture.createKey(token, 0), value)));
                fixture.flushWrites();
            }
            while (fixture.store.getPendingCompactionBytes() > 0) {
                Thread.sleep(10);
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1500));
        }
    }
}
