package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContactFailureIT {
    @Test
    void addWaitsForTheJoinWhileItsContactNodeIsDown(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            CompletableFuture<CommandResult> add =
                    CompletableFuture.supplyAsync(() -> TestCluster.runRondo(cluster.toArguments("add")));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> Files.exists(cluster.getNodeDirectory(4).resolve("pid")));

            cluster.run("kill --node 1");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> new AdminClient(null)
                            .findNodeStatus(cluster.getAdminAddress(4))
                            .filter(status -> status.phase() == NodeStatus.Phase.SERVING)
                            .isPresent());
            cluster.run("restart --node 1");

            assertThat(add.join().exitCode()).as(add.join().output()).isZero();
            assertThat(add.join().out()).contains("Added " + cluster.getHost(4));
        }
    }
}
