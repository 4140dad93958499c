package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failures during a join that users have reported against similar systems. Node 4 takes ranges from node 1. */
class JoinFailureCasesIT {
    private static final int ROW_COUNT = 100;

    private TestCluster cluster;
    private ItemClient client;

    @BeforeEach
    void startJoin(@TempDir Path directory) throws IOException, InterruptedException {
        cluster = new TestCluster(directory);
        cluster.start("--nodes 3");
        client = new ItemClient(cluster);
        writeRows(1, 1);
        // The command waits for the join, which the tests interrupt.
        Thread.ofPlatform().daemon().start(() -> TestCluster.runRondo(cluster.toArguments("add")));
        // The delay keeps the moves in progress until the test's next fault.
        waitUntil(
                "node 4 exists",
                () -> TestCluster.runRondo(cluster.toArguments("delay --rtt-ms 200 --node 4"))
                                .exitCode()
                        == 0);
        waitUntil("a range is in the joint phase", () -> runAdmin("ring").contains("JOINT"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        client.close();
    }

    @Test
    void twoReplicasServeWithoutTheJoinerAndAnOldReplica() throws IOException, InterruptedException {
        cluster.run("kill --node 2,4");
        assertRows(3, 1);
        writeRows(3, 2);

        cluster.run("restart --node 2,4");
        waitUntil("the ring is stable", () -> runAdmin("status").contains("The ring is stable"));
        cluster.run("kill --node 3");
        assertRows(1, 2);
    }

    @Test
    void cancelledJoinerNeitherVotesNorAnswersFromItsCopy() throws InterruptedException {
        cluster.run("pause --node 4");
        TestCluster.runSuccessfully(
                "admin", "cancel", "--host", cluster.getHost(1), "--node", cluster.getHost(4), "--wait");
        writeRows(1, 2);

        // Nodes 2 and 4 were a majority of each moving range's new replicas.
        cluster.run("kill --node 1,3");
        cluster.run("resume --node 4");
        List<CompletableFuture<AsyncResultSet>> requests = new ArrayList<>();
        for (int id = 0; id < ROW_COUNT; id++) {
            requests.add(client.executeAsync(2, "UPDATE game.items SET value = 2 WHERE id = ? IF EXISTS", id));
            requests.add(client.executeAsync(4, "SELECT value FROM game.items WHERE id = ?", id));
        }
        requests.forEach(request -> assertThatThrownBy(request::join).hasCauseInstanceOf(DriverException.class));

        cluster.run("restart --node 1,3");
        assertRows(2, 2);
    }

    private String runAdmin(String command) {
        return TestCluster.runSuccessfully("admin", command, "--host", cluster.getHost(1));
    }

    private static void waitUntil(String description, BooleanSupplier condition)
            throws IOException, InterruptedException {
        Poller.waitUntil(
                () -> condition.getAsBoolean() ? Optional.empty() : Optional.of("waiting until " + description),
                TestCluster.TIMEOUT,
                new PrintWriter(Writer.nullWriter()));
    }

    private void writeRows(int node, int value) throws InterruptedException {
        for (int id = 0; id < ROW_COUNT; id++) {
            client.writeValue(node, id, value);
        }
    }

    private void assertRows(int node, int expectedValue) throws InterruptedException {
        for (int id = 0; id < ROW_COUNT; id++) {
            assertThat(client.readValue(node, id)).as("row %d", id).isEqualTo(expectedValue);
        }
    }
}
