package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.state.Address;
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

    @Test
    void joinerThatMissesItsAdmissionKeepsItsEntryAtANewAddress() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.isLinkCut = (sender, receiver) ->
                receiver == joiner && sender.membership.getState().findNode(4) != null;
        cluster.events.runFor(SECOND);

        moveUninformedNode(cluster, joiner);

        assertThat(joiner.nodeId).isEqualTo(4);
    }

    @Test
    void foundingMemberThatMissesTheFirstStateKeepsItsEntryAtANewAddress() {
        FakeCluster cluster = new FakeCluster(1);
        FakeNode member = cluster.addNodes(3, 3).getLast();
        cluster.isLinkCut = (sender, receiver) -> receiver == member && sender.membership.getState() != null;
        cluster.initialize(cluster.getNode(1), FakeCluster.PARAMETERS);

        moveUninformedNode(cluster, member);

        assertThat(member.nodeId).isEqualTo(3);
    }

    private static void moveUninformedNode(FakeCluster cluster, FakeNode node) {
        assertThat(cluster.getNewestState().findNode(node.membership.getHostId()))
                .isNotNull();
        assertThat(node.membership.getState()).isNull();
        cluster.isLinkCut = (_, _) -> false;
        cluster.moveNode(node, new Address("moved", 7000));
        node.start();
        cluster.waitUntil(30 * SECOND, node::isReady);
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
