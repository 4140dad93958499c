package io.rondo.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Trades of items for coins, and the check that a restored cluster has a consistent part of them. */
final class TradeWorkload {
    static final int PLAYER_COUNT = 100;
    private static final int ITEMS_PER_TRADER = 20;
    private static final int TRADER_COUNT = 8;
    static final long INITIAL_COINS = 1_000_000;
    private static final int BLOB_COUNT = 12;
    private static final String TRADE = """
            BEGIN TRANSACTION USING REQUEST_ID :request_id
              LET offer = (SELECT trade_count FROM game.inventory WHERE player = :seller AND item = :item);
              IF offer IS NOT NULL THEN
                DELETE FROM game.inventory WHERE player = :seller AND item = :item;
                INSERT INTO game.inventory (player, item, trade_count) VALUES (:buyer, :item, :trade_count);
                UPDATE game.wallets SET coins -= :price WHERE player = :buyer;
                UPDATE game.wallets SET coins += :price WHERE player = :seller;
              END IF
            COMMIT TRANSACTION""";

    /** The trade that raises the {@code trade_count} of {@code item} to {@code tradeCount}. */
    record Trade(UUID requestId, int item, int tradeCount, long seller, long buyer, long price) {}

    private final Queue<Trade> trades = new ConcurrentLinkedQueue<>();
    private final UUID abortedRequestId = Uuids.timeBased();
    private volatile boolean isTrading = true;

    interface Action {
        void runAction() throws Exception;
    }

    void runTradesDuring(CqlSession session, Action action) throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> traders = IntStream.range(0, TRADER_COUNT)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> runTrades(session, index), executor))
                    .toList();
            try {
                action.runAction();
            } finally {
                isTrading = false;
            }
            traders.forEach(CompletableFuture::join);
        }
    }

    void awaitFurtherTrades(int count) {
        int expectedCount = trades.size() + count;
        await().atMost(TestCluster.TIMEOUT).until(() -> trades.size() >= expectedCount);
    }

    /** Those that have been acknowledged. */
    List<Trade> listTrades() {
        return List.copyOf(trades);
    }

    void checkRestoredRows(CqlSession session, List<Trade> earlierTrades) {
        List<Row> items = session.execute("SELECT * FROM game.inventory").all();
        assertThat(items.stream().map(row -> row.getInt("item")))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, TRADER_COUNT * ITEMS_PER_TRADER)
                        .boxed()
                        .toList());
        Map<Integer, Integer> tradeCounts =
                items.stream().collect(Collectors.toMap(row -> row.getInt("item"), row -> row.getInt("trade_count")));
        Map<Boolean, List<Trade>> tradesByPresence = trades.stream()
                .collect(Collectors.partitioningBy(
                        trade -> trade.tradeCount() <= tradeCounts.getOrDefault(trade.item(), 0)));
        List<Trade> included = requireNonNull(tradesByPresence.get(true));
        List<Trade> excluded = requireNonNull(tradesByPresence.get(false));
        assertThat(Set.copyOf(included)).containsAll(earlierTrades).hasSizeGreaterThan(earlierTrades.size());
        assertThat(excluded).isNotEmpty();

        long[] expectedCoins = new long[PLAYER_COUNT];
        Arrays.fill(expectedCoins, INITIAL_COINS);
        for (Trade trade : included) {
            expectedCoins[(int) trade.buyer()] -= trade.price();
            expectedCoins[(int) trade.seller()] += trade.price();
        }
        long[] actualCoins = new long[PLAYER_COUNT];
        session.execute("SELECT * FROM game.wallets")
                .forEach(row -> actualCoins[(int) row.getLong("player")] = row.getLong("coins"));
        assertThat(actualCoins).isEqualTo(expectedCoins);

        // The statuses before the backup, and on both sides of its point.
        checkStatuses(session, included.subList(0, 50), "APPLIED");
        checkStatuses(session, included.subList(included.size() - 50, included.size()), "APPLIED");
        checkStatuses(session, excluded.subList(0, Math.min(50, excluded.size())), "ABORTED");
        assertThatThrownBy(() -> session.execute(
                        "UPDATE game.wallets USING REQUEST_ID ? SET coins = 0 WHERE player = 0", abortedRequestId))
                .hasMessageContaining(abortedRequestId.toString());
        for (int index = 0; index < BLOB_COUNT; index++) {
            Row row = requireNonNull(session.execute("SELECT value FROM game.blobs WHERE k = 0 AND c = ?", index)
                    .one());
            assertThat(row.getByteBuffer(0)).isEqualTo(createBlob(index));
        }
    }

    private static void checkStatuses(CqlSession session, List<Trade> sample, String expected) {
        for (Trade trade : sample) {
            assertThat(readStatus(session, trade.requestId(), trade.buyer())).isEqualTo(expected);
            assertThat(readStatus(session, trade.requestId(), trade.seller())).isEqualTo(expected);
        }
    }

    void createRows(CqlSession session) {
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
        session.execute(
                "CREATE TABLE game.wallets (player bigint PRIMARY KEY, coins bigint CHECK coins > -1000000000)");
        session.execute(
                "CREATE TABLE game.inventory (player bigint, item int, trade_count int, PRIMARY KEY (player, item))");
        session.execute("CREATE TABLE game.blobs (k int, c int, value blob, PRIMARY KEY (k, c))");
        // This changes the table ID, and raises the schema fence above the restored register's version.
        session.execute("TRUNCATE game.blobs");
        for (long player = 0; player < PLAYER_COUNT; player++) {
            session.execute("INSERT INTO game.wallets (player, coins) VALUES (?, ?)", player, INITIAL_COINS);
        }
        assertThat(readStatus(session, abortedRequestId, 0)).isEqualTo("ABORTED");
        for (int item = 0; item < TRADER_COUNT * ITEMS_PER_TRADER; item++) {
            session.execute("INSERT INTO game.inventory (player, item, trade_count) VALUES (0, ?, 0)", item);
        }
        for (int index = 0; index < BLOB_COUNT; index++) {
            executeWithRetries(
                    session,
                    SimpleStatement.newInstance(
                            "INSERT INTO game.blobs (k, c, value) VALUES (0, ?, ?)", index, createBlob(index)));
        }
    }

    /** The blobs span several chunks, and the first exceeds the body limit of other HTTP requests. */
    private static ByteBuffer createBlob(int index) {
        byte[] bytes = new byte[index == 0 ? 2 << 20 : 100_000];
        new SplittableRandom(index).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    /** Each trader has its own items, so that every trade applies. All share the wallets. */
    private void runTrades(CqlSession session, int traderIndex) {
        PreparedStatement statement = session.prepare(TRADE);
        SplittableRandom random = new SplittableRandom(traderIndex);
        long[] owners = new long[ITEMS_PER_TRADER];
        int[] tradeCounts = new int[ITEMS_PER_TRADER];
        while (isTrading) {
            int index = random.nextInt(ITEMS_PER_TRADER);
            long buyer = (owners[index] + random.nextInt(1, PLAYER_COUNT)) % PLAYER_COUNT;
            Trade trade = new Trade(
                    Uuids.timeBased(),
                    traderIndex * ITEMS_PER_TRADER + index,
                    ++tradeCounts[index],
                    owners[index],
                    buyer,
                    random.nextLong(1, 100));
            BoundStatement bound = statement
                    .bind()
                    .setUuid("request_id", trade.requestId())
                    .setInt("item", trade.item())
                    .setInt("trade_count", trade.tradeCount())
                    .setLong("seller", trade.seller())
                    .setLong("buyer", trade.buyer())
                    .setLong("price", trade.price());
            executeWithRetries(session, bound);
            owners[index] = buyer;
            trades.add(trade);
        }
    }

    /** Repeats the idempotent {@code statement} while a node fails, or refuses writes after a large one. */
    private static void executeWithRetries(CqlSession session, Statement<?> statement) {
        await().atMost(TestCluster.TIMEOUT)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(DriverException.class)
                .untilAsserted(() -> session.execute(statement));
    }

    private static String readStatus(CqlSession session, UUID requestId, long player) {
        Row row = session.execute("SELECT transaction_status(?) FROM game.wallets WHERE player = ?", requestId, player)
                .one();
        return requireNonNull(requireNonNull(row).getString(0));
    }
}
