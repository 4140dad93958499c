package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.History;
import io.rondo.verify.history.HistoryFile;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The three modes of {@code rondo verify}, on real processes. */
class VerifyIT {
    @TempDir
    private Path directory;

    @Test
    void keepsEveryPromiseUnderMixedFaultsAndDetectsALostWriteInTheSavedHistory() throws IOException {
        try (TestCluster addresses = new TestCluster(directory)) {
            TestCluster.runSuccessfully(
                    createArguments("--scenario=mixed", "--keep", "--base-address", addresses.getHost(1)));
        }
        Path file = FileUtils.listFiles(directory.toFile(), new String[] {"jsonl"}, true)
                .iterator()
                .next()
                .toPath();
        TestCluster.runSuccessfully("verify", "--history", file.toString());

        History history = HistoryFile.read(file);
        HistoryFile.write(
                history.withRequests(history.requests().stream()
                        .map(VerifyIT::eraseRowInFinalRead)
                        .toList()),
                file);
        CommandResult result = TestCluster.runRondo("verify", "--history", file.toString());

        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("FAIL mixed", "LINEARIZABILITY");
    }

    @Test
    void checksAnExistingClusterWhoseNodesAreAllKilled() throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            String hosts = String.join(",", cluster.getHost(1), cluster.getHost(2), cluster.getHost(3));
            StringWriter output = new StringWriter();
            PrintWriter writer = new PrintWriter(output, true);
            CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(() -> RondoCommand.createCommandLine()
                    .setOut(writer)
                    .setErr(writer)
                    .execute(createArguments("--hosts", hosts, "--seconds=10")));
            while (!exitCode.isDone() && !output.toString().contains("Load started")) {
                Thread.sleep(100);
            }
            Thread.sleep(Duration.ofSeconds(6));
            cluster.run("restart --all");

            assertThat(exitCode.get()).as("%s", output).isZero();
            assertThat(output.toString()).contains("NOT_SENT");
        }
    }

    @Test
    void namesTheScenariosIfOneIsUnknown() {
        CommandResult result = TestCluster.runRondo("verify", "--scenario=kil");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("Unknown scenario 'kil'; expected one of kill, ");
    }

    private String[] createArguments(String... options) {
        return Stream.concat(Stream.of("verify", "--rate=200", "--dir", directory.toString()), Stream.of(options))
                .toArray(String[]::new);
    }

    private static Request eraseRowInFinalRead(Request request) {
        if (request.phase() != Request.Phase.FINAL || request.model() != Model.REGISTER) {
            return request;
        }
        Attempt read = request.attempts().getLast();
        Map<String, Long> absent = Map.of(request.partitions().getFirst().toString(), Request.ABSENT);
        return new Request(
                request.id(),
                request.model(),
                request.phase(),
                request.action(),
                null,
                request.partitions(),
                Map.of(),
                Map.of(),
                List.of(new Attempt(
                        read.type(), read.node(), read.startMicros(), read.endMicros(), read.result(), absent, "")));
    }
}
