package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.Answer;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.ring.FeatureLevel;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private final FakeCluster cluster = FakeCluster.start(3);

    @Test
    void upgradeIsCompleteOnceEveryNodeHasRegisteredItsRelease() {
        assertThat(cluster.checker
                        .states
                        .firstEntry()
                        .getValue()
                        .getFeatureLevel()
                        .supportsRelease07())
                .isTrue();
        cluster.getNode(3).kill();
        // Release 0.4.0 writes the state without its last list: a count and three releases.
        Register register = cluster.getNode(1).membership.getRegister(RegisterName.CLUSTER);
        ClusterState state = cluster.getNewestState();
        byte[] bytes = ClusterStateCodec.encode(new ClusterState(
                state.clusterId(),
                state.replicationFactor(),
                state.nextNodeId(),
                state.nodes(),
                List.of(),
                state.topology().withFeatureLevel(FeatureLevel.LEGACY),
                state.plan()));
        register.compareAndSet(1, Arrays.copyOf(bytes, bytes.length - 4), new Answer<>());
        cluster.events.runFor(30 * SECOND);
        assertThat(cluster.getNewestState().getFeatureLevel().supportsRelease07())
                .isFalse();

        cluster.getNode(3).start();

        cluster.waitUntil(
                10 * SECOND, () -> cluster.getNewestState().getFeatureLevel().supportsRelease07());
    }

    @Test
    void enginesMayRebaseOnlyUntilTheyHaveRunAfterTheUpgrade() {
        assertThat(cluster.nodes).noneMatch(UpgradeTest::mayRebase);
        upgradeIsCompleteOnceEveryNodeHasRegisteredItsRelease();
        cluster.events.runFor(SECOND);

        cluster.nodes.forEach(FakeNode::start);
        assertThat(cluster.nodes).allMatch(UpgradeTest::mayRebase);
        cluster.events.runFor(90 * SECOND);
        cluster.nodes.forEach(FakeNode::start);

        assertThat(cluster.nodes).noneMatch(UpgradeTest::mayRebase);
    }

    private static boolean mayRebase(FakeNode node) {
        return node.membership.getClock().mayHaveLegacyTimestamps();
    }

    @Test
    void previousReleaseCannotJoinAfterUpgrade() {
        FakeNode node = cluster.addNodes(1, 3).getFirst();
        cluster.isolatedNodes.add(node);
        node.wipe();
        node.descriptor = node.descriptor.withRelease(FeatureLevel.RELEASE_0_6);
        cluster.isolatedNodes.clear();
        node.start();

        cluster.events.runFor(30 * SECOND);

        assertThat(node.isReady()).isFalse();
        assertThat(node.warnings.getLast()).contains("release 0.6.0");
    }

    @Test
    void newFormatsWaitUntilTheLastEarlierNodeHasDrained() {
        FakeCluster mixed = new FakeCluster(1);
        mixed.addNodes(3, 3);
        FakeNode leaver = mixed.addStoppedNode("z1");
        leaver.descriptor = leaver.descriptor.withRelease(FeatureLevel.RELEASE_0_6);
        leaver.start();
        mixed.initializeAndWait(FakeCluster.PARAMETERS);

        mixed.request(leaver, (membership, callback) -> membership.decommission(leaver.nodeId, callback));
        mixed.waitUntil(300 * SECOND, () -> leaver.isRemoved);
        mixed.getNode(1).start();
        mixed.events.runFor(10 * SECOND);

        assertThat(mixed.getNewestState().getFeatureLevel().supportsRelease07()).isFalse();
        mixed.waitUntil(
                20 * SECOND, () -> mixed.getNewestState().getFeatureLevel().supportsRelease07());
    }

    @Test
    void clientHostAndPolicyAreStoredOnlyAfterTheUpgrade() {
        FakeCluster mixed = new FakeCluster(1);
        mixed.addNodes(1, 1);
        FakeNode translated = mixed.addStoppedNode("z2");
        translated.descriptor = new NodeDescriptor(
                translated.descriptor.address(), 9042, 9180, "z2", FeatureLevel.RELEASE_0_7, "192.0.2.9", "dc1", 1);
        translated.start();
        FakeNode last = mixed.addStoppedNode("z3");
        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_6);
        last.start();
        mixed.initializeAndWait(FakeCluster.PARAMETERS);
        Supplier<AdminResult> revocation = () -> mixed.request(
                translated,
                (membership, callback) ->
                        membership.updatePolicy(policy -> policy.withRevocation(BigInteger.TEN, true), "", callback));

        assertThat(revocation.get().message()).contains("needs release 0.7.0");
        mixed.events.runFor(20 * SECOND);
        assertThat(mixed.getNewestState().getEpoch()).isEqualTo(1);

        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_7);
        last.start();
        mixed.events.runFor(20 * SECOND);
        last.kill();
        assertThat(revocation.get().isAccepted()).isTrue();
        last.start();
        mixed.events.runFor(5 * SECOND);
        assertThat(last.membership.getState().getNode(translated.nodeId).descriptor())
                .isEqualTo(translated.descriptor);
        assertThat(last.membership.getState().policy().revokedSerialNumbers()).containsExactly(BigInteger.TEN);
    }

    @Test
    void newClusterStartsAtTheLatestLevel() {
        assertThat(cluster.checker.states.firstEntry().getValue().getFeatureLevel())
                .isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void secondRiseKeepsTheTimeAndEpochOfTheFirst() {
        FakeCluster mixed = new FakeCluster(1);
        mixed.addNodes(2, 2);
        FakeNode last = mixed.addStoppedNode("z3");
        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_6);
        last.start();
        mixed.initializeAndWait(FakeCluster.PARAMETERS);
        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_7);
        last.start();
        mixed.events.runFor(10 * SECOND);
        FeatureLevel first = mixed.getNewestState().getFeatureLevel();
        assertThat(first.release()).isEqualTo(FeatureLevel.RELEASE_0_7);

        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_8);
        last.start();
        mixed.events.runFor(10 * SECOND);

        FeatureLevel second = mixed.getNewestState().getFeatureLevel();
        assertThat(second.supportsRelease08()).isTrue();
        assertThat(second.raisedMicros()).isEqualTo(first.raisedMicros());
        assertThat(second.epoch()).isEqualTo(first.epoch());
        assertThat(second.release08Micros()).isGreaterThan(first.raisedMicros());
    }

    @Test
    void levelRisesWithTheLastNodeAndRecordsTheTime() {
        FakeCluster mixed = new FakeCluster(1);
        mixed.addNodes(2, 2);
        FakeNode last = mixed.addStoppedNode("z3");
        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_6);
        last.start();
        mixed.initializeAndWait(FakeCluster.PARAMETERS);
        assertThat(mixed.getNewestState().getFeatureLevel()).isEqualTo(FeatureLevel.LEGACY);
        assertThat(mixed.getNode(1).membership.createReport().problems())
                .anyMatch(problem -> problem.contains("upgrade is incomplete"));
        long startMicros = last.membership.getClock().getClusterMicros();

        last.descriptor = last.descriptor.withRelease(FeatureLevel.RELEASE_0_7);
        last.start();
        mixed.events.runFor(10 * SECOND);

        FeatureLevel level = mixed.getNewestState().getFeatureLevel();
        assertThat(level.supportsRelease07()).isTrue();
        assertThat(level.raisedMicros()).isBetween(startMicros - SECOND, startMicros + 10 * SECOND);
    }
}
