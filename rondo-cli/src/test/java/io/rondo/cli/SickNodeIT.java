package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rondo.cli.api.AdminClient;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SickNodeIT {
    private static final String UPDATE = "UPDATE game.items SET value = 1 WHERE id = ?";

    private TestCluster cluster;
    private ItemClient client;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("");
        client = new ItemClient(cluster);
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void nodeShedsItsClientsUntilItsFaultEnds() throws InterruptedException {
        for (int id = 0; id < 60; id++) {
            client.writeValue(1 + id % 3, id, 0);
        }

        cluster.run("disk-delay --node 3 --ms 3600000");
        waitUntilShedding("its disk");
        URI metrics = URI.create("http://" + cluster.getAdminAddress(3) + "/metrics");
        waitUnderLoad(() -> {
            assertThatThrownBy(client.executeAsync(3, UPDATE, 0)::join).hasMessageContaining("BootstrappingException");
            assertThatThrownBy(client.executeAsync(3, "SELECT * FROM game.items WHERE id = ?", 0)::join)
                    .hasMessageContaining("UnavailableException");
            assertThat(client.executeAsync(3, "SELECT * FROM system.local")
                            .join()
                            .one())
                    .isNotNull();
            assertThat(IOUtils.toString(metrics, StandardCharsets.UTF_8))
                    .containsPattern("rondo_journal_pending_sync_micros [1-9]");
            assertThat(TestCluster.runSuccessfully("admin", "status", "--host", cluster.getHost(1)))
                    .contains("sheds its clients, because its disk");
        });
        healAndWrite(1);

        cluster.run("partition --nodes 3");
        waitUntilShedding("no majority");
        healAndWrite(2);

        cluster.run("delay --node 3 --rtt-ms 300");
        waitUntilShedding("its network");
        waitUnderLoad(() -> assertThat(getStatus(3).clientConnectionCount()).isZero());
        healAndWrite(3);
    }

    private void waitUntilShedding(String reason) {
        waitUnderLoad(() -> {
            NodeStatus status = getStatus(3);
            assertThat(status.impairment()).contains(reason);
            assertThat(status.isHealthy()).isFalse();
            assertThat(getStatus(1).isHealthy()).isTrue();
            assertThat(getStatus(2).isHealthy()).isTrue();
        });
    }

    private void healAndWrite(int value) throws InterruptedException {
        cluster.run("heal");
        await().atMost(TestCluster.TIMEOUT).until(() -> getStatus(3).isHealthy());
        client.writeValue(3, -1, value);
        assertThat(client.readValue(1, -1)).isEqualTo(value);
    }

    private void waitUnderLoad(ThrowingRunnable assertion) {
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
            for (int id = 0; id < 24; id++) {
                var _ = client.executeAsync(1 + id % 3, UPDATE, id);
            }
            assertion.run();
        });
    }

    private NodeStatus getStatus(int nodeNumber) throws IOException {
        return new AdminClient(null)
                .findNodeStatus(cluster.getAdminAddress(nodeNumber))
                .orElseThrow();
    }
}
