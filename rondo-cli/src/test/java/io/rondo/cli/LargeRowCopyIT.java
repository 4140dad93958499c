package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rondo.server.admin.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Catch-up, replacement and the scrub, on rows of 16 MiB in most ranges. */
class LargeRowCopyIT {
    private static final int ROW_COUNT = 20;

    @Test
    void copiesFitTheHeap(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try (LimitCluster cluster =
                new LimitCluster(directory, 3, "--set scrub_interval_ms=100 --set streaming_bytes_per_second=1GiB")) {
            ConditionFactory wait = await().atMost(TestCluster.TIMEOUT).failFast(cluster::assertNoNodeLacksMemory);
            cluster.createLargeTable();
            cluster.nodes.run("kill --node 3");
            IntStream.range(0, ROW_COUNT).forEach(cluster::insertLargeRow);

            cluster.nodes.run("restart --node 3");
            wait.until(() -> cluster.nodes.readEventCount(3, "catch_up_from_snapshot") > 0
                    && cluster.nodes.readMetric(3, "rondo_lagging_ranges") == 0);

            cluster.nodes.run("wipe --node 1");
            cluster.nodes.run("restart --node 1");
            wait.untilAsserted(() -> {
                ClusterStatus status = cluster.nodes.getStatus(3);
                assertThat(status.isStable()).isTrue();
                assertThat(status.nodes()).map(ClusterStatus.Member::id).containsExactlyInAnyOrder(2, 3, 4);
            });
            cluster.nodes.run("kill --node 2");
            cluster.assertLargeRows("ks.large", ROW_COUNT);
        }
    }
}
