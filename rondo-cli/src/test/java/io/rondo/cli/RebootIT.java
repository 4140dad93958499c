package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 3 is alone in its zone, and so replicates every range. Its machine reboots while one of the four other nodes is dead. */
class RebootIT {
    /** A row, with its replicas besides node 3. */
    private record Item(int id, List<Integer> peerNumbers) {}

    @Test
    void nodeWaitsOnlyOnTheRangesOfTheDeadPeer(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 5");
            try (ItemClient client = new ItemClient(cluster)) {
                List<Item> items = listItems(cluster);
                Item withheld = items.getFirst();
                int deadNode = withheld.peerNumbers().getFirst();
                Item served = items.stream()
                        .filter(item -> !item.peerNumbers().contains(deadNode))
                        .findFirst()
                        .orElseThrow();
                cluster.run("kill --node " + deadNode);
                cluster.run("kill --reboot --node 3");
                Files.delete(cluster.getNodeDirectory(3).resolve("node.log"));
                cluster.run("restart --no-wait --node 3");
                waitForLog(cluster, "on the ranges that it shares with them");

                await().atMost(TestCluster.TIMEOUT)
                        .untilAsserted(() -> assertThatThrownBy(() -> client.executeAsync(
                                                withheld.peerNumbers().getLast(),
                                                "UPDATE game.items SET value = 1 WHERE id = ?",
                                                withheld.id())
                                        .join())
                                .hasMessageContaining("UnavailableException"));
                cluster.run("kill --node " + served.peerNumbers().getFirst());
                client.writeValue(served.peerNumbers().getLast(), served.id(), 1);

                cluster.run("restart --node " + deadNode + ","
                        + served.peerNumbers().getFirst());
                waitForLog(cluster, "The disk is current: all other replicas have answered");
                cluster.run("kill --node " + withheld.peerNumbers().getLast());
                client.writeValue(deadNode, withheld.id(), 2);
            }
        }
    }

    private static void waitForLog(TestCluster cluster, String text) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.readLog(3)).contains(text));
    }

    private static List<Item> listItems(TestCluster cluster) {
        try (CqlSession session = cluster.connect(1)) {
            TokenMap tokens = session.getMetadata().getTokenMap().orElseThrow();
            return IntStream.range(0, 1000)
                    .mapToObj(id -> new Item(
                            id,
                            tokens
                                    .getReplicas(
                                            "game",
                                            ByteBuffer.allocate(Integer.BYTES).putInt(0, id))
                                    .stream()
                                    .map(node -> (int) ((InetSocketAddress)
                                                    node.getEndPoint().resolve())
                                            .getAddress()
                                            .getAddress()[3])
                                    .filter(number -> number != 3)
                                    .sorted()
                                    .toList()))
                    .toList();
        }
    }
}
