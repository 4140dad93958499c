package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.QueryTrace;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.TraceEvent;
import io.rondo.cql.activity.TopReport;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Finding and ending the cause of a load, on a real cluster. */
class DiagnosisIT {
    private static final String COUNT_QUERY = "SELECT count(*) FROM game.items WHERE owner = ";

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("--nodes 2 --set request_timeout_ms=20000");
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
        session.execute("CREATE TABLE game.items (owner text, item int, PRIMARY KEY (owner, item))");
        session.execute(IntStream.range(0, 500)
                .mapToObj("INSERT INTO game.items (owner, item) VALUES ('collector', %d)"::formatted)
                .collect(Collectors.joining(" ", "BEGIN BATCH ", " APPLY BATCH")));
    }

    @AfterAll
    static void killCluster() throws IOException {
        try {
            session.close();
        } finally {
            cluster.close();
        }
    }

    @Test
    void topRanksTheExpensiveStatementAboveMoreFrequentOnes() throws Exception {
        CompletableFuture<String> output = CompletableFuture.supplyAsync(DiagnosisIT::runTop);
        while (!output.isDone()) {
            session.execute(COUNT_QUERY + "'collector'");
            session.execute("INSERT INTO game.items (owner, item) VALUES ('other', 1)");
            for (int index = 0; index < 3; index++) {
                session.execute("SELECT * FROM game.items WHERE owner = 'other' AND item = 1");
            }
        }

        TopReport report = Json.MAPPER.readValue(output.join(), TopReport.class);
        assertThat(report.statements().getFirst().statement()).isEqualTo(COUNT_QUERY + "?");
        assertThat(report.partitions())
                .extracting(entry -> entry.table() + " " + entry.key())
                .containsExactly("game.items \"collector\"", "game.items \"other\"");
        assertThat(report.expensiveRequests().getFirst())
                .returns(COUNT_QUERY + "?", TopReport.Entry::statement)
                .returns("\"collector\"", TopReport.Entry::key);
        assertThat(report.clients().getFirst().client()).matches("127[0-9.]+:\\d+");
    }

    @Test
    void killEndsARunningScan() throws Exception {
        cluster.run("delay --rtt-ms 1000");
        try {
            CompletableFuture<?> scan =
                    session.executeAsync("SELECT count(*) FROM game.items").toCompletableFuture();
            String id = Json.MAPPER
                    .readValue(runTop(), TopReport.class)
                    .runningRequests()
                    .getFirst()
                    .id();

            TestCluster.runSuccessfully("admin", "kill", "--host", cluster.getHost(1), "--request", id);

            assertThatThrownBy(scan::join).hasMessageContaining("An operator has killed the request");
            assertThat(TestCluster.runRondo("admin", "kill", "--host", cluster.getHost(1), "--request", id)
                            .output())
                    .contains("no node has a running request");
        } finally {
            cluster.run("heal");
        }
    }

    @Test
    void traceIsReadableThroughEveryNode() {
        QueryTrace trace = session.execute(
                        SimpleStatement.newInstance(COUNT_QUERY + "'secret'").setTracing(true))
                .getExecutionInfo()
                .getQueryTrace();

        assertThat(trace.getParameters()).containsEntry("query", COUNT_QUERY + "?");
        assertThat(trace.getEvents())
                .extracting(TraceEvent::getActivity)
                .containsSubsequence("Starting a read", "Finished a read", "Sending the response: OK");
        assertThat(session.getMetadata().getNodes().values())
                .hasSize(2)
                .allSatisfy(node -> assertThat(session.execute(SimpleStatement.newInstance(
                                                "SELECT * FROM system_traces.events WHERE session_id = "
                                                        + trace.getTracingId())
                                        .setNode(node))
                                .all())
                        .hasSameSizeAs(trace.getEvents()));
    }

    private static String runTop() {
        return TestCluster.runSuccessfully("admin", "top", "--host", cluster.getHost(1), "--seconds", "1", "--json");
    }
}
