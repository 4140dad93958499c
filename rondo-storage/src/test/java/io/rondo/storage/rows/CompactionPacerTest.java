package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.DiskPressure;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionPacerTest {
    private static final long FLUSH_BYTES = 100_000_000;

    private final CompactionPacer pacer = new CompactionPacer(1, FLUSH_BYTES, 0);

    @Test
    void levelsWithinTheirTargetsAddNoBacklog() {
        assertThat(computeBacklog(5, 3, 0, 0, 0, 9, 20, 140)).isEqualTo(5);
    }

    @Test
    void fewLargeFilesInLevel0AreABacklog() {
        assertThat(computeBacklog(10, 46, 0, 0, 0, 0, 9, 60)).isEqualTo(46);
    }

    @Test
    void oversizedLevelIsABacklog() {
        assertThat(computeBacklog(0, 0, 0, 0, 0, 0, 60, 30)).isEqualTo(51);
    }

    @Test
    void rateFollowsIngestionsAndDoublesWithTheBacklog() {
        pacer.countIngestion(FLUSH_BYTES, Duration.ofSeconds(2).toNanos());
        pacer.countIngestion(FLUSH_BYTES, Duration.ofSeconds(20).toNanos());
        pacer.adjustRate(CompactionPacer.USUAL_BACKLOG);
        assertThat(pacer.getBytesPerSecond()).isEqualTo(60_000_000);
        pacer.adjustRate(CompactionPacer.USUAL_BACKLOG + 2);
        assertThat(pacer.getBytesPerSecond()).isEqualTo(240_000_000);
    }

    @Test
    void urgencyFollowsTheBacklogAndTheDiskPressure() {
        assertThat(pacer.getUrgency()).isEqualTo(1);
        pacer.adjustRate(DatabaseOptions.LEVEL0_FILES + 6);
        assertThat(pacer.getUrgency()).isEqualTo(8);
        pacer.setDiskSpace(DiskPressure.HIGH, FLUSH_BYTES);
        assertThat(pacer.getUrgency()).isEqualTo(32);
    }

    private long computeBacklog(int level0FileCount, long... levelFlushCounts) {
        return pacer.computeBacklog(
                level0FileCount,
                LongStream.of(levelFlushCounts)
                        .mapToObj(count -> count * FLUSH_BYTES)
                        .toList());
    }
}
