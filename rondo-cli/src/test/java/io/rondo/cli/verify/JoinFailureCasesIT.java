package io.rondo.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failures during a join that users have reported against similar systems. Node 4 takes ranges from node 1. */
class JoinFailureCasesIT {
    private static final int ROW_COUNT = 100;
    private static final int JOINER = 4;

    private TestCluster cluster;

    @BeforeEach
    void startJoin(@TempDir Path directory) throws IOException, InterruptedException {
        cluster = new TestCluster(directory, "127.0.18.21");
        writeRows(1, 1);
        cluster.startJoinAndWaitUntilRangesMove();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void twoReplicasServeWithoutTheJoinerAndAnOldReplica() throws IOException, InterruptedException {
        cluster.runCommand("kill", "--node", Set.of(2, JOINER));
        assertRows(3, 1);
        writeRows(3, 2);

        cluster.runCommand("restart", "--node", Set.of(2, JOINER));
        cluster.waitUntilStable();
        cluster.runCommand("kill", "--node", 3);
        assertRows(1, 2);
    }

    @Test
    void cancelledJoinerNeitherVotesNorAnswersFromItsCopy() throws IOException, InterruptedException {
        cluster.runCommand("pause", "--node", JOINER);
        cluster.cancelJoin(JOINER);
        writeRows(1, 2);

        // Nodes 2 and 4 were a majority of each moving range's new replicas.
        cluster.runCommand("kill", "--node", Set.of(1, 3));
        cluster.runCommand("resume", "--node", JOINER);
        List<CompletableFuture<AsyncResultSet>> requests = new ArrayList<>();
        for (int id = 0; id < ROW_COUNT; id++) {
            requests.add(cluster.executeAsync(2, "UPDATE game.items SET value = 2 WHERE id = ? IF EXISTS", id));
            requests.add(cluster.executeAsync(JOINER, "SELECT value FROM game.items WHERE id = ?", id));
        }
        requests.forEach(request -> assertThatThrownBy(request::join).hasCauseInstanceOf(DriverException.class));

        cluster.runCommand("restart", "--node", Set.of(1, 3));
        assertRows(2, 2);
    }

    private void writeRows(int node, int value) throws InterruptedException {
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.writeValue(node, id, value);
        }
    }

    private void assertRows(int node, int expectedValue) throws InterruptedException {
        for (int id = 0; id < ROW_COUNT; id++) {
            assertThat(cluster.readValue(node, id)).as("row %d", id).isEqualTo(expectedValue);
        }
    }
}
