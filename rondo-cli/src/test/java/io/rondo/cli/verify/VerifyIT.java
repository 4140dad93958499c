package io.rondo.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cli.RondoCommand;
import io.rondo.verify.fault.LocalCluster;
import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.History;
import io.rondo.verify.history.HistoryFile;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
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
    private static final String BASE_ADDRESS = "127.0.18.1";
    private static final String LIGHT_LOAD = "--rate=200";

    @TempDir
    private Path directory;

    private final StringWriter output = new StringWriter();

    @Test
    void keepsEveryPromiseUnderMixedFaultsAndDetectsALostWriteInTheSavedHistory() throws IOException {
        assertThat(runVerify("--scenario=mixed", "--keep", "--base-address", BASE_ADDRESS, LIGHT_LOAD))
                .as("%s", output)
                .isZero();

        Path file = FileUtils.listFiles(directory.toFile(), new String[] {"jsonl"}, true)
                .iterator()
                .next()
                .toPath();
        assertThat(runVerify("--history", file.toString())).as("%s", output).isZero();

        History history = HistoryFile.read(file);
        HistoryFile.write(
                history.withRequests(history.requests().stream()
                        .map(VerifyIT::eraseRowInFinalRead)
                        .toList()),
                file);
        assertThat(runVerify("--history", file.toString())).isOne();
        assertThat(output.toString()).contains("FAIL mixed", "LINEARIZABILITY");
    }

    @Test
    void checksAnExistingClusterWhoseNodesAreAllKilled() throws Exception {
        try (LocalCluster cluster = new LocalCluster(
                new InProcessRunner(), directory.resolve("cluster"), InetAddress.getByName(BASE_ADDRESS))) {
            cluster.startNodes(3, List.of());
            CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                    () -> runVerify("--hosts=127.0.18.1,127.0.18.2,127.0.18.3", "--seconds=10", LIGHT_LOAD));
            while (!exitCode.isDone() && !output.toString().contains("Load started")) {
                Thread.sleep(100);
            }
            Thread.sleep(Duration.ofSeconds(5));
            cluster.runCommand("kill", "--all");
            cluster.runCommand("restart", "--all");

            assertThat(exitCode.get()).as("%s", output).isZero();
            assertThat(output.toString()).contains("NOT_SENT");
        }
    }

    @Test
    void namesTheScenariosIfOneIsUnknown() {
        assertThat(runVerify("--scenario=kil")).isEqualTo(2);
        assertThat(output.toString()).contains("Unknown scenario 'kil'; expected one of kill, ");
    }

    private int runVerify(String... options) {
        PrintWriter writer = new PrintWriter(output, true);
        String[] arguments = Stream.concat(Stream.of("verify", "--dir", directory.toString()), Stream.of(options))
                .toArray(String[]::new);
        return RondoCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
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
