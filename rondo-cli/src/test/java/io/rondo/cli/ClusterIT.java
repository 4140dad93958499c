package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.servererrors.AlreadyExistsException;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.config.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stock driver against node processes. */
class ClusterIT {
    /** Drivers need unique tokens, which therefore lie up to this far below the end of a range. */
    private static final long TOKEN_GAP = 1 << 23;

    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    void singleNodeKeepsItsRowsAcrossGracefulStopAndCrash() throws IOException {
        cluster.start("--nodes 1");
        Counters counters;
        try (CqlSession session = cluster.connect(1)) {
            counters = new Counters(session);
            counters.runUnderLoad(session, () -> cluster.run("stop"));
        }
        assertThat(cluster.readLog(1)).contains("Stopped").doesNotContain("ERROR");
        cluster.run("start");
        try (CqlSession session = cluster.connect(1)) {
            counters.assertNothingLost(session, null);
            counters.runUnderLoad(session, () -> cluster.run("kill --all"));
        }
        cluster.run("start");
        assertNothingLostThroughEachNode(counters, 1);
    }

    @Test
    void killingOneNodeAndThenAllLosesNoAcknowledgedWrite() {
        cluster.start("");
        Counters counters;
        try (CqlSession session = cluster.connect(1)) {
            counters = new Counters(session);
            counters.runUnderLoad(session, () -> {
                cluster.run("kill --node 2");
                counters.awaitProgress();
                cluster.run("restart --node 2");
                cluster.run("kill --node 3");
                counters.awaitProgress();
                cluster.run("kill --all");
            });
        }
        cluster.run("start");
        assertNothingLostThroughEachNode(counters, 3);
    }

    @Test
    void concurrentSchemaChangesThroughDifferentNodesAllTakeEffectOnce() {
        cluster.start("");
        try (CqlSession session = cluster.connect(1)) {
            session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            List<Node> nodes = List.copyOf(session.getMetadata().getNodes().values());
            // Two nodes race to create each table.
            List<CompletableFuture<Boolean>> creations = IntStream.range(0, 12)
                    .mapToObj(index -> session.executeAsync(SimpleStatement.newInstance(
                                            "CREATE TABLE game.t" + index / 2 + " (id int PRIMARY KEY)")
                                    .setNode(nodes.get(index % nodes.size())))
                            .handle((_, error) -> {
                                if (error != null) {
                                    assertThat(error).isInstanceOf(AlreadyExistsException.class);
                                }
                                return error == null;
                            })
                            .toCompletableFuture())
                    .toList();

            assertThat(creations.stream().filter(CompletableFuture::join)).hasSize(6);
            await().atMost(TestCluster.TIMEOUT).until(session::checkSchemaAgreement);
            for (Node node : nodes) {
                SimpleStatement query = SimpleStatement.newInstance(
                        "SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'game'");
                assertThat(session.execute(query.setNode(node)).map(row -> row.getString(0)))
                        .containsExactly("t0", "t1", "t2", "t3", "t4", "t5");
            }
        }
    }

    @Test
    void ringGrowsAndShrinksUnderLoadAndDriverRoutesToTrueReplicas() {
        cluster.start("--nodes 4");
        try (CqlSession session = cluster.connect(1)) {
            Counters counters = new Counters(session);
            awaitTrueRouting(session);

            counters.runUnderLoad(session, () -> cluster.run("add --nodes 2"));
            awaitTrueRouting(session);

            counters.runUnderLoad(session, () -> {
                cluster.run("remove --node 4");
                cluster.run("kill --node 2");
                cluster.run("remove --node 2");
            });
            awaitTrueRouting(session);
            counters.assertNothingLost(session, null);
        }
        assertThat(TestCluster.runRondo(cluster.toArguments("remove --node 1,3"))
                        .output())
                .contains("replication factor");
    }

    @Test
    void cancelKeepsNodeWhoseDecommissionHasStalled() {
        cluster.start("--nodes 4");
        String host = cluster.getHost(2);
        try (CqlSession session = cluster.connect(2)) {
            Counters counters = new Counters(session);
            // Node 1 is the only other node in zone z1, so it would receive the ranges of node 4.
            cluster.run("pause --node 1");
            TestCluster.runSuccessfully("admin", "decommission", "--host", host, "--node", cluster.getHost(4));
            assertThat(TestCluster.runSuccessfully("admin", "status", "--host", host))
                    .contains("LEAVING", "The ring is changing");

            TestCluster.runSuccessfully("admin", "cancel", "--host", host, "--node", "4");
            cluster.run("resume --node 1");

            await().atMost(TestCluster.TIMEOUT).until(() -> cluster.getStatus(2).isStable());
            assertThat(TestCluster.runSuccessfully("admin", "ring", "--host", host))
                    .contains("[2, 3, 4]");
            counters.assertNothingLost(session, null);
        }
        assertThat(TestCluster.runRondo("admin", "remove", "--host", host, "--node", "9")
                        .output())
                .contains("the cluster has no node '9'");
    }

    @Test
    void minorityRefusesRequestsUntilPartitionHeals() {
        cluster.start("");
        try (CqlSession session = cluster.connect(1)) {
            Counters counters = new Counters(session);
            Node isolated = findNode(session, 3);
            SimpleStatement read = SimpleStatement.newInstance("SELECT value FROM game.counters WHERE id = 0")
                    .setNode(isolated);

            cluster.run("partition --nodes 3");
            counters.runUnderLoad(
                    session,
                    () -> assertThatThrownBy(() -> session.execute(read)).isInstanceOf(DriverException.class));
            cluster.run("heal");

            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .until(() -> session.execute(read) != null);
            counters.assertNothingLost(session, isolated);
        }
    }

    @Test
    void delayAndSkewOutliveRestart() throws IOException {
        cluster.start("");
        cluster.run("kill --node 3");
        cluster.run("skew --node 3 --ms 5000");
        cluster.run("delay --rtt-ms 40");
        cluster.run("restart --node 3");
        try (CqlSession session = cluster.connect(3)) {
            session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            session.execute("CREATE TABLE game.t (id int PRIMARY KEY)");
            for (int id = 0; id < 5; id++) {
                long startNanos = System.nanoTime();
                session.execute(SimpleStatement.newInstance("INSERT INTO game.t (id) VALUES (?)", id)
                        .setNode(findNode(session, 3)));
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(40));
            }
        }
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(TestCluster.runSuccessfully("admin", "status", "--host", cluster.getHost(1)))
                                .containsPattern("node 3 .* clock offset of \\+(49|50)\\d\\d ms"));
    }

    private void assertNothingLostThroughEachNode(Counters counters, int nodeCount) {
        try (CqlSession session = cluster.connect(1)) {
            for (int number = 1; number <= nodeCount; number++) {
                counters.assertNothingLost(session, findNode(session, number));
            }
        }
    }

    private Node findNode(CqlSession session, int number) {
        Node node = session.getMetadata()
                .findNode(new InetSocketAddress(cluster.getHost(number), Addresses.CLIENT_PORT))
                .orElseThrow();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> node.getState() == NodeState.UP && node.getOpenConnections() > 0);
        return node;
    }

    private void awaitTrueRouting(CqlSession session) {
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
            Map<Integer, String> hosts = cluster.getStatus(1).nodes().stream()
                    .collect(Collectors.toMap(ClusterStatus.Member::id, ClusterStatus.Member::address));
            List<RingStatus.Run> runs =
                    new AdminClient(null).getRing(cluster.getAdminAddress(1)).runs();
            TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
            assertThat(session.getMetadata().getNodes()).hasSameSizeAs(hosts);
            for (RingStatus.Run run : runs.subList(0, runs.size() - 1)) {
                for (long token : List.of(run.firstToken(), run.lastToken() - TOKEN_GAP)) {
                    assertThat(tokenMap.getReplicas("game", tokenMap.parse(String.valueOf(token))))
                            .map(node -> node.getBroadcastRpcAddress()
                                    .orElseThrow()
                                    .getAddress()
                                    .getHostAddress())
                            .containsExactlyInAnyOrderElementsOf(
                                    run.replicas().stream().map(hosts::get).toList());
                }
            }
        });
    }
}
