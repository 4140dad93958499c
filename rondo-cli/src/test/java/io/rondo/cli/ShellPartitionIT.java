package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rondo.cli.api.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellPartitionIT {
    @Test
    void exportThroughACutOffNodeNeverOmitsANewColumn(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.start("--nodes 3");
            runScript(cluster, 1, """
                    CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'};
                    CREATE TABLE game.wallets (player int PRIMARY KEY, coins int)""");
            cluster.run("partition --nodes 1");
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(new AdminClient(null).findNodeStatus(cluster.getAdminAddress(1)))
                            .hasValueSatisfying(
                                    status -> assertThat(status.impairment()).contains("no majority")));
            runScript(cluster, 2, """
                    ALTER TABLE game.wallets ADD gems int;
                    INSERT INTO game.wallets (player, coins, gems) VALUES (1, 100, 777)""");
            Path file = directory.resolve("wallets.csv");

            runScript(cluster, 1, "COPY game.wallets TO '" + file + "'");

            assertThat(file).content().contains("player,coins,gems", "777");
        }
    }

    private static void runScript(TestCluster cluster, int nodeNumber, String script) {
        TestCluster.runSuccessfully("shell", "--host", cluster.getHost(nodeNumber), "-e", script);
    }
}
