package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rondo.server.config.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator sees when starting nodes. */
class NodeCommandIT {
    @Test
    void secondProcessCannotUseDataDirectory(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1");

            TestCluster.CommandResult result = TestCluster.runRondo(
                    "node",
                    "--config",
                    cluster.getNodeDirectory(1).resolve("node.yaml").toString());

            assertThat(result.exitCode()).isOne();
            assertThat(result.output()).contains("is in use by another process");
        }
    }

    /** A node that unpacks them itself cannot load them from a noexec mount. */
    @Test
    void nativeLibrariesLoadFromTheInstallation(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            List<String> command = new ArrayList<>(List.of(System.getProperty("rondo.home") + "/bin/rondo"));
            command.addAll(List.of(
                    cluster.toArguments("start --nodes 1 --profile small --base-address " + cluster.getHost(1))));
            Process launcher =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = launcher.inputReader().readAllAsString();
            assertThat(launcher.waitFor()).as(output).isZero();
            String pid =
                    Files.readString(cluster.getNodeDirectory(1).resolve("pid")).strip();

            assertThat(Files.readString(Path.of("/proc", pid, "maps")))
                    .containsPattern("/lib-\\d+/librocksdbjni")
                    .containsPattern("/lib-\\d+/libnetty_transport_native_epoll");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Addresses.PEER_PORT, Addresses.CLIENT_PORT})
    void loopCountIsFixedByJoiningButNotByFailedStart(int occupiedPort, @TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            try (ServerSocket _ = new ServerSocket(occupiedPort, 1, InetAddress.ofLiteral(cluster.getHost(1)))) {
                String[] arguments =
                        cluster.toArguments("start --nodes 1 --profile small --base-address " + cluster.getHost(1));
                assertThat(TestCluster.runRondo(arguments).output()).contains("cannot listen on " + cluster.getHost(1));
            }

            assertThat(cluster.run("start --loops 2")).contains("serve");
            cluster.run("stop");

            assertThat(TestCluster.runRondo(cluster.toArguments("start --loops 3"))
                            .output())
                    .contains("loop_count is 3", "joined its cluster with 2");
        }
    }

    /** The second run checks that each player still has the items and coins of the first. */
    @Test
    void enginesThatShareThreadsServeAndRecover(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            String bench =
                    "bench --workload trade --players 200 --concurrency 8 --warm-up 0 --duration 1 --timeout-ms 30000 --hosts "
                            + cluster.getHost(1);
            cluster.run("start --profile small --loops 4 --ranges 64 --base-address " + cluster.getHost(1));
            TestCluster.runSuccessfully(bench.split(" "));

            cluster.run("kill --all");
            cluster.run("start");

            assertThat(TestCluster.runSuccessfully((bench + " --skip-preload").split(" ")))
                    .containsPattern("Wrong answers: +none");
        }
    }

    @Test
    void startOmitsNodeThatHasLeftThroughAdminCommand(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 4");
            TestCluster.runSuccessfully("admin", "decommission", "--host", cluster.getHost(4), "--node", "4", "--wait");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.run("status").contains("down"));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.getStatus(1).nodes().size() == 3);
            for (String operation : List.of("decommission", "remove")) {
                for (String name : List.of("4", cluster.getHost(4))) {
                    assertThat(TestCluster.runSuccessfully(
                                    "admin", operation, "--host", cluster.getHost(1), "--node", name))
                            .contains("node 4 has already left");
                }
                assertThat(TestCluster.runRondo(
                                        "admin", operation, "--host", cluster.getHost(1), "--node", cluster.getHost(5))
                                .exitCode())
                        .isEqualTo(1);
            }
            cluster.run("stop");

            assertThat(cluster.run("start")).contains("Node 4 has left the cluster", "3 nodes serve");
        }
    }

    @Test
    void demoSurvivesItsKill(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            assertThat(TestCluster.runSuccessfully("demo", "--base-address", cluster.getHost(1)))
                    .contains("Killing node 3")
                    .containsPattern("Wrong answers: +none");
        }
    }
}
