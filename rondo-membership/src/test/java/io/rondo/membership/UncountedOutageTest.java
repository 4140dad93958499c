package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import java.util.List;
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

    private static long getClusterMicros(FakeNode node) {
        return node.membership.getClock().getClusterMicros();
    }
}
