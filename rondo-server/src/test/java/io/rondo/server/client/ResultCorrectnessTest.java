package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements whose wrong result would create or lose coins, as the Java driver sends them. */
class ResultCorrectnessTest {
    private static TestCluster cluster;
    private static CqlSession session;
    private static PreparedStatement debit;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        session = cluster.createSessionBuilder().build();
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE ks.wallets (player int PRIMARY KEY, coins int)");
        session.execute(
                "CREATE TABLE ks.slots (player int, slot int, coins int, note text, PRIMARY KEY (player, slot))");
        debit = session.prepare(
                "UPDATE ks.wallets USING REQUEST_ID ? SET coins = coins - ? WHERE player = ? IF coins >= ?");
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        session.close();
        cluster.close();
    }

    @AfterEach
    void removeFaults() {
        cluster.interceptor = (operation, _) -> operation.run();
    }

    @Test
    void selectInIsOneSnapshotWhenTwoPartitionsAreLargerThanTheOthers() {
        for (int index = 0; index < 200; index++) {
            session.execute(
                    "INSERT INTO ks.slots (player, slot, coins, note) VALUES (?, ?, 10, ?)",
                    index % 2,
                    index / 2,
                    "x".repeat(100));
        }
        transferBeforeEachRead();
        List<Integer> players = IntStream.range(0, 1000).boxed().toList();

        assertThat(session.execute("SELECT sum(coins) FROM ks.slots WHERE player IN ?", players)
                        .one()
                        .getInt(0))
                .isEqualTo(2000);
        List<Row> rows = session.execute("SELECT coins FROM ks.slots WHERE player IN ?", players)
                .all();
        assertThat(rows).hasSize(200);
        assertThat(rows.stream().mapToInt(row -> row.getInt(0)).sum()).isEqualTo(2000);
    }

    @Test
    void unsetOperandOfArithmeticFailsTheWholeBatch() {
        setCoins(1, 100);
        PreparedStatement purchase = session.prepare("""
                BEGIN BATCH USING REQUEST_ID ?
                  UPDATE ks.wallets SET coins = coins - ? WHERE player = 1;
                  INSERT INTO ks.slots (player, slot) VALUES (-1, 1);
                APPLY BATCH""");

        assertThatThrownBy(() -> session.execute(purchase.bind(Uuids.timeBased())))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining("unset value");
        assertThat(session.execute("SELECT * FROM ks.slots WHERE player = -1")).isEmpty();
    }

    @Test
    void secondDebitOfABatchTestsTheBalanceAfterTheFirst() {
        setCoins(2, 100);

        assertThat(session.execute(createDebits(2, 70, 70)).wasApplied()).isFalse();
        assertThat(getCoins(2)).isEqualTo(100);
        assertThat(session.execute(createDebits(2, 70, 30)).wasApplied()).isTrue();
        assertThat(getCoins(2)).isZero();
    }

    @Test
    void groupsAreOrderedByTheRowThatTheyShow() {
        for (int[] row : new int[][] {{-11, 10}, {-11, 90}, {-12, 50}}) {
            session.execute("INSERT INTO ks.slots (player, slot) VALUES (?, ?)", row[0], row[1]);
        }
        String select = "SELECT slot FROM ks.slots WHERE player IN (-11, -12) GROUP BY player ORDER BY slot ";

        assertThat(session.execute(select + "DESC LIMIT 1").map(row -> row.getInt(0)))
                .containsExactly(90);
        assertThat(session.execute(select + "ASC").map(row -> row.getInt(0))).containsExactly(10, 50);
    }

    /** Moves a coin from player 0 to player 1 before each database operation that starts while no transfer runs. */
    private static void transferBeforeEachRead() {
        SimpleStatement transfer = SimpleStatement.newInstance("""
                BEGIN BATCH USING REQUEST_ID now()
                  UPDATE ks.slots SET coins = coins - 1 WHERE player = 0 AND slot = 0;
                  UPDATE ks.slots SET coins = coins + 1 WHERE player = 1 AND slot = 0;
                APPLY BATCH""");
        AtomicBoolean isTransferring = new AtomicBoolean();
        cluster.interceptor = (operation, _) -> {
            if (isTransferring.getAndSet(true)) {
                operation.run();
            } else {
                var _ = CompletableFuture.runAsync(() -> {
                    session.execute(transfer);
                    isTransferring.set(false);
                    operation.run();
                });
            }
        };
    }

    private static BatchStatement createDebits(int player, int... prices) {
        UUID requestId = Uuids.timeBased();
        BatchStatement batch = BatchStatement.newInstance(BatchType.LOGGED);
        for (int price : prices) {
            batch = batch.add(debit.bind(requestId, price, player, price));
        }
        return batch;
    }

    private static void setCoins(int player, int coins) {
        session.execute("INSERT INTO ks.wallets (player, coins) VALUES (?, ?)", player, coins);
    }

    private static int getCoins(int player) {
        return session.execute("SELECT coins FROM ks.wallets WHERE player = ?", player)
                .one()
                .getInt(0);
    }
}
