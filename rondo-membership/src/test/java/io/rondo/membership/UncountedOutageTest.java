package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.state.AcceptedLoss;
import io.rondo.protocol.ring.NodeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage that cluster time does not count, neither a step nor an earlier timestamp shortens the TTL of a new cell. */
class UncountedOutageTest {
    private static final long OUTAGE_MICROS = 600 * SECOND;

    /** Exceeds the slew during a test. */
    private static final long TOLERANCE_MICROS = 50_000;

    private final FakeCluster cluster = new FakeCluster(1);

    @ParameterizedTest
    @CsvSource({"3, 3", "9, 3", "3, 1", "8, 4"})
    void rebootedNodesResumeAfterTheirLastTimestamp(int nodeCount, int zoneCount) {
        startCluster(nodeCount, zoneCount);
        assertRebootKeepsTimeMonotonic();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void rebootJustAfterPartitionResumesAfterLastTimestamp(int savePhaseSeconds) {
        startCluster(3, 3);
        cluster.getNode(3).kill();
        cluster.isolatedNodes.add(cluster.getNode(1));
        cluster.events.runFor(OUTAGE_MICROS + savePhaseSeconds * SECOND);
        cluster.isolatedNodes.clear();
        cluster.events.runFor(2 * SECOND);

        assertRebootKeepsTimeMonotonic();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void zoneThatRanAloneDoesNotStepSuspendedZones(int nodeCount) {
        startCluster(nodeCount, 3);
        cluster.nodes.stream()
                .filter(node -> !node.descriptor.zone().equals("z3"))
                .forEach(node -> node.suspend(OUTAGE_MICROS));
        cluster.events.runFor(OUTAGE_MICROS);

        assertNodesConvergeWithoutStep();
    }

    @ParameterizedTest
    @ValueSource(strings = {"partition", "restart", "reboot"})
    void nodeThatRanLongerDoesNotStepResumedNodes(String fault) {
        startCluster(4, 4);
        FakeNode lateNode = cluster.getNode(4);
        List<FakeNode> resumedNodes = cluster.nodes.subList(0, 3);
        resumedNodes.forEach(FakeNode::losePower);
        cluster.isolatedNodes.add(lateNode);
        cluster.events.runFor(OUTAGE_MICROS);
        resumedNodes.forEach(FakeNode::start);
        waitUntilServing(cluster.getNode(1));
        cluster.events.runFor(SECOND / 2);
        cluster.isolatedNodes.clear();
        if (fault.equals("reboot")) {
            lateNode.losePower();
        }
        if (!fault.equals("partition")) {
            lateNode.start();
        }

        assertNodesConvergeWithoutStep();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void rebootedSideOfPartitionStartsNoTtlBeforeItHasTheTimeOfTheOther(int zoneCount) {
        startCluster(12, zoneCount);
        List<FakeNode> rebootedNodes = cluster.nodes.subList(0, 6);
        cluster.isolatedNodes.addAll(rebootedNodes);
        rebootedNodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        rebootedNodes.forEach(FakeNode::start);
        cluster.events.runFor(30 * SECOND);
        assertThat(cluster.nodes).allMatch(UncountedOutageTest::isServing);
        assertThat(cluster.nodes).allMatch(node -> canStartTtl(node) != rebootedNodes.contains(node));

        cluster.isolatedNodes.clear();
        cluster.events.runFor(3 * SECOND);

        assertThat(cluster.nodes).allMatch(UncountedOutageTest::canStartTtl);
        assertThat(cluster.nodes)
                .allMatch(node -> Math.abs(getClusterMicros(node) - cluster.getTrueMicros()) < TOLERANCE_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9, 99})
    void twoRebootedZonesSettleBeforeTheyServe(int nodeCount) {
        startCluster(nodeCount, 3);
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        cluster.nodes.stream()
                .filter(node -> !node.descriptor.zone().equals("z3"))
                .forEach(FakeNode::start);

        cluster.waitUntil(10 * SECOND, () -> cluster.getRunningNodes().stream().allMatch(FakeNode::isReady));

        assertThat(cluster.getRunningNodes()).allMatch(UncountedOutageTest::canStartTtl);
    }

    @Test
    void timeSettlesOnceTheNodesOfRangesWithoutMajorityAreDeclaredLost() {
        startCluster(12, 3);
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        cluster.nodes.subList(0, 6).forEach(FakeNode::start);
        cluster.events.runFor(30 * SECOND);
        assertThat(cluster.getRunningNodes()).noneMatch(UncountedOutageTest::canStartTtl);
        assertThat(cluster.getNode(1).membership.createReport().problems())
                .anyMatch(problem -> problem.contains("writes with a TTL are refused"));

        cluster.request(
                cluster.getNode(1),
                (membership, callback) -> membership.recoverRanges(
                        NodeSet.of(7, 8, 9, 10, 11, 12),
                        AcceptedLoss.ANY_ROWS,
                        report -> callback.accept(report.result())));
        cluster.events.runFor(5 * SECOND);

        assertThat(cluster.getRunningNodes()).allMatch(UncountedOutageTest::canStartTtl);
    }

    /** No ballot can finish, and the nodes that start last have promised one before they hear of the later time. */
    @ParameterizedTest
    @ValueSource(longs = {0, OUTAGE_MICROS})
    void majorityWithDifferentTimesServesWhileAnotherRangeHasNone(long stopIntervalMicros) {
        startCluster(12, 3);
        NodeSet replicas = cluster.getNode(1)
                .membership
                .getState()
                .topology()
                .getPlacement(0)
                .source();
        FakeNode leadingNode = cluster.getNode(replicas.get(0));
        FakeNode laggingNode = cluster.getNode(replicas.get(1));
        laggingNode.losePower();
        cluster.events.runFor(stopIntervalMicros);
        long lastTimestampMicros = getClusterMicros(leadingNode);
        cluster.nodes.forEach(FakeNode::losePower);
        leadingNode.start();
        cluster.events.runFor(60 * SECOND);

        laggingNode.start();
        cluster.events.runFor(15 * SECOND);

        for (int second = 0; second < 20; second++) {
            assertThat(List.of(leadingNode, laggingNode))
                    .allMatch(UncountedOutageTest::isServing, "is serving")
                    .allMatch(node -> getClusterMicros(node) > lastTimestampMicros, "is past the last timestamp")
                    .noneMatch(UncountedOutageTest::canStartTtl);
            assertThat(getClusterMicros(leadingNode) - getClusterMicros(laggingNode))
                    .isBetween(-TOLERANCE_MICROS, TOLERANCE_MICROS);
            cluster.events.runFor(SECOND);
        }
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(FakeNode::start);
        cluster.events.runFor(20 * SECOND);
        assertThat(cluster.nodes).allMatch(UncountedOutageTest::canStartTtl);
    }

    /** The rebooted node takes a time that is behind by one delay, and could settle that with the third. */
    @Test
    void slowAnswerOfARebootedNodeConfirmsNoLaterTime() {
        startCluster(3, 3);
        FakeNode runningNode = cluster.getNode(1);
        FakeNode rebootedNode = cluster.getNode(2);
        cluster.nodes.subList(1, 3).forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        cluster.minDelayMicros = cluster.maxDelayMicros = 900_000;

        rebootedNode.start();
        cluster.events.runFor(20 * SECOND);

        assertThat(List.of(runningNode, rebootedNode)).allMatch(UncountedOutageTest::isServing);
        assertThat(getClusterMicros(runningNode) - getClusterMicros(rebootedNode))
                .isLessThan(SECOND / 2);
    }

    /** Each disk keeps what it had before the first save after the partition, during which the engines went on. */
    @Test
    void powerLossDuringStalledSaveResumesAfterLastTimestamp() {
        startCluster(3, 3);
        cluster.getNode(3).losePower();
        cluster.isolatedNodes.add(cluster.getNode(1));
        cluster.events.runFor(OUTAGE_MICROS);
        List<FakeNode> nodes = cluster.getRunningNodes();
        Map<FakeNode, byte[]> durableFiles = new HashMap<>();
        long[] maxTimestampMicros = {0};
        for (FakeNode node : nodes) {
            node.beforeWrite = () -> {
                if (durableFiles.putIfAbsent(node, node.files.get("clock")) == null) {
                    ClusterClock clock = node.membership.getClock();
                    maxTimestampMicros[0] = Math.max(
                            maxTimestampMicros[0], clock.getOriginMicros() + clock.getConfirmationDeadlineMicros());
                }
            };
        }
        cluster.isolatedNodes.clear();
        cluster.waitUntil(10 * SECOND, () -> durableFiles.size() == nodes.size());
        nodes.forEach(FakeNode::losePower);
        durableFiles.forEach((node, contents) -> node.files.put("clock", contents));
        nodes.forEach(FakeNode::start);

        waitUntilServing(cluster.getNode(1));

        assertThat(getClusterMicros(cluster.getNode(1))).isGreaterThanOrEqualTo(maxTimestampMicros[0]);
    }

    @Test
    void answerToPingOfEarlierProcessIsNoSample() {
        cluster.addNodes(3, 3);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        FakeNode node = cluster.getNode(1);
        cluster.minDelayMicros = cluster.maxDelayMicros = SECOND;
        node.start();
        cluster.events.runFor(1_900_000);
        node.losePower();
        node.start();

        cluster.events.runFor(SECOND / 2);

        assertThat(node.membership.getClock().isSettled()).isFalse();
    }

    private void startCluster(int nodeCount, int zoneCount) {
        cluster.addNodes(nodeCount, zoneCount);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.events.runFor(3 * SECOND);
    }

    private void assertRebootKeepsTimeMonotonic() {
        FakeNode observer = cluster.getNode(1);
        assertThat(isServing(observer)).isTrue();
        long lastTimestampMicros = getClusterMicros(observer);
        List<FakeNode> nodes = cluster.getRunningNodes();
        nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        nodes.forEach(FakeNode::start);

        waitUntilServing(observer);

        assertThat(getClusterMicros(observer) - lastTimestampMicros).isNotNegative();
    }

    private void assertNodesConvergeWithoutStep() {
        long lagMicros = cluster.getTrueMicros() - getClusterMicros(cluster.getNode(1));
        cluster.events.runFor(15 * SECOND);
        for (FakeNode node : cluster.nodes) {
            assertThat(isServing(node)).isTrue();
            assertThat(getClusterMicros(node) + lagMicros - cluster.getTrueMicros())
                    .as("step of cluster time at %s", node.getAddress())
                    .isBetween(-TOLERANCE_MICROS, TOLERANCE_MICROS);
        }
    }

    private void waitUntilServing(FakeNode node) {
        for (int elapsedMillis = 0; elapsedMillis < 15_000 && !isServing(node); elapsedMillis++) {
            cluster.events.runFor(1000);
        }
        assertThat(isServing(node)).isTrue();
    }

    private static boolean isServing(FakeNode node) {
        return node.isReady() && node.membership.getClock().isConfirmed();
    }

    private static boolean canStartTtl(FakeNode node) {
        return isServing(node) && node.membership.getClock().isSettled();
    }

    private static long getClusterMicros(FakeNode node) {
        return node.membership.getClock().getClusterMicros();
    }
}
