package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.fasterxml.jackson.databind.JsonNode;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.format.Json;
import io.rondo.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives trades through faults, and restores several times. */
class ArchiveIT {
    /** A time, and the trades that were acknowledged before it. */
    private record Mark(Instant time, List<TradeWorkload.Trade> earlierTrades) {}

    private final TradeWorkload workload = new TradeWorkload();

    @TempDir
    private Path directory;

    @Test
    void directoryArchiveOutlastsKillAndDecommission() throws Exception {
        Path store = directory.resolve("archive");
        String archiveOptions = "--location file://" + store;
        List<Mark> marks = new ArrayList<>();
        try (TestCluster source = new TestCluster(directory.resolve("source"))) {
            source.start("--nodes 4");
            try (CqlSession session = source.connect(2)) {
                workload.createRows(session);
                session.execute(SimpleStatement.newInstance("CREATE INDEX ON game.wallets (coins)")
                        .setTimeout(TestCluster.TIMEOUT));
                workload.runTradesDuring(session, () -> {
                    runAdmin(source, "archive start " + archiveOptions);
                    source.run("kill --node 3");
                    marks.add(createMark());
                    source.run("restart --node 3");
                    runAdmin(source, "decommission --wait --node " + source.getHost(1));
                    marks.add(createMark());
                });
                session.execute("TRUNCATE game.wallets");
                runAdmin(source, "archive stop");
                JsonNode status = readStatus(source, archiveOptions);
                assertThat(status.get("restorable")).hasSize(1);
                checkTableRestore(
                        source,
                        session,
                        archiveOptions + " --time " + marks.getFirst().time());
            }
        }
        String restore =
                "restore " + archiveOptions + " --time " + marks.getLast().time();
        try (TestCluster target = startTarget("--nodes 3")) {
            checkUnreadableObjectsAreNamed(target, store, restore);
            interruptRestore(target, restore);
            assertThat(tryAdmin(
                                    target,
                                    "restore " + archiveOptions + " --time "
                                            + marks.getFirst().time())
                            .err())
                    .contains("the target has another restore");
            assertThat(runAdmin(target, restore).err()).contains("Resuming").doesNotContain("with transactions");
            checkCluster(target, marks.getLast());
            try (CqlSession session = target.connect(1)) {
                checkIndex(session, "game.wallets");
            }
            assertThat(tryAdmin(target, restore).err()).contains("has or had a schema");
        }
    }

    @Test
    void encryptedS3ArchiveOutlastsOutageOfTheStoreAndLossOfAllNodes() throws Exception {
        Path keyFile = Files.writeString(directory.resolve("key"), "5a".repeat(32));
        String archiveOptions = "--location s3://" + S3Server.BUCKET + "/game --key-file " + keyFile;
        List<Mark> marks = new ArrayList<>();
        try (S3Server server = new S3Server(directory.resolve("s3"))) {
            System.getProperties().putAll(server.getSystemProperties());
            String nodeOptions = server.getSystemProperties().entrySet().stream()
                    .map(property -> " --jvm-option=-D" + property.getKey() + "=" + property.getValue())
                    .collect(Collectors.joining());
            try (TestCluster source = new TestCluster(directory.resolve("source"))) {
                source.start("--nodes 3" + nodeOptions);
                try (CqlSession session = source.connect(2)) {
                    runAdmin(source, "archive start " + archiveOptions);
                    workload.createRows(session);
                    session.execute("ALTER TABLE game.wallets WITH cdc = true");
                    workload.runTradesDuring(session, () -> {
                        server.killProcess();
                        await().atMost(TestCluster.TIMEOUT)
                                .until(() -> source.readMetric(3, "rondo_archive_failing_tasks") > 0
                                        && source.readMetric(3, "rondo_archive_spool_bytes") > 0);
                        source.run("kill --node 3");
                        marks.add(createMark());
                        source.run("restart --node 3");
                    });
                    server.restartProcess();
                    // Until the nodes have uploaded their spools, the log can end at a hole, which the feed reports.
                    Instant restartTime = Instant.now();
                    await().atMost(TestCluster.TIMEOUT)
                            .pollInterval(Duration.ofSeconds(1))
                            .untilAsserted(() -> assertThat(Instant.parse(readStatus(source, "")
                                            .get("latest_time")
                                            .asText()))
                                    .isAfter(restartTime));
                }
            }
            TestCluster.CommandResult feed =
                    TestCluster.runRondo(("changes --table game.wallets " + archiveOptions).split(" ", -1));
            assertThat(feed.err()).isEmpty();
            assertThat(feed.out())
                    .contains(marks.getFirst().earlierTrades().stream()
                            .map(trade -> trade.requestId().toString())
                            .toList());
            try (TestCluster target = startTarget("--nodes 3" + nodeOptions)) {
                assertThat(tryAdmin(target, "restore --location s3://" + S3Server.BUCKET + "/game")
                                .err())
                        .contains("is encrypted");
                runAdmin(
                        target,
                        "restore " + archiveOptions + " --time "
                                + marks.getFirst().time());
                checkCluster(target, marks.getFirst());
            }
        }
    }

    private Mark createMark() {
        workload.awaitFurtherTrades(50);
        List<TradeWorkload.Trade> earlierTrades = workload.listTrades();
        workload.awaitFurtherTrades(50);
        Mark mark = new Mark(Instant.now(), earlierTrades);
        workload.awaitFurtherTrades(50);
        return mark;
    }

    private void checkCluster(TestCluster target, Mark mark) {
        try (CqlSession session = target.connect(1)) {
            workload.checkRestoredRows(session, mark.earlierTrades());
        }
    }

    private static void checkTableRestore(TestCluster cluster, CqlSession session, String options) {
        String restore = "restore " + options + " --table game.wallets --into ";
        runAdmin(cluster, restore + "game.old_wallets");
        List<Row> wallets = session.execute("SELECT * FROM game.old_wallets").all();
        assertThat(wallets)
                .hasSize(TradeWorkload.PLAYER_COUNT)
                .anyMatch(row -> row.getLong("coins") != TradeWorkload.INITIAL_COINS);
        assertThat(wallets.stream().mapToLong(row -> row.getLong("coins")).sum())
                .isEqualTo(TradeWorkload.PLAYER_COUNT * TradeWorkload.INITIAL_COINS);

        await().atMost(TestCluster.TIMEOUT)
                .ignoreException(InvalidQueryException.class)
                .untilAsserted(() -> checkIndex(session, "game.old_wallets"));
        assertThatThrownBy(() -> session.execute("UPDATE game.old_wallets SET coins = -2000000000 WHERE player = 7"))
                .hasMessageContaining("CHECK");

        runAdmin(cluster, restore + "repair.victims --partition 7 --partition 42");
        assertThat(session.execute("SELECT * FROM repair.victims")
                        .map(Row::getFormattedContents)
                        .all())
                .containsExactlyElementsOf(wallets.stream()
                        .filter(row -> Set.of(7L, 42L).contains(row.getLong("player")))
                        .map(Row::getFormattedContents)
                        .toList());
        assertThat(tryAdmin(cluster, restore + "game.wallets").err()).contains("table game.wallets exists");
        assertThat(session.execute("SELECT * FROM game.wallets").all()).isEmpty();
    }

    private static void checkIndex(CqlSession session, String table) {
        Map<Long, List<Long>> playersByCoins = session.execute("SELECT player, coins FROM " + table).all().stream()
                .collect(Collectors.groupingBy(
                        row -> row.getLong(1), Collectors.mapping(row -> row.getLong(0), Collectors.toList())));
        assertThat(playersByCoins)
                .isNotEmpty()
                .allSatisfy((coins, players) -> assertThat(
                                session.execute("SELECT player FROM " + table + " WHERE coins = " + coins)
                                        .map(row -> row.getLong(0))
                                        .all())
                        .isEqualTo(players));
    }

    /** The later restore succeeds only if these have written nothing. */
    private static void checkUnreadableObjectsAreNamed(TestCluster target, Path store, String restore)
            throws IOException {
        Path file;
        try (Stream<Path> files = Files.list(store.resolve("base"))) {
            file = files.max(Comparator.comparingLong(each -> each.toFile().length()))
                    .orElseThrow();
        }
        // A range can have several base copies, and a restore needs only one.
        String rangePrefix = file.getFileName().toString().split("-", -1)[0];
        List<Path> copies;
        try (Stream<Path> files = Files.list(store.resolve("base"))) {
            copies = files.filter(each -> each.getFileName().toString().startsWith(rangePrefix))
                    .toList();
        }
        List<byte[]> originals = new ArrayList<>();
        for (Path copy : copies) {
            byte[] altered = Files.readAllBytes(copy);
            originals.add(altered.clone());
            altered[altered.length / 2] ^= 1;
            Files.write(copy, altered);
        }
        assertThat(tryAdmin(target, restore).err())
                .containsAnyOf(copies.stream().map(copy -> copy + " is damaged").toArray(String[]::new))
                .contains("no time is restorable");
        for (Path copy : copies) {
            Files.delete(copy);
        }
        assertThat(tryAdmin(target, restore).err()).containsPattern("base/range\\d+-\\* is missing");
        for (int index = 0; index < copies.size(); index++) {
            Files.write(copies.get(index), originals.get(index));
        }
    }

    private static void interruptRestore(TestCluster target, String restore) throws Exception {
        AdminClient client = new AdminClient(null);
        Thread command = Thread.ofPlatform().start(() -> tryAdmin(target, restore + " --parallelism 1"));
        await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .ignoreExceptions()
                .until(() ->
                        client.sendRequest(target.getAdminAddress(1), "backup/metadata", null, BackupMetadata.class)
                                        .schema()
                                        .length
                                > 0);
        command.interrupt();
        command.join();
    }

    private TestCluster startTarget(String options) throws IOException {
        TestCluster target = new TestCluster(directory.resolve("target"));
        target.run("start --profile small --loops 1 --ranges 16 --base-address " + target.getHost(1) + " " + options);
        return target;
    }

    private static JsonNode readStatus(TestCluster cluster, String options) throws IOException {
        return Json.MAPPER.readTree(
                runAdmin(cluster, "archive status --json " + options).out());
    }

    private static TestCluster.CommandResult runAdmin(TestCluster cluster, String arguments) {
        TestCluster.CommandResult result = tryAdmin(cluster, arguments);
        assertThat(result.exitCode()).as("%s: %s", arguments, result.output()).isZero();
        return result;
    }

    private static TestCluster.CommandResult tryAdmin(TestCluster cluster, String arguments) {
        return TestCluster.runRondo(("admin " + arguments + " --host " + cluster.getHost(2)).split(" +", -1));
    }
}
