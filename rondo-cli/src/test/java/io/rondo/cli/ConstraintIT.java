package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** CHECK constraints on real nodes: their validation beside writes, stale nodes and crashes, and their place in backups. */
class ConstraintIT {
    private static final String NEGATIVE = "CHECK coins >= 0";
    private static Path directory;
    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        cluster = new TestCluster(Files.createDirectory(directory.resolve("source")));
        cluster.start("--nodes 3");
        session = cluster.connectWithoutSchemaMetadata(1);
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void violatingRowIsNamedAndThePreviousConstraintStays() {
        createWallets("named", 12_000);
        session.execute("ALTER TABLE ks.named ALTER coins CHECK coins >= -10");
        PreparedStatement update = session.prepare("UPDATE ks.named SET coins = ? WHERE player = 7 AND slot = 3");
        session.execute(update.bind(-1));

        assertInvalid(
                "ALTER TABLE ks.named ALTER coins " + NEGATIVE,
                "The row with player = 7 AND slot = 3 violates the constraint " + NEGATIVE);
        assertInvalid("ALTER TABLE ks.named ADD owner text NOT NULL", "NOT NULL");
        assertThat(describeTable(session, "named"))
                .contains("coins int CHECK coins >= -10,")
                .doesNotContain("owner");
        session.execute(update.bind(-2));
        session.execute(update.bind(0));
        session.execute("ALTER TABLE ks.named ALTER coins " + NEGATIVE);
        assertThatThrownBy(() -> session.execute(update.bind(-1)))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining(NEGATIVE);
    }

    @Test
    void driverDecodesReturningForBothOutcomes() {
        session.execute("CREATE TABLE ks.debited (player int PRIMARY KEY, coins int CHECK coins >= 0)");
        session.execute("CREATE TABLE ks.logins (player int PRIMARY KEY, total counter)");
        String debit =
                "UPDATE ks.debited USING REQUEST_ID ? SET coins -= 30 WHERE player = 1 IF coins >= 30 RETURNING coins";
        PreparedStatement prepared = session.prepare(debit);
        List<Function<UUID, Statement<?>>> binders =
                List.of(prepared::bind, id -> SimpleStatement.newInstance(debit.replace("?", id.toString())));
        for (Function<UUID, Statement<?>> binder : binders) {
            assertThat(session.execute("INSERT INTO ks.debited (player, coins) VALUES (1, 70) RETURNING coins")
                            .one()
                            .getInt(0))
                    .isEqualTo(70);
            UUID firstId = Uuids.timeBased();
            assertThat(Stream.of(firstId, Uuids.timeBased(), Uuids.timeBased(), firstId)
                            .map(id -> session.execute(binder.apply(id)))
                            .map(result ->
                                    result.wasApplied() + " " + result.one().getInt("coins")))
                    .containsExactly("true 40", "true 10", "false 10", "true 40");
        }
        session.execute("UPDATE ks.logins SET total += 1 WHERE player = 1");
        session.execute(BatchStatement.newInstance(
                BatchType.LOGGED,
                session.prepare("DELETE FROM ks.debited USING REQUEST_ID ? WHERE player = 1")
                        .bind(Uuids.timeBased()),
                SimpleStatement.newInstance("DELETE FROM ks.logins WHERE player = 1")));
        assertThat(session.execute("SELECT * FROM ks.logins")).isEmpty();
    }

    /** The second row is beyond the declared read of the command, which has no request ID. */
    @Test
    void failedStaticConditionReadsTheFirstRowOnDemand() {
        session.execute("CREATE TABLE ks.events (k int, c int, v int, version int STATIC, PRIMARY KEY (k, c))");
        session.execute("UPDATE ks.events SET v = 1, version = 2 WHERE k = 4 AND c = 0");
        session.execute("INSERT INTO ks.events (k, c) VALUES (4, 1)");
        assertThat(session.execute(
                                "BEGIN BATCH UPDATE ks.events SET version = 3 WHERE k = 4 IF version = 1; APPLY BATCH")
                        .one()
                        .getInt("c"))
                .isOne();
    }

    /** A negative write and the constraint race, and exactly one of them may win. */
    @Test
    void concurrentWriteIsRefusedOrFoundByTheValidation() {
        createWallets("raced", 0);
        PreparedStatement update = session.prepare("UPDATE ks.raced SET coins = ? WHERE player = ? AND slot = 0");
        cluster.run("delay --rtt-ms 10");
        try {
            for (int round = 0; round < 24; round++) {
                Statement<?> write = routeTo(2 + round % 2, update.bind(-1, round));
                CompletableFuture<Boolean> isWritten = CompletableFuture.supplyAsync(
                        () -> isAccepted(write), CompletableFuture.delayedExecutor(4L * round, TimeUnit.MILLISECONDS));
                boolean isAdded = isAccepted(
                        routeTo(1, SimpleStatement.newInstance("ALTER TABLE ks.raced ALTER coins " + NEGATIVE)));
                assertThat(isAdded).as("round %d", round).isNotEqualTo(isWritten.join());
                session.execute(update.bind(0, round));
                session.execute("ALTER TABLE ks.raced ALTER coins DROP CHECK");
            }
        } finally {
            cluster.run("heal");
        }
    }

    @Test
    void nodeThatMissedTheConstraintObeysIt() {
        createWallets("missed", 0);
        PreparedStatement update = session.prepare("UPDATE ks.missed SET coins = ? WHERE player = 1 AND slot = 0");
        session.execute(routeTo(3, update.bind(5)));
        CompletableFuture<?> write;
        cluster.run("pause --node 3");
        try {
            session.execute(routeTo(1, SimpleStatement.newInstance("ALTER TABLE ks.missed ALTER coins " + NEGATIVE)));
            write = session.executeAsync(routeTo(3, update.bind(-1))).toCompletableFuture();
        } finally {
            cluster.run("resume --node 3");
        }
        assertThatThrownBy(write::join).isInstanceOf(CompletionException.class);
        await().atMost(TestCluster.TIMEOUT).ignoreExceptions().until(() -> !isAccepted(routeTo(3, update.bind(-1))));
        assertThat(session.execute("SELECT coins FROM ks.missed WHERE player = 1")
                        .one()
                        .getInt(0))
                .isEqualTo(5);
    }

    @Test
    void anotherNodeFinishesTheValidationsOfACrashedOne() {
        List<String> tables = List.of("valid", "broken");
        tables.forEach(table -> createWallets(table, 60_000));
        int lastPlayer = session.execute("SELECT DISTINCT player FROM ks.broken")
                .all()
                .getLast()
                .getInt(0);
        session.execute("UPDATE ks.broken SET coins = -1 WHERE player = ? AND slot = 0", lastPlayer);
        cluster.run("delay --rtt-ms 100");
        tables.forEach(table -> {
            var _ = session.executeAsync(routeTo(
                    3, SimpleStatement.newInstance("ALTER TABLE ks.%s ALTER coins %s".formatted(table, NEGATIVE))));
        });
        await().atMost(TestCluster.TIMEOUT).until(() -> countValidations(tables) == 2);
        cluster.run("kill --node 3");
        try {
            assertThat(countValidations(tables)).isEqualTo(2);
            cluster.run("heal");
            await().atMost(TestCluster.TIMEOUT).until(() -> countValidations(tables) == 0);
            assertThat(describeTable(session, "valid")).contains(NEGATIVE);
            assertThat(describeTable(session, "broken")).doesNotContain("CHECK");
        } finally {
            cluster.run("restart --node 3");
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> isAccepted(routeTo(3, SimpleStatement.newInstance("SELECT * FROM ks.valid LIMIT 1"))));
        }
    }

    @Test
    void copyObeysTheConstraintAlsoAfterARestore() throws IOException {
        session.execute("CREATE TABLE ks.restored (player int PRIMARY KEY, coins int NOT NULL CHECK coins >= 0)");
        try (TestCluster target = cluster.restoreIntoSingleNode(directory)) {
            Path file = Files.writeString(directory.resolve("wallets.csv"), "player,coins\n1,-5\n");
            TestCluster.CommandResult copy = TestCluster.runRondo(
                    "shell", "--host", target.getHost(1), "-e", "COPY ks.restored FROM '" + file + "'");
            assertThat(copy.exitCode()).isNotZero();
            assertThat(copy.err()).contains(NEGATIVE);
            try (CqlSession restored = target.connect(1)) {
                assertThat(describeTable(restored, "restored")).contains("coins int CHECK NOT NULL AND coins >= 0");
                assertThat(restored.execute("SELECT * FROM ks.restored")).isEmpty();
            }
        }
    }

    private static void createWallets(String table, int rowCount) {
        session.execute(
                "CREATE TABLE ks.%s (player int, slot int, coins int, PRIMARY KEY (player, slot))".formatted(table));
        PreparedStatement update =
                session.prepare("UPDATE ks.%s SET coins = 1 WHERE player = ? AND slot IN ?".formatted(table));
        List<Integer> slots = IntStream.range(0, 1000).boxed().toList();
        IntStream.range(0, rowCount / slots.size()).forEach(player -> session.execute(update.bind(player, slots)));
    }

    private static long countValidations(List<String> tables) {
        return tables.stream()
                .filter(table -> describeTable(session, table).contains("being validated"))
                .count();
    }

    private static String describeTable(CqlSession source, String table) {
        SimpleStatement describe = SimpleStatement.newInstance("DESCRIBE TABLE ks." + table);
        return source.execute(source.equals(session) ? routeTo(1, describe) : describe)
                .one()
                .getString("create_statement");
    }

    private static void assertInvalid(String cql, String message) {
        assertThatThrownBy(() -> session.execute(routeTo(1, SimpleStatement.newInstance(cql))))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining(message);
    }

    private static boolean isAccepted(Statement<?> statement) {
        try {
            session.execute(statement);
            return true;
        } catch (InvalidQueryException e) {
            assertThat(e).hasMessageContaining(NEGATIVE);
            return false;
        }
    }

    private static Statement<?> routeTo(int nodeNumber, Statement<?> statement) {
        return statement.setNode(cluster.getDriverNode(session, nodeNumber));
    }
}
