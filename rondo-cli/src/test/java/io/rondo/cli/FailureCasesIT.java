package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failures that users have reported against similar systems, reproduced on three real processes. */
class FailureCasesIT {
    private static final List<Integer> NODES = List.of(1, 2, 3);

    private static TestCluster cluster;
    private static ItemClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("--nodes 3");
        client = new ItemClient(cluster);
    }

    @AfterEach
    void healCluster() throws InterruptedException {
        cluster.run("heal");
        for (int node : NODES) {
            client.writeValue(node, 0, 0);
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        client.close();
    }

    @Test
    void oneOfFiveThousandClaimsWinsAndNoneFails() throws InterruptedException {
        client.writeValue(1, 1, 0);
        // One connection carries 1,024 requests.
        try (CqlSession first = cluster.connect(1);
                CqlSession second = cluster.connect(1);
                CqlSession third = cluster.connect(1)) {
            List<CqlSession> sessions = List.of(first, second, third);
            PreparedStatement claim = sessions.stream()
                    .map(session -> session.prepare("UPDATE game.items SET value = ? WHERE id = 1 IF value = 0"))
                    .toList()
                    .getFirst();

            List<Row> answers = awaitRows(IntStream.rangeClosed(1, 5000)
                    .mapToObj(index -> sessions.get(index % sessions.size())
                            .executeAsync(claim.bind(index))
                            .toCompletableFuture()));

            int winner = client.readValue(2, 1);
            assertThat(answers.get(winner - 1).getBoolean("[applied]")).isTrue();
            assertThat(answers)
                    .filteredOn(row -> !row.getBoolean("[applied]"))
                    .hasSize(4999)
                    .allMatch(row -> row.getInt("value") == winner);
        }
    }

    /** The results exceed the limit of one transaction, so part of a batch has to run in the next. */
    @Test
    void failedConditionsOnLargeRowAllReturnIt() {
        try (CqlSession session = cluster.connect(1)) {
            session.execute("CREATE TABLE game.saves (id int PRIMARY KEY, data blob)");
            ByteBuffer data = ByteBuffer.allocate(100_000);
            session.execute("INSERT INTO game.saves (id, data) VALUES (1, ?)", data);

            List<Row> answers = awaitRows(IntStream.range(0, 100)
                    .mapToObj(_ -> session.executeAsync("INSERT INTO game.saves (id) VALUES (1) IF NOT EXISTS")
                            .toCompletableFuture()));

            assertThat(answers).hasSize(100).allMatch(row -> data.equals(row.getByteBuffer("data")));
        }
    }

    @Test
    void concurrentDecrementsSellExactlyTheStockWithoutRetries() throws InterruptedException {
        client.writeValue(1, 2, 100);

        List<Row> answers = awaitRows(IntStream.range(0, 200)
                .mapToObj(index -> client.executeAsync(
                        NODES.get(index % NODES.size()),
                        "UPDATE game.items USING REQUEST_ID ? SET value = value - 1 WHERE id = 2 IF value > 0",
                        Uuids.timeBased())));

        assertThat(answers).filteredOn(row -> row.getBoolean("[applied]")).hasSize(100);
        assertThat(client.readValue(3, 2)).isZero();
    }

    @Test
    void requestIdAppliesOnceThroughEveryCoordinatorAndAfterARestart() throws InterruptedException {
        String debit = "UPDATE game.items USING REQUEST_ID ? SET value = value - ? WHERE id = 3 IF value = 10";
        UUID requestId = Uuids.timeBased();
        client.writeValue(1, 3, 10);

        assertThat(awaitRows(NODES.stream().map(node -> client.executeAsync(node, debit, requestId, 1))))
                .allMatch(row -> row.getBoolean("[applied]"));
        cluster.run("restart --all");

        for (int node : NODES) {
            assertThat(client.executeUntilAnswered(node, debit, requestId, 1).wasApplied())
                    .isTrue();
            assertThatThrownBy(client.executeAsync(node, debit, requestId, 2)::join)
                    .hasCauseInstanceOf(InvalidQueryException.class)
                    .hasMessageContaining("different");
            assertThat(client.readValue(node, 3)).isEqualTo(9);
        }
    }

    @Test
    void writeThatReachedOneReplicaStaysHiddenAfterARead() throws InterruptedException {
        leaveWriteOnFirstNode(4);
        assertThat(client.readValue(2, 4)).isZero();
        assertWriteStaysHidden(4);
    }

    @Test
    void writeThatReachedOneReplicaStaysHiddenAfterAFailedCondition() throws InterruptedException {
        leaveWriteOnFirstNode(5);
        assertThat(client.executeUntilAnswered(2, "UPDATE game.items SET value = 2 WHERE id = 5 IF value = 1")
                        .wasApplied())
                .isFalse();
        assertWriteStaysHidden(5);
    }

    @Test
    void delayedRequestDoesNotApplyAfterItsStatusWasAborted() throws InterruptedException {
        UUID requestId = Uuids.timeBased();
        client.writeValue(1, 6, 0);
        cluster.run("pause --node 1");
        CompletableFuture<AsyncResultSet> delayed =
                client.executeAsync(1, "UPDATE game.items USING REQUEST_ID ? SET value = 1 WHERE id = 6", requestId);
        String status = queryStatus(2, requestId, 6);
        cluster.run("resume --node 1");

        assertThat(status).isEqualTo("ABORTED");
        assertThatThrownBy(delayed::join).hasCauseInstanceOf(DriverException.class);
        for (int node : NODES) {
            assertThat(queryStatus(node, requestId, 6)).isEqualTo("ABORTED");
            assertThat(client.readValue(node, 6)).isZero();
        }
    }

    @Test
    void writeTimeRisesWhileAClockIsFastAndStepsBack() throws InterruptedException {
        List<Long> writeTimes = new ArrayList<>();
        for (int offsetMillis : List.of(300, 0, -300)) {
            cluster.run("skew --node 1 --ms=" + offsetMillis);
            for (int index = 0; index < 60; index++) {
                int node = NODES.get(index % NODES.size());
                client.writeValue(node, 7, index);
                writeTimes.add(client.executeUntilAnswered(node, "SELECT WRITETIME(value) FROM game.items WHERE id = 7")
                        .one()
                        .getLong(0));
            }
        }
        assertThat(writeTimes).isSorted().doesNotHaveDuplicates();
    }

    private static void leaveWriteOnFirstNode(int id) throws InterruptedException {
        client.writeValue(1, id, 0);
        cluster.run("partition --nodes 1");
        assertThatThrownBy(
                        client.executeAsync(1, "UPDATE game.items SET value = 1 WHERE id = ? IF value = 0", id)::join)
                .hasCauseInstanceOf(DriverException.class);
    }

    private static void assertWriteStaysHidden(int id) throws InterruptedException {
        cluster.run("heal");
        for (int node : NODES) {
            assertThat(client.readValue(node, id)).isZero();
        }
    }

    private static String queryStatus(int node, UUID requestId, int id) throws InterruptedException {
        return client.executeUntilAnswered(
                        node, "SELECT transaction_status(?) FROM game.items WHERE id = ?", requestId, id)
                .one()
                .getString(0);
    }

    /** Sends all {@code requests} before it waits for any, and throws if one fails. */
    private static List<Row> awaitRows(Stream<CompletableFuture<AsyncResultSet>> requests) {
        return requests.toList().stream().map(request -> request.join().one()).toList();
    }
}
