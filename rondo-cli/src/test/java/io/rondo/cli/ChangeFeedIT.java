package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.store.ObjectStore;
import io.rondo.archive.store.ObjectStores;
import io.rondo.feed.ChangeEvent;
import io.rondo.feed.ChangeFeed;
import io.rondo.feed.Cursor;
import io.rondo.feed.FeedGapException;
import io.rondo.feed.FeedOptions;
import io.rondo.feed.Transaction;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeFeedIT {
    private static final String STATEMENTS = """
            CREATE TABLE game.events (k int, c int, d text, s int STATIC, v int, PRIMARY KEY (k, c, d)) WITH cdc = true AND CLUSTERING ORDER BY (c ASC, d DESC)
            INSERT INTO game.events (k, c, d, s, v) VALUES (1, 255, 'a', 5, 6)
            UPDATE game.events USING REQUEST_ID $id SET v += 1 WHERE k = 1 AND c = 255 AND d = 'a'
            UPDATE game.events SET v = 0 WHERE k = 1 AND c = 255 AND d = 'a' IF v = 100
            ALTER TABLE game.events ADD tags set<text>
            UPDATE game.events SET tags += {'x'} WHERE k = 1 AND c = 7 AND d = 'b'
            BEGIN TRANSACTION USING REQUEST_ID $id LET r = (SELECT v FROM game.events WHERE k = 1 AND c = 255 AND d = 'a'); DELETE FROM game.events WHERE k = 1 AND c = r.v AND d = 'b'; COMMIT TRANSACTION
            DELETE FROM game.events WHERE k = 1 AND c = 255 AND d = 'a'
            DELETE FROM game.events WHERE k = 1 AND c = 255 AND d < 'm'
            DELETE FROM game.events WHERE k = 1
            INSERT INTO game.events (k, c, d, v) VALUES (4, 4, 'c', 4) USING TTL 600
            TRUNCATE game.events
            ALTER TABLE game.events WITH cdc = false
            INSERT INTO game.events (k, s) VALUES (2, 2)
            DROP TABLE game.events
            CREATE TABLE game.events (k int PRIMARY KEY, n counter) WITH cdc = true
            UPDATE game.events USING REQUEST_ID $id SET n = n + 2 WHERE k = 3
            DELETE FROM game.events WHERE k IN (3, 3)
            """;
    private static final String EXPECTED_EVENTS = """
            {operation:create,cdc:true,columns:{k:int,c:int,d:text,s:int,v:int}}
            {operation:upsert,key:{k:1},after:{s:5}}
            {operation:upsert,key:{k:1,c:255,d:a},after:{v:6}}
            {operation:upsert,key:{k:1,c:255,d:a},before:{v:6},after:{v:7}}
            {operation:alter,cdc:true,columns:{k:int,c:int,d:text,s:int,tags:set<text>,v:int}}
            {operation:upsert,key:{k:1,c:7,d:b},after:{tags:[x],v:null}}
            {operation:delete,key:{k:1,c:7,d:b},before:{tags:[x],v:null}}
            {operation:delete,key:{k:1,c:255,d:a},before:{tags:null,v:7}}
            {operation:delete_range,key:{k:1},start:{c:255,d:m},start_inclusive:false,end:{c:255},end_inclusive:true}
            {operation:delete_partition,key:{k:1}}
            {operation:upsert,key:{k:4,c:4,d:c},after:{tags:null,v:4},expires:10min}
            {operation:truncate,cdc:true,columns:{k:int,c:int,d:text,s:int,tags:set<text>,v:int}}
            {operation:alter,cdc:false,columns:{k:int,c:int,d:text,s:int,tags:set<text>,v:int}}
            {operation:drop,cdc:false,columns:{k:int,c:int,d:text,s:int,tags:set<text>,v:int}}
            {operation:create,cdc:true,columns:{k:int,n:counter}}
            {operation:upsert,key:{k:3},after:{n:2}}
            {operation:delete,key:{k:3},before:{n:2}}
            """;

    private final TradeWorkload workload = new TradeWorkload();

    @TempDir
    private Path directory;

    @Test
    void feedHasEveryChangeOnceThroughAKill() throws Exception {
        List<Path> firstSegments;
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.start("--nodes 3");
            try (CqlSession session = cluster.connect(2)) {
                workload.createRows(session);
                assertThatThrownBy(() -> session.execute("ALTER TABLE game.wallets WITH cdc = true"))
                        .hasMessageContaining("rondo admin archive start");
                TestCluster.runSuccessfully(
                        "admin", "archive", "start", "--location", getLocation(), "--host", cluster.getHost(2));
                firstSegments = listSegmentsOfFirstNode();
                session.execute("ALTER TABLE game.wallets WITH cdc = true");
                session.execute("ALTER TABLE game.inventory WITH cdc = true");
                STATEMENTS
                        .lines()
                        .forEach(line -> session.execute(
                                line.replace("$id", Uuids.timeBased().toString())));
                session.execute("CREATE TABLE game.bank (player int PRIMARY KEY, coins bigint) WITH cdc = true");
                session.execute("INSERT INTO game.bank (player, coins) VALUES (1, 100)");
                session.execute(
                        "BEGIN BATCH UPDATE game.bank SET coins = 70 WHERE player = 1; UPDATE game.bank SET coins = 30 WHERE player = 2; APPLY BATCH");
                session.execute("DELETE FROM game.bank WHERE player = 2");
                workload.runTradesDuring(session, () -> {
                    workload.awaitFurtherTrades(200);
                    cluster.run("kill --node 3");
                    workload.awaitFurtherTrades(200);
                });
            }
            Instant endTime = Instant.now().plusSeconds(1);
            try (ChangeFeed feed = ChangeFeed.open(createOptions(), null)) {
                await().atMost(TestCluster.TIMEOUT)
                        .ignoreException(FeedGapException.class)
                        .until(() -> feed.readBatch().isEmpty()
                                && feed.getCursorTime().isAfter(endTime));
            }
        }
        checkCommand();
        checkTrades();
        checkCoinAudit();
        checkGapIsReported(firstSegments.size());
    }

    private void checkCommand() throws IOException {
        List<String> events = new ArrayList<>();
        List<String> lines = runChanges("cursor").out().lines().toList();
        for (String line : lines) {
            ObjectNode event = (ObjectNode) Json.MAPPER.readTree(line);
            event.remove(List.of("table", "transaction", "request_id", "commit_time", "event_count", "last"));
            if (event.has("expires")) {
                Instant commitTime = Instant.parse(
                        Json.MAPPER.readTree(line).get("commit_time").asText());
                Instant expiryTime = Instant.parse(event.get("expires").get("v").asText());
                event.put(
                        "expires",
                        Math.round(Duration.between(commitTime, expiryTime).toMillis() / 60e3) + "min");
            }
            event.properties().removeIf(field -> field.getValue().isNull());
            events.add(event.toString().replace("\"", ""));
        }
        assertThat(events).containsExactlyElementsOf(EXPECTED_EVENTS.lines().toList());
        assertThat(runChanges("cursor")).isEqualTo(new TestCluster.CommandResult(0, "", ""));

        int startIndex = 3;
        String startTime =
                Json.MAPPER.readTree(lines.get(startIndex)).get("commit_time").asText();
        assertThat(runChanges("later-cursor", "--from", startTime).out().lines())
                .containsExactlyElementsOf(lines.subList(startIndex, lines.size()));
    }

    private void checkTrades() throws Exception {
        List<Transaction> transactions = readTrades(createOptions().withBatchBytes(100_000));
        assertThat(transactions.stream().map(Transaction::requestId))
                .containsExactlyInAnyOrderElementsOf(workload.listTrades().stream()
                        .map(TradeWorkload.Trade::requestId)
                        .toList());
        long[] coins = new long[TradeWorkload.PLAYER_COUNT];
        Arrays.fill(coins, TradeWorkload.INITIAL_COINS);
        for (Transaction transaction : transactions) {
            assertThat(transaction.events()).hasSize(4);
            for (ChangeEvent event : transaction.events()) {
                if (event instanceof ChangeEvent.RowChange row
                        && row.table().name().equals("wallets")) {
                    int player = (int) row.key().getLong("player");
                    assertThat(requireNonNull(row.before()).getLong("coins")).isEqualTo(coins[player]);
                    coins[player] = requireNonNull(row.after()).getLong("coins");
                }
            }
            assertThat(LongStream.of(coins).sum()).isEqualTo(TradeWorkload.PLAYER_COUNT * TradeWorkload.INITIAL_COINS);
        }
        Map<String, Integer> eventCounts = new HashMap<>();
        for (int shardNumber = 1; shardNumber <= 3; shardNumber++) {
            readTrades(createOptions().withShard(shardNumber, 3))
                    .forEach(part -> eventCounts.merge(part.id(), part.events().size(), Integer::sum));
        }
        assertThat(eventCounts)
                .isEqualTo(
                        transactions.stream().collect(Collectors.toMap(Transaction::id, Transaction::totalEventCount)));
    }

    /** Opens the feed again after each batch. */
    private static List<Transaction> readTrades(FeedOptions options) throws Exception {
        List<Transaction> trades = new ArrayList<>();
        Cursor cursor = null;
        while (true) {
            try (ChangeFeed feed = ChangeFeed.open(options, cursor)) {
                List<Transaction> batch = feed.readBatch();
                if (batch.isEmpty()) {
                    return trades;
                }
                assertThat(batch.size() * 1000L).isLessThan(options.batchBytes());
                batch.stream()
                        .filter(transaction -> transaction.events().getFirst() instanceof ChangeEvent.RowChange)
                        .forEach(trades::add);
                cursor = Cursor.parse(feed.getCursor().toString());
            }
        }
    }

    private void checkCoinAudit() throws IOException, InterruptedException {
        Process audit = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        "../examples/CoinAudit.java",
                        getLocation(),
                        "game.bank")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(audit.inputReader(UTF_8).lines().map(line -> line.replaceAll(".*: ", "")))
                .containsExactly("+100", "-30", "70");
        assertThat(audit.waitFor()).isZero();
    }

    private List<Path> listSegmentsOfFirstNode() throws IOException {
        try (ObjectStore store = ObjectStores.open(getLocation())) {
            return store.list(SegmentKey.formatNodePrefix(1)).stream()
                    .map(object -> directory.resolve("archive").resolve(object.key()))
                    .toList();
        }
    }

    /** The first {@code keptCount} segments complete the base copy of the schema. */
    private void checkGapIsReported(int keptCount) throws IOException {
        List<Path> segments = listSegmentsOfFirstNode();
        for (Path segment : segments.subList(keptCount, keptCount + 4)) {
            Files.delete(segment);
        }
        TestCluster.CommandResult result = runChanges("other-cursor");
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.err()).contains("lacks the changes from", "is missing", "--from");

        // The last segment need not continue every range, so there may be no time for --from.
        for (Path segment : segments.subList(keptCount + 4, segments.size() - 1)) {
            Files.delete(segment);
        }
        result = runChanges("third-cursor");
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.err()).contains("lacks the changes from", "is missing");
    }

    private TestCluster.CommandResult runChanges(String cursorFile, String... options) {
        Stream<String> arguments = Stream.of(
                "changes",
                "--location",
                getLocation(),
                "--table",
                "game.events",
                "--cursor-file",
                directory.resolve(cursorFile).toString());
        return TestCluster.runRondo(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
    }

    private FeedOptions createOptions() {
        return new FeedOptions(getLocation(), Set.of("game.wallets", "game.inventory"));
    }

    private String getLocation() {
        return "file://" + directory.resolve("archive");
    }
}
