package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreAfterLossIT {
    @Test
    void restoredClusterInheritsTheLossButNotTheIdentity(@TempDir Path directory) throws IOException {
        String backup = directory.resolve("backup").toString();
        UUID earlierRequestId = Uuids.timeBased();
        UUID sourceId;
        try (TestCluster source = new TestCluster(directory.resolve("source"))) {
            source.start("--nodes 3");
            sourceId = source.getStatus(1).clusterId();
            try (CqlSession session = source.connect(1)) {
                session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
                await().atMost(TestCluster.TIMEOUT).until(session::checkSchemaAgreement);
            }
            source.run("kill --node 2,3");
            String[] recovery = {
                "admin", "recover-range", "--host", source.getHost(1), "--lost-nodes", "2,3", "--accept-data-loss"
            };
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> TestCluster.runRondo(recovery).exitCode() == 0);
            TestCluster.runSuccessfully("admin", "backup", "--host", source.getHost(1), "--directory", backup);
        }
        try (TestCluster target = new TestCluster(directory.resolve("target"))) {
            target.start("--nodes 1");
            TestCluster.runSuccessfully("admin", "restore", "--host", target.getHost(1), "--directory", backup);
            try (CqlSession session = target.connect(1)) {
                assertThatThrownBy(() -> session.execute(
                                "SELECT status FROM system.transactions WHERE id = ?", "1:" + earlierRequestId))
                        .hasMessageContaining("outcome is unknown");
                session.execute("CREATE TABLE game.players (id int PRIMARY KEY)");
                assertThat(session.execute("SELECT id FROM system_schema.tables WHERE keyspace_name = 'game'")
                                .one()
                                .getUuid(0))
                        .as("the hash of table ID 1, which the lost nodes may have assigned")
                        .isNotEqualTo(UUID.nameUUIDFromBytes("game.players 1".getBytes(UTF_8)));
            }
            checkRecipient(
                    target.getAdminAddress(1), sourceId, target.getStatus(1).clusterId());
        }
    }

    private static void checkRecipient(Address node, UUID foreignId, UUID ownId) throws IOException {
        AdminClient client = new AdminClient(null);
        assertThatIOException()
                .isThrownBy(() -> client.bindToCluster(foreignId).getRing(node))
                .withMessageContaining("not a member of cluster " + foreignId);
        assertThatIOException()
                .isThrownBy(() -> client.bindToCluster(ownId).bindToNode(2).getRing(node))
                .withMessageContaining("is not node 2");
        assertThat(client.bindToCluster(ownId).bindToNode(1).getRing(node).runs())
                .isNotEmpty();
    }
}
