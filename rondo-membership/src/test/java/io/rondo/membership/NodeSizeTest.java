package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSizeTest {
    @Test
    void liveNodeIsReplacedByLargerOne() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode replacement = cluster.addStoppedNode("dc1", "z1", 3);
        replacement.replacedNodeId = 1;
        replacement.start();

        cluster.waitUntil(10 * SECOND, () -> cluster.getNewestState().findNode(7) != null);
        assertThat(cluster.getNewestState().getNode(1).state()).isEqualTo(NodeState.LEAVING);
        cluster.waitUntil(120 * SECOND, () -> cluster.getNewestState().isStable());
        cluster.events.runFor(SECOND);

        assertThat(listRangeCounts(cluster)).containsExactly(64, 64, 32, 64, 64, 96);
    }

    @Test
    void restartWithAnotherWeightMovesRanges() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode node = cluster.getNode(1);
        node.descriptor = FakeCluster.describeNode(node.getAddress(), "dc1", "z1", 7);
        node.start();
        cluster.waitUntilRegistered();

        assertThat(listRangeCounts(cluster)).containsExactly(112, 64, 64, 16, 64, 64);
    }

    @ParameterizedTest
    @CsvSource({"9, 2, true", "9, 4, true", "9, 16, false", "6, 2, false", "3, 2, false"})
    void initAndStatusWarnOfTooFewRanges(int nodeCount, int rangeCount, boolean isShortage) {
        FakeCluster cluster = new FakeCluster(1);
        cluster.addNodes(nodeCount, 3);

        String message = cluster.initialize(cluster.getNode(1), new ClusterParameters(3, rangeCount))
                .message();
        cluster.waitUntilStable();

        String warning = rangeCount + " ranges are too few";
        assertThat(message.contains(warning)).as(message).isEqualTo(isShortage);
        assertThat(cluster.getNode(1).membership.createReport().problems())
                .filteredOn(problem -> problem.contains(warning))
                .hasSize(isShortage ? 1 : 0);
    }

    private static List<Integer> listRangeCounts(FakeCluster cluster) {
        return cluster.getNode(2).membership.createReport().nodes().stream()
                .map(ClusterReport.NodeReport::rangeCount)
                .toList();
    }
}
