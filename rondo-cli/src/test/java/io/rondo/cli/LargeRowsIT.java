package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The features that read or log a node's rows, on rows of 16 MiB. */
class LargeRowsIT {
    private static final int ROW_COUNT = 20;
    private static final String NODE_OPTIONS = "--set sweep_interval_ms=10";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void everyFeatureFitsTheHeap() throws IOException {
        String archive = "--location file://" + directory.resolve("archive");
        String backup = "--directory " + directory.resolve("backup");
        try (LimitCluster cluster = new LimitCluster(directory.resolve("source"), 1, NODE_OPTIONS)) {
            cluster.createLargeTable();
            IntStream.range(0, ROW_COUNT).forEach(cluster::insertLargeRow);
            cluster.assertLargeRows("ks.large", ROW_COUNT);

            cluster.execute("CREATE UNIQUE INDEX ON ks.large (n)");
            assertThat(cluster.execute("SELECT k FROM ks.large WHERE n = 7")
                            .one()
                            .getInt(0))
                    .isEqualTo(7);
            assertThatThrownBy(() -> cluster.execute("ALTER TABLE ks.large ALTER n CHECK n != 7"))
                    .hasMessageContaining("k = 7");
            cluster.runAdmin("backup --parallelism 32 " + backup);
            checkArchiveAndFeed(cluster, archive);
            checkExport(cluster);
        }
        try (LimitCluster cluster = new LimitCluster(directory.resolve("target"), 1, NODE_OPTIONS)) {
            cluster.runAdmin("restore " + backup);
            cluster.assertLargeRows("ks.large", ROW_COUNT);
            checkReclamation(cluster);
        }
    }

    private static void checkArchiveAndFeed(LimitCluster cluster, String archive) {
        cluster.runAdmin("archive start " + archive);
        cluster.execute("ALTER TABLE ks.large WITH cdc = true");
        cluster.insertLargeRow(0);
        cluster.execute("DELETE FROM ks.large WHERE k = " + (ROW_COUNT - 1));
        cluster.runAdmin("archive stop");

        String events = TestCluster.runSuccessfully(("changes --table ks.large " + archive).split(" ", -1));
        assertThat(events.lines()
                        .filter(line -> line.length() > 8 * LimitCluster.VALUE_BYTES)
                        .count())
                .isEqualTo(2);
        cluster.runAdmin("restore --table ks.large --into ks.restored " + archive);
        cluster.assertLargeRows("ks.restored", ROW_COUNT - 1);
        cluster.execute("DROP TABLE ks.restored");
    }

    private void checkExport(LimitCluster cluster) throws IOException {
        Path file = directory.resolve("export.csv");
        String statement = "COPY ks.large (k, a) TO '" + file + "'";
        TestCluster.runSuccessfully("shell", "--host", cluster.nodes.getHost(1), "-e", statement);
        try (Stream<String> lines = Files.lines(file)) {
            assertThat(lines.filter(line -> line.length() > 2 * LimitCluster.VALUE_BYTES)
                            .count())
                    .isEqualTo(ROW_COUNT - 1);
        }
    }

    /** The cluster must have no dropped table, whose rows could count. One row that is not rewritten exceeds the bound. */
    private void checkReclamation(LimitCluster cluster) {
        cluster.execute("ALTER TABLE ks.large DROP (a, b, c)");
        await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofSeconds(2))
                .failFast(cluster::assertNoNodeLacksMemory)
                .untilAsserted(() ->
                        assertThat(measureRowBytes(cluster)).isLessThan((ROW_COUNT + 1L) * LimitCluster.VALUE_BYTES));
        cluster.assertLargeRows("ks.large", ROW_COUNT);
    }

    /** Measures a backup, since {@code rondo_row_disk_bytes} also counts old versions for which no compaction is due. */
    private long measureRowBytes(LimitCluster cluster) throws IOException {
        File backupDirectory = directory.resolve("measured-backup").toFile();
        FileUtils.deleteDirectory(backupDirectory);
        cluster.runAdmin("backup --directory " + backupDirectory);
        return FileUtils.sizeOfDirectory(backupDirectory);
    }
}
