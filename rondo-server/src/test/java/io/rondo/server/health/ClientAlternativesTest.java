package io.rondo.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.api.Health;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientAlternativesTest {
    /** Each letter of {@code datacenters} is a node, and the first is the impaired one. */
    @ParameterizedTest
    @CsvSource({
        "AAA, 0, SLOW, SLOW",
        "ABCA, 0, SLOW, GOOD",
        "ABCA, 0, SLOW_DISK, SLOW_DISK",
        "ABCA, 4, SLOW_DISK, GOOD",
        "ABC, 0, SLOW_DISK, GOOD",
        "ABC, 0, ISOLATED, ISOLATED"
    })
    void nodeShedsOnlyIfItsClientsHaveABetterNode(String datacenters, int downNodeId, Health health, Health expected) {
        List<Node> nodes = IntStream.rangeClosed(1, datacenters.length())
                .mapToObj(nodeId -> new Node(
                        nodeId,
                        new UUID(0, nodeId),
                        new NodeDescriptor(
                                new Address("host" + nodeId, 1),
                                1,
                                1,
                                "z" + nodeId,
                                NodeDescriptor.CURRENT_RELEASE,
                                null,
                                datacenters.substring(nodeId - 1, nodeId),
                                1),
                        NodeState.ACTIVE))
                .toList();

        assertThat(ClientAlternatives.find(nodes, new UUID(0, 1), nodeId -> nodeId != downNodeId)
                        .filterHealth(health))
                .isEqualTo(expected);
    }
}
