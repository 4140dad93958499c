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
import io.rondo.server.disk.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
    private static final int PLAYER_COUNT = 100;
    private static final int ITEMS_PER_TRADER = 20;
    private static final int TRADER_COUNT = 8;
    private static final long INITIAL_COINS = 1_000_000;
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
    private record Trade(UUID requestId, int item, int tradeCount, long seller, long buyer, long price) {}

    private final Queue<Trade> trades = new ConcurrentLinkedQueue<>();
    private final UUID abortedRequestId = Uuids.timeBased();
    private volatile boolean isTrading = true;

    @Test
    void backupDuringTradesAndNodeFailureRestoresIntoClusterOfAnotherSize(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("backup");
        List<Trade> earlierTrades;
        try (TestCluster source = new TestCluster(directory.resolve("source"))) {
            // The default, since the small profile retains only a few seconds of these trades.
            source.start("--nodes 3 --set history_bytes=2GiB");
            try (CqlSession session = source.connect(1);
                    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                createRows(session);
                assertThat(readStatus(session, abortedRequestId, 0)).isEqualTo("ABORTED");
                List<CompletableFuture<Void>> traders = IntStream.range(0, TRADER_COUNT)
                        .mapToObj(index -> CompletableFuture.runAsync(() -> runTrades(session, index), executor))
                        .toList();
                try {
                    await().atMost(TestCluster.TIMEOUT).until(() -> trades.size() >= 300);
                    earlierTrades = List.copyOf(trades);
                    Future<String> output = executor.submit(
                            () -> TestCluster.runSuccessfully(createArguments("backup", source, backup)));
                    // The barrier that the outcomes wait for takes longer than this poll and the kill.
                    await().atMost(TestCluster.TIMEOUT)
                            .pollInterval(Duration.ofMillis(5))
                            .until(() -> output.isDone() || Files.exists(backup.resolve("range-40.rows")));
                    source.run("kill --node 3");
                    assertThat(output.get()).contains("Copying rows: 64 of 64 ranges", "Retrying: range");
                } finally {
                    isTrading = false;
                }
                traders.forEach(CompletableFuture::join);
            }
            for (String name : List.of("manifest.json", "range-0.rows")) {
                assertThat(Files.getPosixFilePermissions(backup.resolve(name)))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
            }
            assertThat(Files.getPosixFilePermissions(source.getNodeDirectory(1).resolve("data")))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
            assertRefused(createArguments("backup", source, backup), "is not empty");
            assertRefused(createArguments("restore", source, backup), "has or had a schema");
        }
        try (TestCluster target = new TestCluster(directory.resolve("target"))) {
            target.run("start --profile small --loops 1 --ranges 16 --nodes 4 --base-address " + target.getHost(1));
            checkDamagedBackupsAreRefused(target, backup);
            // This succeeds only if no refused restore has written the schema, which precedes all rows.
            TestCluster.runSuccessfully(createArguments("restore", target, backup));
            try (CqlSession session = target.connect(1)) {
                checkRestoredRows(session, earlierTrades);
            }
        }
    }

    private void checkRestoredRows(CqlSession session, List<Trade> earlierTrades) {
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

    private static void checkDamagedBackupsAreRefused(TestCluster target, Path backup) throws IOException {
        String[] arguments = createArguments("restore", target, backup);
        for (String name : List.of("manifest.json", "range-63.rows", "range-63.outcomes")) {
            Path file = backup.resolve(name);
            byte[] original = Files.readAllBytes(file);
            byte[] corrupted = original.clone();
            corrupted[corrupted.length / 2] ^= 1;
            Files.write(file, corrupted);
            assertRefused(arguments, name + " fails its checksum");
            Files.write(file, Arrays.copyOf(original, original.length - 1));
            assertRefused(arguments, name + " fails its checksum");
            Files.delete(file);
            assertRefused(arguments, name + " is missing");
            Files.write(file, original);
        }
        Path futureBackup = Files.createDirectory(backup.resolveSibling("future"));
        RecordFile.write(futureBackup.resolve("manifest.json"), 5, Map.of());
        assertRefused(createArguments("restore", target, futureBackup), "has format version 5");
        assertThatThrownBy(() -> RecordFile.read(backup.resolve("manifest.json"), 3, Map.class))
                .hasMessageContaining("has format version 4");
        assertThat(TestCluster.runSuccessfully("admin", "restore", "--verify-only", "--directory", backup.toString()))
                .contains("Verified");
    }

    private static void assertRefused(String[] arguments, String expectedMessage) {
        TestCluster.CommandResult result = TestCluster.runRondo(arguments);
        assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
        assertThat(result.err()).contains(expectedMessage);
    }

    private static String[] createArguments(String operation, TestCluster cluster, Path backup) {
        return new String[] {"admin", operation, "--host", cluster.getHost(1), "--directory", backup.toString()};
    }

    private static void createRows(CqlSession session) {
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
        session.execute("CREATE TABLE game.wallets (player bigint PRIMARY KEY, coins bigint)");
        session.execute(
                "CREATE TABLE game.inventory (player bigint, item int, trade_count int, PRIMARY KEY (player, item))");
        session.execute("CREATE TABLE game.blobs (k int, c int, value blob, PRIMARY KEY (k, c))");
        // This changes the table ID, and raises the schema fence above the restored register's version.
        session.execute("TRUNCATE game.blobs");
        for (long player = 0; player < PLAYER_COUNT; player++) {
            session.execute("INSERT INTO game.wallets (player, coins) VALUES (?, ?)", player, INITIAL_COINS);
        }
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
