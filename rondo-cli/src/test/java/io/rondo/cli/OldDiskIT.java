package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.server.admin.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 and 2 sell an item while node 3 is down. Node 1 then returns with a copy of its disk from before the sale. */
class OldDiskIT {
    private static final String SALE = "UPDATE game.items USING REQUEST_ID ? SET value = ? WHERE id = 1 IF value = 0";
    private static final String WAIT_MESSAGE = "has no proof that its disk is current";
    private static final String ROLLBACK_MESSAGE = "the disk was rolled back";
    private static final int FIRST_BUYER = 7;
    private static final int SECOND_BUYER = 8;

    private final UUID saleId = Uuids.timeBased();

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private ItemClient client;

    @BeforeEach
    void startCluster() throws IOException, InterruptedException {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.start("");
        client = new ItemClient(cluster);
        client.writeValue(1, 1, 0);
    }

    @AfterEach
    void stopCluster() throws IOException {
        try (TestCluster _ = cluster) {
            client.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"kill, ''", "kill, --reboot", "pause, --reboot"})
    void oldDiskDoesNotVoteWhileTheOtherVoterIsAway(String fault, String killOption) throws Exception {
        copyDiskAndSell();
        cluster.run(fault + " --node 2");
        cluster.run("kill --node 1 " + killOption);
        restoreDisk();

        cluster.run("restart --no-wait --node 1,3");
        waitForLog(1, WAIT_MESSAGE, ROLLBACK_MESSAGE, "Serving CQL");

        assertRefused("SELECT value FROM game.items WHERE id = 1");
        assertRefused(SALE, Uuids.timeBased(), SECOND_BUYER);
        cluster.run((fault.equals("kill") ? "restart" : "resume") + " --node 2");
        assertRejoinedAndSoldOnce();
    }

    @Test
    void voterThatCrashedJustAfterTheSaleDetectsTheOldDisk() throws Exception {
        copyDiskAndSell();
        cluster.run("kill --node 2");
        cluster.run("kill --reboot --node 1");
        restoreDisk();

        cluster.run("restart --all");

        assertRejoinedAndSoldOnce();
    }

    @Test
    void currentDiskNeedsAnOperatorOnlyAfterARebootWithoutAnotherReplica() throws Exception {
        cluster.run("kill --reboot --all");
        cluster.run("restart --all");
        client.writeValue(1, 1, 1);

        cluster.run("kill --node 1,2");
        cluster.run("restart --node 1");
        client.writeValue(3, 1, 2);

        cluster.run("kill --reboot --node 1");
        // A start without proof must leave no proof for the next.
        for (int startCount = 0; startCount < 2; startCount++) {
            Files.delete(cluster.getNodeDirectory(1).resolve("node.log"));
            cluster.run("restart --no-wait --node 1");
            waitForLog(1, WAIT_MESSAGE);
        }
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(TestCluster.runSuccessfully("admin", "status", "--host", cluster.getHost(3)))
                                .contains("node 1 (%s) %s, and waits for the nodes [2]"
                                        .formatted(cluster.getHost(1), WAIT_MESSAGE)));
        TestCluster.runSuccessfully("admin", "confirm-disk", "--host", cluster.getHost(1));

        assertThat(client.readValue(3, 1)).isEqualTo(2);
    }

    @Test
    void nodeThatLostOnlyItsSchemaWaitsForItsPeers() throws Exception {
        Path schemaFile = getDataDirectory().resolve("membership/schema");
        byte[] oldSchema = Files.readAllBytes(schemaFile);
        client.executeUntilAnswered(1, "ALTER TABLE game.items ADD IF NOT EXISTS note text");
        client.writeValue(1, 1, 0);
        cluster.run("kill --all");
        Files.write(schemaFile, oldSchema);
        Files.delete(cluster.getNodeDirectory(1).resolve("node.log"));

        cluster.run("restart --no-wait --node 1");
        waitForLog(1, WAIT_MESSAGE, "Serving CQL");

        assertThat(cluster.readLog(1)).doesNotContain("Serving CQL");
        cluster.run("restart --node 2,3");
        waitForLog(1, "Serving CQL");
        assertThat(client.readValue(1, 1)).isZero();
    }

    private void copyDiskAndSell() throws IOException, InterruptedException {
        cluster.run("kill --node 3");
        cluster.run("pause --node 1");
        FileUtils.copyDirectory(
                getDataDirectory().toFile(), directory.resolve("copy").toFile());
        cluster.run("resume --node 1");
        assertThat(client.executeUntilAnswered(2, SALE, saleId, FIRST_BUYER).wasApplied())
                .isTrue();
    }

    private void restoreDisk() throws IOException {
        FileUtils.cleanDirectory(getDataDirectory().toFile());
        FileUtils.copyDirectory(
                directory.resolve("copy").toFile(), getDataDirectory().toFile());
        Files.delete(cluster.getNodeDirectory(1).resolve("node.log"));
    }

    /** Without node 1's clock, node 3 may not even accept connections. */
    private void assertRefused(String cql, Object... values) {
        for (int node : new int[] {1, 3}) {
            assertThatThrownBy(() -> {
                        try (CqlSession session = cluster.connect(node)) {
                            session.execute(cql, values);
                        }
                    })
                    .isInstanceOf(DriverException.class);
        }
    }

    private void assertRejoinedAndSoldOnce() throws InterruptedException {
        waitForLog(1, ROLLBACK_MESSAGE);
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
            ClusterStatus status = cluster.getStatus(3);
            assertThat(status.isStable()).isTrue();
            assertThat(status.nodes()).map(ClusterStatus.Member::id).containsExactly(2, 3, 4);
        });
        for (int node = 1; node <= 3; node++) {
            assertThat(client.readValue(node, 1)).isEqualTo(FIRST_BUYER);
            assertThat(client.executeUntilAnswered(node, SALE, Uuids.timeBased(), SECOND_BUYER)
                            .wasApplied())
                    .isFalse();
            assertThat(client.executeUntilAnswered(node, SALE, saleId, FIRST_BUYER)
                            .wasApplied())
                    .as("the stored outcome of the first sale")
                    .isTrue();
        }
    }

    private void waitForLog(int node, String... alternatives) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.readLog(node)).containsAnyOf(alternatives));
    }

    private Path getDataDirectory() {
        return cluster.getNodeDirectory(1).resolve("data");
    }
}
