package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegionsIT {
    private static final int ROW_COUNT = 20;

    @TempDir
    private Path directory;

    @Test
    void stockDriverUsesItsOwnRegionAndSurvivesTheLossOfAnother() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 4 --datacenters A,B,C");
            try (CqlSession session = CqlSession.builder()
                    .addContactPoint(new InetSocketAddress(cluster.getHost(1), 9042))
                    .withLocalDatacenter("A")
                    .withConfigLoader(TestCluster.createDriverConfig())
                    .build()) {
                session.execute("CREATE KEYSPACE game WITH replication ="
                        + " {'class': 'NetworkTopologyStrategy', 'A': 1, 'B': 1, 'C': 1}");
                session.execute("CREATE TABLE game.items (id int PRIMARY KEY, value int)");
                PreparedStatement insert =
                        session.prepare("INSERT INTO game.items (id, value) VALUES (?, 1) IF NOT EXISTS");
                TokenMap tokens = session.getMetadata().getTokenMap().orElseThrow();
                cluster.run("delay --between A,C --rtt-ms 40");
                Set<Object> coordinators = new HashSet<>();
                for (int id = 0; id < ROW_COUNT; id++) {
                    ResultSet result = session.execute(insert.bind(id));
                    Set<Node> replicas =
                            tokens.getReplicas("game", insert.bind(id).getRoutingKey());
                    assertThat(result.wasApplied()).isTrue();
                    assertThat(replicas).map(Node::getDatacenter).containsExactlyInAnyOrder("A", "B", "C");
                    assertThat(result.getExecutionInfo().getCoordinator()).isIn(replicas);
                    coordinators.add(result.getExecutionInfo()
                            .getCoordinator()
                            .getEndPoint()
                            .resolve());
                }
                assertThat(coordinators)
                        .containsExactlyInAnyOrder(
                                new InetSocketAddress(cluster.getHost(1), 9042),
                                new InetSocketAddress(cluster.getHost(4), 9042));

                cluster.run("kill --datacenter B");

                for (int id = 0; id < 2 * ROW_COUNT; id++) {
                    assertThat(session.execute(insert.bind(id)).wasApplied()).isEqualTo(id >= ROW_COUNT);
                }
            }
            assertThat(TestCluster.runRondo(cluster.toArguments("delay --between A,X --rtt-ms 1"))
                            .output())
                    .contains("--between must be two zones or two datacenters");
        }
    }

    @Test
    void startRefusesTwoDatacentersForThreeReplicas() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            assertThat(TestCluster.runRondo(cluster.toArguments("start --datacenters A,B"))
                            .output())
                    .contains("--datacenters must be one name, or 3 different ones");
        }
    }
}
