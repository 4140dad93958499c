package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The features that keep the keys of many rows, on keys of 64 values of the largest size. */
class LongKeysIT {
    private static final int ROW_COUNT = 16;
    private static final List<String> KEY_COLUMNS =
            IntStream.range(0, 64).mapToObj(index -> "c" + index).toList();

    @Test
    void everyFeatureFitsTheHeap(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        String backup = "--directory " + directory.resolve("backup");
        try (LimitCluster cluster = new LimitCluster(directory.resolve("source"), 1, "")) {
            cluster.createKeyspace();
            cluster.execute("CREATE TABLE ks.t (k int, %s text, n int, PRIMARY KEY (k, %s))"
                    .formatted(String.join(" text, ", KEY_COLUMNS), String.join(", ", KEY_COLUMNS)));
            String values = ", ?".repeat(KEY_COLUMNS.size());
            for (int key = 0; key < ROW_COUNT; key++) {
                cluster.execute(
                        "INSERT INTO ks.t (k, n, %s) VALUES (%d, %d%s)"
                                .formatted(String.join(", ", KEY_COLUMNS), key, key, values),
                        Collections.nCopies(KEY_COLUMNS.size(), "x".repeat(65_535))
                                .toArray());
            }

            cluster.execute("CREATE UNIQUE INDEX ON ks.t (n)");
            assertThatThrownBy(() -> cluster.execute("ALTER TABLE ks.t ALTER n CHECK n != 7"))
                    .hasMessageContaining("k = 7");
            cluster.runAdmin("backup --parallelism 32 " + backup);
        }
        try (LimitCluster cluster = new LimitCluster(directory.resolve("target"), 1, "")) {
            cluster.runAdmin("restore " + backup);
            assertThat(cluster.execute("SELECT count(*) FROM ks.t").one().getLong(0))
                    .isEqualTo(ROW_COUNT);
            assertThat(cluster.execute("SELECT k FROM ks.t WHERE n = 7").one().getInt(0))
                    .isEqualTo(7);
        }
    }
}
