package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.cli.api.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellPartitionIT {
    @Test
    void exportThroughACutOffNodeNeverOmitsANewColumn(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cutOffFirstNode(cluster);
            runScript(cluster, 2, """
                    ALTER TABLE game.wallets ADD gems int;
                    INSERT INTO game.wallets (player, coins, gems) VALUES (1, 100, 777)""");
            Path file = directory.resolve("wallets.csv");

            runScript(cluster, 1, "COPY game.wallets TO '" + file + "'");

            assertThat(file).content().contains("player,coins,gems", "777");
        }
    }

    @Test
    void importThroughACutOffNodeNeverStoresAFormerType(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cutOffFirstNode(cluster);
            runScript(cluster, 2, """
                    DROP TABLE game.wallets;
                    CREATE TABLE game.wallets (player int PRIMARY KEY, coins float)""");
            Path file = Files.writeString(directory.resolve("wallets.csv"), "player,coins\n1,100\n");

            CommandResult result = TestCluster.runRondo(
                    "shell", "--host", cluster.getHost(1), "-e", "COPY game.wallets FROM '" + file + "'");

            assertThat(runScript(cluster, 2, "SELECT coins FROM game.wallets"))
                    .as(result.output())
                    .contains(result.exitCode() == 0 ? "100.0" : "(0 rows)");
        }
    }

    private static void cutOffFirstNode(TestCluster cluster) {
        cluster.start("--nodes 3");
        runScript(cluster, 1, """
                    CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'};
                    CREATE TABLE game.wallets (player int PRIMARY KEY, coins int)""");
        cluster.run("partition --nodes 1");
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(new AdminClient(null).findNodeStatus(cluster.getAdminAddress(1)))
                        .hasValueSatisfying(
                                status -> assertThat(status.impairment()).contains("no majority")));
    }

    private static String runScript(TestCluster cluster, int nodeNumber, String script) {
        return TestCluster.runSuccessfully("shell", "--host", cluster.getHost(nodeNumber), "-e", script);
    }
}
