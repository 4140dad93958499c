package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.Answer;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.AcceptedLoss;
import io.rondo.membership.state.Address;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.ring.NodeSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClonedClusterTest {
    private static final byte[] ORIGINAL_SCHEMA = {1};
    private static final byte[] CLONE_SCHEMA = {2};

    private FakeCluster original;
    private FakeCluster clone;

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "9, true", "9, false"})
    void clusterAndItsCloneStaySeparateDespiteWrongSeeds(int nodeCount, boolean isCloneMisconfigured) {
        startClusterAndClone(nodeCount);
        FakeCluster caller = isCloneMisconfigured ? clone : original;

        startWithWrongSeeds(caller.getNode(1));
        caller.nodes.getLast().kill();
        original.events.runFor(120 * SECOND);

        assertSeparate();
        assertThat(original.nodes.stream().flatMap(node -> node.warnings.stream()))
                .anyMatch(warning -> warning.contains("a copy of this node"));
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void nodeThatJoinedAfterTheCopyIgnoresTheClone(int nodeId, boolean isOriginalRemoved) {
        startClusterAndClone(3);
        FakeNode joiner = original.addNodes(1, 3).getFirst();
        original.waitUntilStable();
        original.getNode(nodeId).kill();
        original.events.runFor(30 * SECOND);
        if (isOriginalRemoved) {
            removeNode(original, nodeId);
        }

        clone.getNode(1).kill();
        clone.getNode(nodeId).seeds = List.of(joiner.getAddress());
        clone.getNode(nodeId).start();
        original.events.runFor(60 * SECOND);

        assertSeparate();
        assertThat(clone.getNode(nodeId).isRunning()).isTrue();
        assertThat(clone.getNode(nodeId).warnings).anyMatch(warning -> warning.contains("ignoring node 4"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void cloneIgnoresAnOriginalWhoseCopyIsDown(int joinerCount) {
        startClusterAndClone(3);
        original.addNodes(joinerCount, 3);
        original.waitUntilStable();
        writeSchema(original);
        writeSchema(original);
        clone.getNode(1).kill();
        original.getNode(3).kill();

        startWithWrongSeeds(original.getNode(1));
        original.events.runFor(120 * SECOND);

        assertSeparate();
    }

    @Test
    void clusterIgnoresCopyThatRunsAtTheAddressOfItsOriginal() {
        startClusterAndClone(3);
        original.getNode(1).kill();
        clone.moveNode(clone.getNode(1), original.getNode(1).getAddress());
        clone.getNode(2).kill();

        startWithWrongSeeds(clone.getNode(1));
        original.events.runFor(60 * SECOND);

        assertSeparate();
    }

    @Test
    void nodeWhoseCopyWasRemovedKeepsItsStateAndReturns() {
        startClusterAndClone(4);
        clone.getNode(4).kill();
        clone.events.runFor(10 * SECOND);
        removeNode(clone, 4);
        original.nodes.forEach(FakeNode::kill);

        startWithWrongSeeds(original.getNode(4));
        original.events.runFor(30 * SECOND);
        original.nodes.forEach(FakeNode::start);
        original.events.runFor(30 * SECOND);

        assertThat(original.nodes).allMatch(FakeNode::isReady);
        assertSeparate();
    }

    @Test
    void clusterIgnoresCloneThatHasDeclaredItsNodesLost() {
        recoverCopyOfFirstNode();
        original.nodes.forEach(this::startWithWrongSeeds);
        original.events.runFor(10 * SECOND);

        original.getNode(1).kill();
        original.events.runFor(60 * SECOND);

        assertThat(original.getRunningNodes()).hasSize(2);
    }

    @Test
    void lostNodesThatReturnTogetherStopAlthoughTheSurvivorHasMoved() {
        recoverCopyOfFirstNode();

        original.nodes.subList(1, 3).forEach(this::startWithWrongSeeds);
        original.events.runFor(60 * SECOND);

        assertThat(original.getRunningNodes()).isEmpty();
    }

    @Test
    void joinerWithSeedsInBothClustersStaysInTheFirst() {
        startClusterAndClone(3);
        original.minDelayMicros = original.maxDelayMicros = 200_000;
        clone.minDelayMicros = clone.maxDelayMicros = 200_000;
        FakeNode joiner = original.addStoppedNode("z1");
        joiner.seeds =
                List.of(original.getNode(1).getAddress(), clone.getNode(1).getAddress());

        joiner.start();
        original.events.runFor(30 * SECOND);

        assertThat(clone.getNewestState().findNode(joiner.membership.getHostId()))
                .isNotNull();
        assertThat(original.nodes)
                .allSatisfy(node -> assertThat(getSchema(node).bytes()).isEqualTo(ORIGINAL_SCHEMA));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void clustersStaySeparateUnderRandomRestartsMovesAndJoins(int seed) {
        startClusterAndClone(3 + seed % 3);
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 60; step++) {
            FakeCluster cluster = random.nextBoolean() ? original : clone;
            FakeNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
            switch (random.nextInt(6)) {
                case 0, 1 -> node.kill();
                case 2 -> startWithAllSeeds(node);
                case 3 -> {
                    cluster.moveNode(node, new Address("moved" + step, 7000));
                    startWithAllSeeds(node);
                }
                case 4 -> writeSchema(cluster);
                default -> {
                    if (step % 4 == 0) {
                        restartAllNodes(cluster);
                        cluster.addNodes(1, 3);
                        cluster.waitUntilStable();
                    }
                }
            }
            cluster.events.runFor(random.nextLong(8 * SECOND));
        }

        restartAllNodes(original);
        restartAllNodes(clone);

        assertSeparate();
    }

    /** The clone's schema has the higher version. */
    private void startClusterAndClone(int nodeCount) {
        original = FakeCluster.start(nodeCount);
        original.nodes.forEach(FakeNode::kill);
        clone = original.createClone();
        clone.nodes.forEach(FakeNode::start);
        clone.waitUntilRegistered();
        original.nodes.forEach(FakeNode::start);
        original.waitUntilStable();
        Stream.of(original, clone, clone).forEach(this::writeSchema);
    }

    private void recoverCopyOfFirstNode() {
        original = FakeCluster.start(3);
        original.nodes.forEach(FakeNode::kill);
        clone = original.createClone();
        FakeNode copy = clone.getNode(1);
        copy.start();
        clone.events.runFor(15 * SECOND);
        clone.request(
                copy,
                (membership, callback) -> membership.recoverRanges(
                        NodeSet.of(2, 3), AcceptedLoss.ANY_ROWS, report -> callback.accept(report.result())));
        clone.waitUntil(60 * SECOND, () -> clone.getNewestState().nodes().size() == 1);
    }

    private void writeSchema(FakeCluster cluster) {
        cluster.nodes.stream()
                .filter(FakeNode::isReady)
                .findFirst()
                .ifPresent(node -> node.membership
                        .getRegister(RegisterName.SCHEMA)
                        .compareAndSet(
                                getSchema(node).version(),
                                cluster == clone ? CLONE_SCHEMA : ORIGINAL_SCHEMA,
                                new Answer<>()));
        cluster.events.runFor(SECOND);
    }

    private void startWithWrongSeeds(FakeNode node) {
        node.seeds = (original.nodes.contains(node) ? clone : original).getAddresses();
        node.start();
    }

    private void startWithAllSeeds(FakeNode node) {
        node.seeds = Stream.concat(original.getAddresses().stream(), clone.getAddresses().stream())
                .toList();
        node.start();
    }

    private void restartAllNodes(FakeCluster cluster) {
        cluster.nodes.forEach(this::startWithAllSeeds);
        cluster.waitUntilRegistered();
        assertThat(cluster.nodes).allMatch(FakeNode::isReady);
    }

    private static void removeNode(FakeCluster cluster, int nodeId) {
        cluster.request(cluster.getNode(1), (membership, callback) -> membership.remove(nodeId, callback));
        cluster.waitUntilStable();
    }

    private void assertSeparate() {
        for (FakeCluster cluster : List.of(original, clone)) {
            for (FakeNode node : cluster.getRunningNodes()) {
                assertThat(node.membership.getState().nodes())
                        .allSatisfy(member -> assertThat(member.getAddress())
                                .isEqualTo(cluster.getNode(member.id()).getAddress()));
                assertThat(getSchema(node).bytes()).isEqualTo(cluster == clone ? CLONE_SCHEMA : ORIGINAL_SCHEMA);
            }
        }
    }

    private static Register.Value getSchema(FakeNode node) {
        return node.membership.getRegister(RegisterName.SCHEMA).getCached();
    }
}
