package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.QueryExecutionException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that compute with stored values, through the stock Java driver on three nodes. */
@Timeout(180)
class GameLogicIT {
    private static final int CLIENT_COUNT = 5000;
    private static final long INITIAL_COINS = 1_000_000_000;
    private static final String PURCHASE = """
            BEGIN TRANSACTION USING REQUEST_ID ?
              LET offer = (SELECT price, item FROM game.listings WHERE kind = ? LIMIT 1);
              LET buyer = (SELECT coins, sequence FROM game.wallets WHERE player = ?);
              SELECT offer.item;
              IF offer IS NOT NULL AND (buyer.coins >= offer.price + 1 OR offer.price = 0) THEN
                DELETE FROM game.listings WHERE kind = ? AND price = offer.price AND item = offer.item;
                UPDATE game.wallets SET coins -= offer.price, sequence += 1 WHERE player = ?;
                UPDATE game.wallets SET coins += offer.price * 95 / 100 WHERE player = ?;
                INSERT INTO game.ledger (player, sequence, balance) VALUES (?, buyer.sequence + 1, buyer.coins - offer.price);
              ELSE
                UPDATE game.wallets SET gems = coalesce(gems, 0) + 1 WHERE player = ?;
              END IF
            COMMIT TRANSACTION""";

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("");
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute(
                "CREATE TABLE game.wallets (player bigint PRIMARY KEY, coins bigint, gems bigint, sequence bigint)");
        session.execute(
                "CREATE TABLE game.listings (kind bigint, price bigint, item bigint, PRIMARY KEY (kind, price, item))");
        session.execute(
                "CREATE TABLE game.ledger (player bigint, sequence bigint, balance bigint, PRIMARY KEY (player, sequence))");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gameLogicFitsOneRequest(boolean isPrepared) {
        long buyer = isPrepared ? 10 : 20;
        createMarket(buyer, 1);
        assertThat(execute(isPrepared, PURCHASE, createPurchaseValues(buyer)).wasApplied())
                .isTrue();
        assertThat(execute(isPrepared, PURCHASE, createPurchaseValues(buyer)).wasApplied())
                .isFalse();
        execute(
                isPrepared,
                "UPDATE game.wallets USING REQUEST_ID ? AND TTL coalesce(ttl(gems), ?) SET gems += 1 WHERE player = ?",
                Uuids.timeBased(),
                600,
                buyer);

        List<Row> login = execute(isPrepared, """
                BEGIN TRANSACTION
                  SELECT gems FROM game.wallets WHERE player = ?;
                  SELECT sequence, balance FROM game.ledger WHERE player = ?;
                COMMIT TRANSACTION""", buyer, buyer).all();

        assertThat(login).map(row -> row.getInt("[select]")).containsExactly(0, 1);
        assertThat(login.getFirst().getLong("wallets.gems")).isEqualTo(2);
        assertThat(login.getLast().getLong("ledger.balance")).isEqualTo(INITIAL_COINS - 100);
        assertThat(session.execute("SELECT ttl(gems) FROM game.wallets WHERE player = ?", buyer)
                        .one()
                        .getInt(0))
                .isBetween(1, 600);
    }

    @Test
    void ledgerOfAContendedWalletHasNoGapAndIsInOrder() throws Exception {
        long buyer = 30;
        createMarket(buyer, CLIENT_COUNT);
        PreparedStatement purchase = session.prepare(PURCHASE);
        Set<Long> items = new HashSet<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Row> client = () -> sendUntilAnswered(purchase.bind(createPurchaseValues(buyer)));
            for (Future<Row> result : clients.invokeAll(Collections.nCopies(CLIENT_COUNT, client))) {
                assertThat(result.get().getBoolean("[applied]")).isTrue();
                items.add(result.get().getLong("offer.item"));
            }
        }

        assertThat(items).hasSize(CLIENT_COUNT);
        long expectedBalance = INITIAL_COINS;
        long entryCount = 0;
        for (Row entry : session.execute("SELECT sequence, balance FROM game.ledger WHERE player = ?", buyer)) {
            expectedBalance -= 100 + entryCount;
            assertThat(entry.getLong("sequence")).isEqualTo(++entryCount);
            assertThat(entry.getLong("balance")).isEqualTo(expectedBalance);
        }
        assertThat(entryCount).isEqualTo(CLIENT_COUNT);
    }

    private static Row sendUntilAnswered(BoundStatement statement) throws InterruptedException {
        while (true) {
            try {
                return session.execute(statement).one();
            } catch (AllNodesFailedException | DriverTimeoutException | QueryExecutionException e) {
                Thread.sleep(500);
            }
        }
    }

    /** The seller is {@code buyer + 1}, and the kind of the listings is {@code buyer + 2}. */
    private static void createMarket(long buyer, int listingCount) {
        session.execute(
                "UPDATE game.wallets SET coins = ?, sequence = 0 WHERE player IN (?, ?)",
                INITIAL_COINS,
                buyer,
                buyer + 1);
        for (int first = 0; first < listingCount; first += 250) {
            session.execute(IntStream.range(first, Math.min(listingCount, first + 250))
                    .mapToObj(item -> "INSERT INTO game.listings (kind, price, item) VALUES (%d, %d, %d);"
                            .formatted(buyer + 2, 100 + item, item))
                    .collect(Collectors.joining("", "BEGIN BATCH ", "APPLY BATCH")));
        }
    }

    private static Object[] createPurchaseValues(long buyer) {
        return new Object[] {Uuids.timeBased(), buyer + 2, buyer, buyer + 2, buyer, buyer + 1, buyer, buyer};
    }

    private static ResultSet execute(boolean isPrepared, String cql, Object... values) {
        return isPrepared ? session.execute(session.prepare(cql).bind(values)) : session.execute(cql, values);
    }
}
