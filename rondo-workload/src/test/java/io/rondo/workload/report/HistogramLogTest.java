package io.rondo.workload.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistogramLogTest {
    private static final long EPOCH_SECOND = 1_800_000_000;

    @Test
    void mergeAlignsSecondsAndWeightsGeneratorsByTheirRequests(@TempDir Path directory) throws IOException {
        Path fast = writeLog(directory.resolve("fast"), Instant.ofEpochSecond(EPOCH_SECOND + 1), 995, 1_000);
        Path slow = writeLog(directory.resolve("slow"), Instant.ofEpochSecond(EPOCH_SECOND + 2), 5, 900_000);

        NavigableMap<Long, LatencyHistograms> seconds = HistogramLog.mergeFiles(List.of(fast, slow));

        assertThat(seconds).containsOnlyKeys(EPOCH_SECOND, EPOCH_SECOND + 1, EPOCH_SECOND + 2);
        BenchReport.Second shared = seconds.higherEntry(EPOCH_SECOND).getValue().summarize(0);
        assertThat(shared.successCount()).isEqualTo(998);
        assertThat(shared.errorCount()).isEqualTo(2);
        assertThat(shared.latency().p99Millis()).isCloseTo(1, within(0.01));
        assertThat(shared.latency().p999Millis()).isCloseTo(900, within(9.0));
        assertThat(ReportFormatter.formatMergedSeconds(seconds)).containsPattern("total +665 .* 4$");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "measure 1 s\n", "Tag=all,1800000000.000,1.000,1.0,HISTFAAAACJ42pNp\n"})
    void mergeNamesAFileThatIsNoCompleteLog(String content, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("other"), content);

        assertThatIOException()
                .isThrownBy(() -> HistogramLog.mergeFiles(List.of(file)))
                .withMessageContaining(file.toString());
    }

    /** Writes two seconds, each with {@code requestCount} requests of which one failed. */
    private static Path writeLog(Path file, Instant firstEnd, int requestCount, long latencyMicros) throws IOException {
        LatencyHistograms histograms = LatencyHistograms.createEmpty(3);
        histograms.all().recordValueWithCount(latencyMicros, requestCount);
        histograms.failed().recordValue(latencyMicros);
        try (HistogramLog log = new HistogramLog(file)) {
            log.writeSecond(firstEnd, histograms);
            log.writeSecond(firstEnd.plusMillis(1600), histograms);
        }
        return file;
    }
}
