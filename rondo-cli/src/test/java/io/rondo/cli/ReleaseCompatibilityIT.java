package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what each release has stored. The script {@code generate} beside the archives describes their contents. */
class ReleaseCompatibilityIT {
    private static final Path ARCHIVES = Path.of("src/test/resources/releases").toAbsolutePath();
    private static final String HOST = "127.0.13.128";
    private static final int RESERVATION_PORT = 7001;
    private static final Pattern RESEND_WITH_ROWS = Pattern.compile(
            "UPDATE game.wallets USING REQUEST_ID [^;]* IF coins < 0;|BEGIN TRANSACTION.*?COMMIT TRANSACTION;",
            Pattern.DOTALL);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void storedFormatsGiveTheResultsOfTheirRelease(String version) throws Exception {
        runProcess("tar", "-xzf", ARCHIVES.resolve(version + ".tar.gz").toString());
        try (ServerSocket _ = reserveAddresses()) {
            try {
                checkDataDirectories(version);
                checkRestore(version, "--directory=" + directory.resolve("backup"));
                if (version.compareTo("0.7.0") >= 0) {
                    String location =
                            "--location=" + directory.resolve("archive").toUri();
                    checkRestore(version, location);
                    checkFeedCursor(location);
                }
            } finally {
                runClusterCommand("kill", "--all");
            }
        }
    }

    private void checkDataDirectories(String version) throws IOException, InterruptedException {
        // Request statuses and cells expire, so the clocks return to the time of the archive.
        long archiveMillis =
                Long.parseLong(Files.readString(directory.resolve("time_ms")).strip());
        runClusterCommand("skew", "--all", "--ms=" + (archiveMillis - System.currentTimeMillis()));
        runClusterCommand("start");
        checkResults(version, "cluster");
        for (String node : List.of("node1", "node2", "node3")) {
            assertThat(directory.resolve("cluster", node, "data")).isDirectoryNotContaining("glob:**/quarantine-*");
        }
    }

    private void checkFeedCursor(String location) throws IOException, InterruptedException {
        assertThat(runRondo("changes", location, "--table=game.items", "--cursor-file=cursor"))
                .isNotEmpty()
                .isEqualTo(Files.readAllLines(directory.resolve("changes.expected")));
    }

    private void checkRestore(String version, String sourceOption) throws IOException, InterruptedException {
        runClusterCommand("wipe", "--all");
        runClusterCommand("start", "--ranges=4");
        TestCluster.runSuccessfully(
                "admin",
                "restore",
                "--host=" + HOST,
                "--tls-directory=" + directory.resolve("cluster/tls/admin"),
                sourceOption);
        checkResults(version, "backup");
    }

    private void checkResults(String version, String name) throws IOException, InterruptedException {
        String script = Files.readString(directory.resolve(name + ".cql"));
        List<String> expected = new ArrayList<>(Files.readAllLines(directory.resolve(name + ".expected")));
        if (version.compareTo("0.6.0") < 0) {
            // Those releases stored a result without the definition of its table, which has changed in these archives.
            String resend = RESEND_WITH_ROWS
                    .matcher(script)
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group();
            assertThatThrownBy(() -> runScript(resend)).hasMessageContaining("has the status NOT_APPLIED");
            script = RESEND_WITH_ROWS.matcher(script).replaceAll("");
            expected.removeIf(line -> line.startsWith("{\"[applied]\":false") || line.startsWith("{\"payer.coins"));
        }
        // Up to release 0.6.0, the result of a transaction with an IF had no column [applied].
        expected.replaceAll(line -> line.replace("{\"payer.coins", "{\"[applied]\":true,\"payer.coins"));
        assertThat(runScript(script)).containsExactlyElementsOf(expected);
    }

    private List<String> runScript(String script) throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("script.cql"), script);
        return runRondo(
                "shell",
                "--host=" + HOST,
                "--user=root",
                "--tls-ca=cluster/tls/admin/ca.crt",
                "--json",
                "--file=" + file);
    }

    private List<String> runRondo(String... arguments) throws IOException, InterruptedException {
        Stream<String> launcher = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Dstdout.encoding=UTF-8",
                "--class-path=" + System.getProperty("java.class.path"),
                RondoCommand.class.getName());
        return runProcess(Stream.concat(launcher, Stream.of(arguments)).toArray(String[]::new));
    }

    /** The data directories name their addresses, so concurrent runs of this test take turns. */
    private static ServerSocket reserveAddresses() {
        return await().atMost(TestCluster.TIMEOUT)
                .ignoreException(BindException.class)
                .until(() -> new ServerSocket(RESERVATION_PORT, 1, InetAddress.ofLiteral(HOST)), ServerSocket::isBound);
    }

    private void runClusterCommand(String... arguments) {
        TestCluster.runSuccessfully(
                Stream.of(List.of("cluster"), List.of(arguments), List.of("--dir=" + directory.resolve("cluster")))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    private List<String> runProcess(String... command) throws IOException, InterruptedException {
        Path output = directory.resolve("output");
        Path errors = directory.resolve("errors");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile());
        builder.environment().put("RONDO_PASSWORD", "fixture-password");
        assertThat(builder.start().waitFor()).as(Files.readString(errors)).isZero();
        return Files.readAllLines(output);
    }
}
