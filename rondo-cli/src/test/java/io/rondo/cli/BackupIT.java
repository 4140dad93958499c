package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.server.disk.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
    private final TradeWorkload workload = new TradeWorkload();

    @Test
    void backupDuringTradesAndNodeFailureRestoresIntoClusterOfAnotherSize(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("backup");
        List<TradeWorkload.Trade> earlierTrades = new ArrayList<>();
        try (TestCluster source = new TestCluster(directory.resolve("source"))) {
            // The default, since the small profile retains only a few seconds of these trades.
            source.start("--nodes 3 --set history_bytes=2GiB");
            try (CqlSession session = source.connect(1);
                    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                workload.createRows(session);
                workload.runTradesDuring(session, () -> {
                    workload.awaitFurtherTrades(300);
                    earlierTrades.addAll(workload.listTrades());
                    Future<String> output = executor.submit(
                            () -> TestCluster.runSuccessfully(createArguments("backup", source, backup)));
                    // The barrier that the outcomes wait for takes longer than this poll and the kill.
                    await().atMost(TestCluster.TIMEOUT)
                            .pollInterval(Duration.ofMillis(5))
                            .until(() -> output.isDone() || Files.exists(backup.resolve("range-40.rows")));
                    source.run("kill --node 3");
                    assertThat(output.get()).contains("Copying rows: 64 of 64 ranges", "Retrying: range");
                });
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
                workload.checkRestoredRows(session, earlierTrades);
            }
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
        RecordFile.write(futureBackup.resolve("manifest.json"), 7, Map.of());
        assertRefused(createArguments("restore", target, futureBackup), "has format version 7");
        assertThatThrownBy(() -> RecordFile.read(backup.resolve("manifest.json"), 5, Map.class))
                .hasMessageContaining("has format version 6");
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
}
