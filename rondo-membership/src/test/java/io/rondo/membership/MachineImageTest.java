package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes start from copies of a data directory that has run once, and has joined no cluster. */
class MachineImageTest {
    private final FakeNode image = new FakeCluster(0).addNodes(1, 1).getFirst();

    @Test
    void copiesJoinAsDifferentNodes() {
        FakeCluster cluster = FakeCluster.start(3);

        List<FakeNode> joiners = startCopies(cluster);
        cluster.waitUntil(30 * SECOND, () -> joiners.stream().allMatch(FakeNode::isReady));

        assertThat(joiners).map(node -> node.nodeId).containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void copiesFoundACluster() {
        FakeCluster cluster = new FakeCluster(1);
        startCopies(cluster);

        cluster.initializeAndWait(FakeCluster.PARAMETERS);

        assertThat(cluster.getNewestState().nodes()).hasSize(3);
    }

    private List<FakeNode> startCopies(FakeCluster cluster) {
        List<FakeNode> copies = IntStream.rangeClosed(1, 3)
                .mapToObj(zone -> cluster.addStoppedNode("z" + zone))
                .toList();
        for (FakeNode copy : copies) {
            copy.files.putAll(image.files);
            copy.start();
        }
        return copies;
    }
}
