package io.rondo.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rondo.cli.RondoCommand;
import io.rondo.cli.TestCluster;
import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.workload.load.BenchListener;
import io.rondo.workload.load.Benchmark;
import io.rondo.workload.load.ConnectionOptions;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.LatencyHistograms;
import io.rondo.workload.report.ReportFormatter;
import io.rondo.workload.rows.RowShape;
import io.rondo.workload.rows.RowWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BenchIT {
    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("");
        session = cluster.connect(1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (var _ = cluster) {
            session.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "diorama --players 200 --request-ids",
                "diorama --players 200 --rate 200 --distribution fleet --coordinators NODE_2",
                "trade --players 200 --distribution zipf",
                "drop --shape claim",
                "drop --shape decrement --stock 100",
                "drop --shape read-cas",
                "drop --shape purchase --players 200 --stock 100 --rondo-client",
                "unprepared --size 100",
                "batch",
                "diorama --players 200 --direct",
                "trade --players 200 --direct --request-ids",
                "paged --size 1100 --direct",
                "large-value --size 20000",
                "large-partition --size 2000",
                "paged --size 1100",
                "queue --size 200"
            })
    void workloadRunsWithoutErrorsOrWrongAnswers(String workload) {
        BenchReport report = parseReport(runBench("--workload " + workload));

        assertThat(report.violations()).isEmpty();
        assertThat(report.errorsByKind()).isEmpty();
        assertThat(report.total().successCount()).isPositive();
        assertThat(report.timeline()).hasSize(1);
        assertThat(report.server().cpuMicrosPerOperation()).isPositive();
    }

    @Test
    void logsHoldEveryRequestWithItsToken(@TempDir Path directory) throws IOException {
        Path histogramLog = directory.resolve("histograms");
        Path requestLog = directory.resolve("requests.csv");
        BenchReport report = parseReport(runBench(
                "--keyspace logs --players 2 --histogram-log " + histogramLog + " --request-log " + requestLog));

        StringWriter merged = new StringWriter();
        RondoCommand.createCommandLine()
                .setOut(new PrintWriter(merged))
                .execute("bench-merge", histogramLog.toString());
        assertThat(merged.toString())
                .containsPattern("total +" + report.timeline().getFirst().successCount() + " ");
        List<String> tokens = session.execute("SELECT token(player) FROM logs.wallets")
                .map(row -> Long.toString(row.getLong(0)))
                .all();
        assertThat(Files.readAllLines(requestLog).stream().skip(1).map(line -> line.split(",", -1)[2]))
                .hasSizeGreaterThanOrEqualTo((int) report.total().successCount())
                .hasSameElementsAs(tokens);
    }

    @Test
    void tokenShardsDivideThePlayersByToken() {
        String options = "--keyspace shards --players 100 --token-shard ";
        String query = "SELECT token(player) FROM shards.wallets";

        parseReport(runBench(options + "0/2"));
        List<Long> firstTokens =
                session.execute(query).map(row -> row.getLong(0)).all();
        parseReport(runBench(options + "1/2"));

        assertThat(session.execute(query).map(row -> row.getLong(0)).all())
                .hasSize(100)
                .filteredOn(token -> token < 0)
                .isEqualTo(firstTokens);
    }

    @Test
    void failedFinalCheckIsReportedWithTheResults() {
        BenchListener listener = new BenchListener() {
            @Override
            public void onSecond(BenchReport.Second second, LatencyHistograms histograms) {
                if (second.index() == 1) {
                    session.execute(
                            SimpleStatement.newInstance("DROP KEYSPACE dropped").setTimeout(Duration.ofMinutes(1)));
                }
            }
        };

        BenchReport report = new Benchmark(
                        ConnectionOptions.forHosts(List.of(cluster.getHost(1))),
                        LoadOptions.openLoop(200, Duration.ZERO, Duration.ofSeconds(2)),
                        new RowWorkload(new DataOptions("dropped", 0, 2, true), RowShape.UNPREPARED, 20),
                        listener)
                .run();

        assertThat(report.isCorrect()).isFalse();
        assertThat(report.total().successCount()).isPositive();
        assertThat(ReportFormatter.formatReport(report)).contains("Wrong answers:  none", "Final check:    incomplete");
    }

    @Test
    void concurrentGeneratorsOnTheSameRowsReportNoViolation() {
        String options = "--keyspace shared --players 5 --duration ";
        parseReport(runBench(options + "0"));

        CompletableFuture<CommandResult> other =
                CompletableFuture.supplyAsync(() -> runBench(options + "3 --skip-preload"));
        BenchReport report = parseReport(runBench(options + "3 --skip-preload"));

        assertThat(report.server().fastPathShare()).isBetween(0.0, 1.0);
        assertThat(parseReport(other.join()).total().successCount()).isPositive();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "diorama | DELETE FROM damaged.inventory WHERE player = 0 AND item = 3 | expected 20",
                "diorama | UPDATE damaged.inventory SET payload = 0x00 WHERE player = 1 AND item = 3 | not written for",
                "diorama --direct | UPDATE damaged.inventory SET payload = 0x00 WHERE player = 1 AND item = 3 | not written for",
                "trade | UPDATE damaged.trade_wallets SET coins = 1 WHERE player = 0 | Player 0 has 1 items and 1 coins",
                "trade | INSERT INTO damaged.trade_inventory (player, item, version) VALUES (0, 1, 0) | in 2 inventories"
            })
    void damagedDataFailsTheRun(String workload, String damage, String expectedViolation) {
        String options = "--keyspace damaged --players 2 --workload " + workload;
        parseReport(runBench(options + " --duration 0"));
        session.execute(damage);

        CommandResult output =
                runBench(options + " --skip-preload" + (workload.startsWith("diorama") ? " --mix slice" : ""));

        assertThat(output.exitCode()).isOne();
        assertThat(output.out()).contains(expectedViolation);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--keyspace a\"b | keyspace must match",
                "--players 1 | player count must be between",
                "--token-shard 2/2 | shard index must be between",
                "--token-shard 2 | must be INDEX/COUNT",
                "--players 2 --token-shard 0/1000 | player count of the shard",
                "--workload trade --mix cas | does not take --mix",
                "--keyspace absent --skip-preload --players 2 | absent",
                "--direct --rondo-client | which rondo-client needs",
                "--players 2 --non-replica | not a replica"
            })
    void invalidOptionsGetAMessage(String options, String expectedMessage) {
        CommandResult output = runBench(options);

        assertThat(output.exitCode()).isNotZero();
        assertThat(output.err()).contains(expectedMessage).doesNotContain("\tat ");
    }

    private static CommandResult runBench(String options) {
        String duration = options.contains("--duration") ? "" : " --duration 1";
        String command = "bench --json --warm-up 0 --concurrency 8 --timeout-ms 30000 --hosts " + cluster.getHost(1);
        return TestCluster.runRondo(
                (command + duration + " " + options.replace("NODE_2", cluster.getHost(2))).split(" "));
    }

    private static BenchReport parseReport(CommandResult output) {
        assertThat(output.exitCode()).as(output.out() + output.err()).isZero();
        try {
            return new ObjectMapper()
                    .readerFor(BenchReport.class)
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(output.out());
        } catch (JsonProcessingException e) {
            throw new AssertionError(output.out(), e);
        }
    }
}
