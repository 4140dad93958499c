package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeOutcomeIT {
    private static final int PARTITION_COUNT = 20;
    private static final int OUTCOME_BYTES = 400_000;

    /** The definition, the whole outcome and its applied parts make three copies. With two more for each further event loop, the sync delays all other writes. */
    @Test
    void nodeJournalsTheWholeOutcomeOnce(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --replication-factor 1");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
                session.execute("CREATE TABLE ks.t (k int PRIMARY KEY, v text)");
                List<Integer> keys = IntStream.range(0, PARTITION_COUNT).boxed().toList();
                // The small writes make every event loop sync the records of the large one.
                for (int length : List.of(OUTCOME_BYTES / PARTITION_COUNT, 1, 1)) {
                    session.execute("UPDATE ks.t SET v = ? WHERE k IN ?", "x".repeat(length), keys);
                }
            }
            long journalBytes = cluster.readMetric(1, "rondo_journal_written_bytes_total");

            assertThat(journalBytes).isLessThan(OUTCOME_BYTES * 7L / 2);
        }
    }
}
