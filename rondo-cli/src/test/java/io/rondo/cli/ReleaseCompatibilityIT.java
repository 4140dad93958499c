package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what each release has stored. The script {@code generate} beside the archives describes their contents. */
class ReleaseCompatibilityIT {
    private static final Path ARCHIVES = Path.of("src/test/resources/releases").toAbsolutePath();
    private static final String HOST = "127.0.13.128";
    private static final int RESERVATION_PORT = 7001;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void dataDirectoriesAndBackupGiveTheResultsOfTheirRelease(String version) throws Exception {
        runProcess("tar", "-xzf", ARCHIVES.resolve(version + ".tar.gz").toString());
        try (ServerSocket _ = reserveAddresses()) {
            try {
                checkDataDirectories();
                checkBackup();
            } finally {
                runClusterCommand("kill", "--all");
            }
        }
    }

    private void checkDataDirectories() throws IOException, InterruptedException {
        // Request statuses and cells expire, so the clocks return to the time of the archive.
        long archiveMillis =
                Long.parseLong(Files.readString(directory.resolve("time_ms")).strip());
        runClusterCommand("skew", "--all", "--ms=" + (archiveMillis - System.currentTimeMillis()));
        runClusterCommand("start");
        checkResults("cluster");
        for (String node : List.of("node1", "node2", "node3")) {
            assertThat(directory.resolve("cluster", node, "data")).isDirectoryNotContaining("glob:**/quarantine-*");
        }
    }

    private void checkBackup() throws IOException, InterruptedException {
        runClusterCommand("wipe", "--all");
        runClusterCommand("start", "--ranges=4");
        TestCluster.runSuccessfully(
                "admin",
                "restore",
                "--host=" + HOST,
                "--tls-directory=" + directory.resolve("cluster/tls/admin"),
                "--directory=" + directory.resolve("backup"));
        checkResults("backup");
    }

    private void checkResults(String name) throws IOException, InterruptedException {
        List<String> results = runProcess(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Dstdout.encoding=UTF-8",
                "--class-path=" + System.getProperty("java.class.path"),
                RondoCommand.class.getName(),
                "shell",
                "--host=" + HOST,
                "--user=root",
                "--tls-ca=cluster/tls/admin/ca.crt",
                "--json",
                "--file=" + name + ".cql");
        assertThat(results).containsExactlyElementsOf(readExpectedResults(name));
    }

    /** Up to release 0.6.0, the result of a transaction with an IF had no column [applied]. */
    private List<String> readExpectedResults(String name) throws IOException {
        return Files.readAllLines(directory.resolve(name + ".expected")).stream()
                .map(line -> line.replace("{\"payer.coins", "{\"[applied]\":true,\"payer.coins"))
                .toList();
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
