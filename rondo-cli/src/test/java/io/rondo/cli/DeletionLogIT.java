package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionLogIT {
    private static final List<String> DELETIONS = List.of(
            "TRUNCATE game.wallets",
            "ALTER TABLE game.wallets DROP gems",
            "DROP TABLE game.wallets",
            "DROP TYPE game.item",
            "DROP KEYSPACE game");

    @Test
    void everyNodeLogsEachDeletionOnce(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
                session.execute("CREATE TYPE game.item (kind int)");
                session.execute("CREATE TABLE game.wallets (id int PRIMARY KEY, coins int, gems int)");
                session.execute("ALTER TABLE game.wallets RENAME id TO player");
                for (String deletion : DELETIONS) {
                    session.execute(deletion);
                    for (int nodeNumber : List.of(1, 2, 3)) {
                        await().atMost(TestCluster.TIMEOUT)
                                .untilAsserted(() ->
                                        assertThat(cluster.readLog(nodeNumber)).contains(deletion));
                    }
                }
            }
            assertThat(cluster.readLog(2).lines().filter(line -> line.contains("Schema change:")))
                    .hasSameSizeAs(DELETIONS);
        }
    }
}
