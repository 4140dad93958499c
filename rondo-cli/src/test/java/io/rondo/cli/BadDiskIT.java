package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose disks fail. */
class BadDiskIT {
    @TempDir
    private Path directory;

    @Test
    void emptyDiskRejoins() throws IOException {
        assertRejoins(
                _ -> {},
                data -> FileUtils.deleteDirectory(data.toFile()),
                "Waiting for 'rondo admin init', or to join");
    }

    @Test
    void corruptDiskIsQuarantinedAndRejoins() throws IOException {
        assertRejoins(_ -> {}, data -> Files.writeString(data.resolve("identity"), "damaged"), "fails its checksum");
    }

    @Test
    void diskWithoutSchemaIsQuarantinedAndRejoins() throws IOException {
        assertRejoins(_ -> {}, data -> Files.delete(data.resolve("membership/schema")), "schema is missing");
    }

    @Test
    void rolledBackDiskIsQuarantinedAndRejoins() throws IOException {
        Path copy = directory.resolve("copy");
        assertRejoins(
                data -> copyDirectory(data, copy),
                data -> {
                    FileUtils.deleteDirectory(data.toFile());
                    Files.move(copy, data);
                },
                "the disk was rolled back");
    }

    /** A file size limit makes the journal's writes fail, as a full disk does. */
    @Test
    void failedWriteStopsNodeButNotItsRanges() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("");
            String pid =
                    Files.readString(cluster.getNodeDirectory(3).resolve("pid")).strip();
            Counters counters;
            try (CqlSession session = cluster.connect(1)) {
                counters = new Counters(session);
                assertThat(new ProcessBuilder("prlimit", "--pid", pid, "--fsize=65536")
                                .start()
                                .waitFor())
                        .isZero();
                counters.runUnderLoad(session, () -> {
                    await().atMost(TestCluster.TIMEOUT)
                            .until(() -> cluster.run("status").contains("down"));
                    counters.awaitProgress();
                });
            }
            assertThat(cluster.readLog(3)).contains("Stopping after a fatal error", "File too large");

            cluster.run("start");
            cluster.run("kill --node 1");
            assertThat(cluster.readLog(3)).contains("Starting as node 3, incarnation 2");
            try (CqlSession session = cluster.connect(3)) {
                counters.assertNothingLost(session, null);
            }
        }
    }

    /**
     * Node 3 and node 1 acknowledge writes that node 2 misses. Node 3 then returns with a damaged disk. It must rejoin
     * under a new identity, so that the writes survive the loss of node 1.
     */
    private void assertRejoins(
            ThrowingConsumer<Path> beforeWrites, ThrowingConsumer<Path> damage, String expectedMessage)
            throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            Path data = cluster.getNodeDirectory(3).resolve("data");
            cluster.start("");
            Counters counters;
            try (CqlSession session = cluster.connect(1)) {
                counters = new Counters(session);
                cluster.run("pause --node 3");
                beforeWrites.accept(data);
                cluster.run("resume --node 3");
                counters.runUnderLoad(session, () -> {
                    cluster.run("kill --node 2");
                    counters.awaitProgress();
                });
            }
            cluster.run("kill --node 3");
            damage.accept(data);
            Files.delete(cluster.getNodeDirectory(3).resolve("node.log"));
            cluster.run("restart --node 2,3");

            assertHoldsAllRangesOnceHealthy(cluster, 3);
            await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                ClusterStatus status = cluster.getStatus(2);
                assertThat(status.isStable()).isTrue();
                assertThat(status.nodes()).map(ClusterStatus.Member::id).containsExactly(1, 2, 4);
            });
            assertThat(cluster.readLog(3)).contains(expectedMessage);
            cluster.run("kill --node 1");
            try (CqlSession session = cluster.connect(3)) {
                counters.assertNothingLost(session, null);
            }
        }
    }

    /** A rolling restart stops the next node as soon as this one is healthy. */
    private static void assertHoldsAllRangesOnceHealthy(TestCluster cluster, int nodeNumber) throws IOException {
        AdminClient client = new AdminClient(null);
        NodeStatus status = await().atMost(TestCluster.TIMEOUT)
                .until(
                        () -> client.findNodeStatus(cluster.getAdminAddress(nodeNumber))
                                .filter(found -> found.isHealthy()
                                        || (found.phase() == NodeStatus.Phase.SERVING
                                                && found.laggingRangeCount() == 0)),
                        Optional::isPresent)
                .orElseThrow();
        assertThat(cluster.getStatus(nodeNumber).nodes())
                .filteredOn(member -> member.id() == status.nodeId())
                .map(ClusterStatus.Member::rangeCount)
                .containsExactly(64);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
