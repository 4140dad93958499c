package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.Answer;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.Node;
import io.rondo.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClonedClusterTest {
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "9, true", "9, false"})
    void clusterAndItsCloneStaySeparateDespiteWrongSeeds(int nodeCount, boolean isCloneMisconfigured) {
        FakeCluster cluster = startClusterAndClone(nodeCount);
        List<FakeNode> originals = cluster.nodes.subList(0, nodeCount);
        List<FakeNode> clones = cluster.nodes.subList(nodeCount, 2 * nodeCount);

        List<FakeNode> callers = isCloneMisconfigured ? clones : originals;
        callers.getFirst().seeds = listAddresses(isCloneMisconfigured ? originals : clones);
        callers.getFirst().start();
        callers.getLast().kill();
        cluster.events.runFor(120 * SECOND);

        for (FakeNode node : cluster.getRunningNodes()) {
            boolean isClone = clones.contains(node);
            assertThat(node.membership.getState().nodes())
                    .map(Node::getAddress)
                    .isEqualTo(listAddresses(isClone ? clones : originals));
            assertThat(node.membership
                            .getRegister(RegisterName.SCHEMA)
                            .getCached()
                            .version())
                    .isEqualTo(isClone ? 1 : 0);
        }
        assertThat(originals.stream()
                        .flatMap(node -> node.warnings.stream())
                        .anyMatch(warning -> warning.contains("a copy of this node")))
                .isEqualTo(isCloneMisconfigured);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void nodeThatJoinedAfterTheCopyIgnoresTheClone(int nodeId, boolean isOriginalRemoved) {
        FakeCluster cluster = FakeCluster.start(3);
        FakeCluster cloneCluster = startClusterAndClone(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntilStable();
        cluster.getNode(nodeId).kill();
        cluster.events.runFor(30 * SECOND);
        if (isOriginalRemoved) {
            cluster.request(joiner, (membership, callback) -> membership.remove(nodeId, callback));
            cluster.waitUntil(600 * SECOND, () -> joiner.membership.getState().findNode(nodeId) == null);
        }
        List<FakeNode> originals = cluster.getRunningNodes();

        FakeNode source = cloneCluster.getNode(3 + nodeId);
        FakeNode clone = cluster.getNode(nodeId);
        clone.wipe();
        clone.files.putAll(source.files);
        clone.hasDatabase = false;
        clone.seeds = List.of(joiner.getAddress());
        cluster.moveNode(clone, source.getAddress());
        clone.start();
        cluster.events.runFor(SECOND);
        // Once it is ready, the TransitionChecker would reject its diverged state.
        clone.kill();
        cluster.events.runFor(10 * SECOND);

        assertThat(originals)
                .allMatch(node -> node.membership
                                .getRegister(RegisterName.SCHEMA)
                                .getCached()
                                .version()
                        == 0);
        assertThat(joiner.warnings).anyMatch(warning -> warning.contains("before this node joined"));
    }

    @Test
    void cloneIgnoresAnOriginalWhoseCopyIsDown() {
        FakeCluster cluster = startClusterAndClone(3);
        FakeNode original = cluster.getNode(1);
        List<FakeNode> runningClones = cluster.nodes.subList(4, 6);
        runningClones.forEach(node -> node.hasDatabase = false);
        cluster.getNode(4).kill();
        original.hasDatabase = true;
        original.membership.getRegister(RegisterName.ROLES).compareAndSet(0, new byte[] {1}, new Answer<>());
        cluster.waitUntil(SECOND, () -> getRolesVersion(original) == 1);
        original.hasDatabase = false;

        original.seeds = listAddresses(runningClones);
        original.start();
        cluster.getNode(3).kill();
        cluster.events.runFor(120 * SECOND);

        KnownBug.expectFailure("W12", () -> assertThat(runningClones).allMatch(node -> getRolesVersion(node) == 0));
    }

    /** The first {@code nodeCount} nodes are the originals. Only the clone has a schema. */
    private static FakeCluster startClusterAndClone(int nodeCount) {
        FakeCluster cluster = FakeCluster.start(nodeCount);
        List<FakeNode> originals = List.copyOf(cluster.nodes);
        originals.forEach(FakeNode::kill);
        List<FakeNode> clones = cluster.addNodes(nodeCount, 3);
        for (int index = 0; index < nodeCount; index++) {
            clones.get(index).wipe();
            clones.get(index).files.putAll(originals.get(index).files);
            clones.get(index).seeds = listAddresses(clones);
            originals.get(index).hasDatabase = false;
        }
        clones.forEach(FakeNode::start);
        cluster.events.runFor(30 * SECOND);
        clones.getFirst().membership.getRegister(RegisterName.SCHEMA).compareAndSet(0, new byte[] {1}, new Answer<>());
        originals.forEach(FakeNode::start);
        cluster.events.runFor(10 * SECOND);
        return cluster;
    }

    private static long getRolesVersion(FakeNode node) {
        return node.membership.getRegister(RegisterName.ROLES).getCached().version();
    }

    private static List<Address> listAddresses(List<FakeNode> nodes) {
        return nodes.stream().map(FakeNode::getAddress).toList();
    }
}
