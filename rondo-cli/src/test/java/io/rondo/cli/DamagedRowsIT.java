package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.cli.admin.StatusReport;
import io.rondo.cli.api.AdminClient;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.type.Values;
import io.rondo.protocol.ring.Ranges;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.CopyComparison;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flipped bits in table files. */
class DamagedRowsIT {
    private static final int ROW_COUNT = 800;
    private static final int VALUE_BYTES = 16 << 10;
    private static final Ranges RANGES = new Ranges(64);
    private static final String INSERT_ITEM = "INSERT INTO game.items (id, value) VALUES (?, ?)";

    @TempDir
    private Path directory;

    @Test
    void damagedNodeKeepsItsVotesWhileAnotherIsRebuilt() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            Counters counters = createDamagedCluster(cluster);
            cluster.run("start");
            cluster.run("wipe --node 3");

            try (CqlSession session = cluster.connect(1)) {
                Runnable readAndRebuild = () -> {
                    assertAllRows(session, cluster.getHost(1));
                    cluster.run("restart --node 3");
                    await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                        ClusterStatus status = cluster.getStatus(2);
                        assertThat(status.isStable()).isTrue();
                        assertThat(status.nodes()).map(ClusterStatus.Member::id).containsExactly(1, 2, 4);
                    });
                };
                assertThat(counters.runUnderLoad(session, readAndRebuild)).isEmpty();
            }

            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.readEventCount(1, "rows_repaired"))
                            .isPositive());
            cluster.run("kill --node 2");
            try (CqlSession session = cluster.connect(1)) {
                assertThat(cluster.readLog(1)).doesNotContain("all rows must be copied");
                long repairedCount = cluster.readEventCount(1, "rows_repaired");
                long itemCount =
                        streamDamagedIds(session, "items", cluster.readLog(1)).count();
                long receiptCount = itemCount
                        + streamDamagedIds(session, "counters", cluster.readLog(1))
                                .map(counters::countWrites)
                                .sum();
                assertThat(itemCount).isBetween(1L, ROW_COUNT / 10L);
                assertThat(repairedCount).isLessThanOrEqualTo(ROW_COUNT / 10L + receiptCount);
                assertAllRows(session, cluster.getHost(1));
                counters.assertNothingLost(session, null);
            }
        }
    }

    @Test
    void onePassOfTheScrubRepairsRowsThatNoClientReads() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            createDamagedCluster(cluster);
            cluster.run("start --set scrub_interval_ms=20");

            await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                NodeStatus status = StatusReport.collect(new AdminClient(null), cluster.getAdminAddress(1))
                        .nodeStatuses()
                        .get(1);
                assertThat(status).isNotNull();
                assertThat(status.lastScrubMicros()).isPositive();
                assertThat(status.hasDamagedRows()).isFalse();
                assertThat(status.replicaDifferenceCount()).isZero();
            });
            assertThat(cluster.readEventCount(1, "rows_repaired")).isPositive();
            cluster.run("kill --node 2");
            try (CqlSession session = cluster.connect(1)) {
                assertAllRows(session, cluster.getHost(1));
            }
        }
    }

    @Test
    void damagedSurvivorNeedsConsentToPartialCopies() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            createDamagedCluster(cluster);
            cluster.run("wipe --node 2,3");
            Files.delete(cluster.getNodeDirectory(1).resolve("data/rows/CURRENT"));
            cluster.run("restart --node 1");
            Function<String, CommandResult> recover = options -> TestCluster.runRondo(
                    ("admin recover-range --lost-nodes 2,3 --host " + cluster.getHost(1) + options).split(" ", -1));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> recover.apply("").output().contains("MAY_BE_LOST"));

            assertThat(recover.apply(" --accept-data-loss").output()).contains("add --accept-partial-copies");
            assertThat(recover.apply("").output()).contains("partial copy").doesNotContain("writes after");
            assertThat(recover.apply(" --accept-data-loss --accept-partial-copies")
                            .exitCode())
                    .isZero();
        }
    }

    @Test
    void operatorGivesUpDamageThatIsFoundOnTheOnlyReplica() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            createDamagedCluster(cluster);
            cluster.run("wipe --node 2,3");
            cluster.run("restart --node 1");
            Function<String, CommandResult> recover = options ->
                    TestCluster.runRondo(("admin recover-range --host " + cluster.getHost(1) + options).split(" ", -1));
            String consent = " --accept-data-loss --accept-partial-copies";
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> recover.apply(" --lost-nodes 2,3" + consent).exitCode() == 0);
            cluster.run("restart --node 2,3 --no-wait");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> recover.apply("").output().contains("partial copy"));
            assertThat(recover.apply(" --accept-data-loss").output()).contains("add --accept-partial-copies");

            // The copies find the damaged blocks one after another.
            await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                assertThat(recover.apply(consent).output()).contains("no range has damaged rows");
                ClusterStatus status = cluster.getStatus(1);
                assertThat(status.nodes()).hasSize(3);
                assertThat(status.isStable()).isTrue();
            });

            cluster.run("kill --node 1");
            try (CqlSession session = cluster.connect(2)) {
                assertThat(session.execute("SELECT id, value FROM game.items").all())
                        .hasSizeBetween(ROW_COUNT * 9 / 10, ROW_COUNT - 1)
                        .allMatch(row -> createValue(row.getInt(0)).equals(row.getByteBuffer(1)));
            }
        }
    }

    @Test
    void versionsBehindADamagedBlockAreExportedAndCanBeImported() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --replication-factor 1");
            ByteBuffer oldValue = ByteBuffer.wrap(new byte[] {7});
            try (CqlSession session = cluster.connect(1)) {
                createItemTable(session);
                IntStream.range(0, 100).forEach(id -> session.execute(INSERT_ITEM, id, oldValue));
            }
            cluster.run("restart --graceful --all");
            try (CqlSession session = cluster.connect(1)) {
                IntStream.range(0, 100).forEach(id -> session.execute(INSERT_ITEM, id, createValue(id)));
            }
            cluster.run("stop");
            flipBits(cluster.getNodeDirectory(1).resolve("data/rows"));
            cluster.run("start --set scrub_interval_ms=20");
            await().atMost(TestCluster.TIMEOUT).until(() -> cluster.readMetric(1, "rondo_damaged_rows") == 1);

            String host = cluster.getHost(1);
            assertThat(TestCluster.runSuccessfully(
                            "admin", "recover-range", "--host", host, "--accept-data-loss", "--accept-partial-copies"))
                    .contains("exported-rows");
            await().atMost(TestCluster.TIMEOUT).until(() -> cluster.readMetric(1, "rondo_damaged_rows") == 0);

            try (CqlSession session = cluster.connect(1)) {
                String select = "SELECT value FROM game.items";
                int deletedCount = 100 - session.execute(select).all().size();
                importExportedRows(cluster, 1, host);

                assertThat(deletedCount).isPositive();
                assertThat(session.execute(select).all())
                        .hasSize(100)
                        .filteredOn(row -> oldValue.equals(row.getByteBuffer(0)))
                        .hasSize(deletedCount);
            }
        }
    }

    /** Node 4 is the survivor, because it is whole. It catches up too slowly to get the rows of the damaged node 5. */
    @Test
    void rowsOfAnErasedCopyAreExportedUnlessTheSurvivorHasThem() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 5 --replication-factor 5 --set streaming_bytes_per_second=1KiB");
            List<Integer> ids = IntStream.iterate(0, id -> id + 1)
                    .filter(id -> RANGES.getRange(Murmur3Partitioner.getToken(Values.ofInt(id))) == 0)
                    .limit(300)
                    .boxed()
                    .toList();
            try (CqlSession session = cluster.connect(1)) {
                createItemTable(session);
                session.execute(INSERT_ITEM, ids.getFirst(), createValue(ids.getFirst()));
            }
            cluster.run("kill --node 4");
            try (CqlSession session = cluster.connect(1)) {
                ids.subList(1, 300).forEach(id -> session.execute(INSERT_ITEM, id, createValue(id)));
            }
            cluster.run("stop");
            flipBits(cluster.getNodeDirectory(5).resolve("data/rows"));
            cluster.run("restart --node 4,5");
            String host = cluster.getHost(4);
            Function<String, CommandResult> recover = options -> TestCluster.runRondo(
                    ("admin recover-range --lost-nodes 1,2,3 --host " + host + options).split(" ", -1));
            readAllStoredRows(cluster, 5);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> recover.apply("").output().contains("MAY_BE_LOST"));

            CommandResult result = recover.apply(" --accept-data-loss");

            assertThat(result.exitCode()).as(result.output()).isZero();
            try (CqlSession session = cluster.connect(4)) {
                String select = "SELECT id, value FROM game.items";
                assertThat(session.execute(select).all()).hasSizeLessThan(200);
                importExportedRows(cluster, 5, host);
                List<Row> rows = session.execute(select).all();
                assertThat(rows)
                        .hasSizeBetween(290, 299)
                        .allMatch(row -> createValue(row.getInt(0)).equals(row.getByteBuffer(1)));
                assertThat(result.output()).contains("node 5 has exported");
            }
        }
    }

    @Test
    void repairOfALostRowStoreSurvivesACrash() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("");
            try (CqlSession session = cluster.connect(1)) {
                session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
                session.execute("CREATE TABLE ks.t (k int PRIMARY KEY)");
                session.execute("INSERT INTO ks.t (k) VALUES (1)");
            }
            cluster.run("kill --node 1");
            Files.delete(cluster.getNodeDirectory(1).resolve("data/rows/CURRENT"));
            cluster.run("restart --node 1");
            await().atMost(TestCluster.TIMEOUT).until(() -> cluster.readMetric(1, "rondo_damaged_rows") == 0);
            assertThat(cluster.readEventCount(1, "rows_repaired")).isPositive();

            cluster.run("kill --all");
            Files.delete(cluster.getNodeDirectory(2).resolve("data/rows/CURRENT"));
            cluster.run("restart --node 1,2");

            try (CqlSession session = cluster.connect(1)) {
                assertThat(session.execute("SELECT k FROM ks.t").all()).hasSize(1);
            }
        }
    }

    private static void createItemTable(CqlSession session) {
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
        session.execute("CREATE TABLE game.items (id int PRIMARY KEY, value blob)");
    }

    /** Makes a node without a majority find its damage in the first range. */
    private static void readAllStoredRows(TestCluster cluster, int nodeNumber) throws IOException {
        for (byte[] key = RANGES.getStartKey(0); !Arrays.equals(key, RANGES.getEndKey(0)); ) {
            key = new AdminClient(null)
                    .sendRequest(
                            cluster.getAdminAddress(nodeNumber),
                            "recover-range/digests",
                            new CopyComparison.Interval(key, RANGES.getEndKey(0)),
                            CopyComparison.Digests.class)
                    .interval()
                    .endKey();
        }
    }

    private static void importExportedRows(TestCluster cluster, int nodeNumber, String host) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(cluster.getNodeDirectory(nodeNumber).resolve("data/exported-rows"))) {
            files.forEach(file -> TestCluster.runSuccessfully("shell", "--host", host, "-f", file.toString()));
        }
    }

    /** Leaves the cluster stopped. */
    private static Counters createDamagedCluster(TestCluster cluster) throws IOException {
        cluster.start("");
        Counters counters;
        try (CqlSession session = cluster.connect(1)) {
            counters = new Counters(session);
            session.execute("CREATE TABLE game.items (id int PRIMARY KEY, value blob)");
            for (int id = 0; id < ROW_COUNT; id++) {
                session.execute("INSERT INTO game.items (id, value) VALUES (?, ?)", id, createValue(id));
            }
        }
        cluster.run("stop");
        flipBits(cluster.getNodeDirectory(1).resolve("data/rows"));
        return counters;
    }

    private static IntStream streamDamagedIds(CqlSession session, String table, String log) {
        String query = "SELECT id FROM game.%s WHERE token(id) >= %s AND token(id) <= %s";
        return Pattern.compile("tokens (\\S+) to (\\S+) must be copied")
                .matcher(log)
                .results()
                .flatMap(bounds ->
                        session.execute(query.formatted(table, bounds.group(1), bounds.group(2))).all().stream())
                .mapToInt(row -> row.getInt(0));
    }

    private static ByteBuffer createValue(int id) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(id).nextBytes(value);
        return ByteBuffer.wrap(value);
    }

    private static void flipBits(Path rowDirectory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(rowDirectory, "*.sst")) {
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                if (bytes.length > 8 * VALUE_BYTES) {
                    bytes[bytes.length / 2] ^= 1;
                    Files.write(file, bytes);
                }
            }
        }
    }

    private static void assertAllRows(CqlSession session, String host) {
        Node coordinator = session.getMetadata()
                .findNode(new InetSocketAddress(host, 9042))
                .orElseThrow();
        for (int id = 0; id < ROW_COUNT; id++) {
            SimpleStatement select = SimpleStatement.newInstance("SELECT value FROM game.items WHERE id = ?", id);
            assertThat(session.execute(select.setNode(coordinator)).one().getByteBuffer(0))
                    .as("row %d", id)
                    .isEqualTo(createValue(id));
        }
    }
}
