package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.Answer;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.message.ControlCodec;
import io.rondo.membership.message.ControlMessage.ProgressRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.ClusterParameters;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GossipTest {
    /** Idle traffic per node and second, and virtual times from an event until every node knows of it. */
    private record Measurement(
            double idleMessages, double idleBytes, long epochMicros, long schemaMicros, long downMicros) {}

    @Test
    void drainingNodeLearnsTheSchemaVersionsOfMembers() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode leaver = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntilStable();
        leaver.isDraining = true;
        cluster.request(cluster.getNode(1), (membership, callback) -> membership.decommission(leaver.nodeId, callback));
        cluster.waitUntil(300 * SECOND, () -> leaver.isRemoved);

        cluster.getNode(1).membership.getRegister(RegisterName.SCHEMA).compareAndSet(0, new byte[] {1}, new Answer<>());
        cluster.events.runFor(SECOND);

        assertThat(List.of(1, 2, 3))
                .allMatch(nodeId -> leaver.membership.getHealth(nodeId).schemaVersion() == 1);
    }

    @Test
    void costPerNodeIsIndependentOfClusterSize() {
        Measurement small = measure(100);
        Measurement large = measure(1000);
        System.out.println("100 nodes: " + small + "\n1000 nodes: " + large);

        assertThat(large.idleMessages).isLessThan(1.5 * small.idleMessages);
        assertThat(large.idleBytes).isLessThan(1.5 * small.idleBytes);
        assertThat(large.epochMicros).isLessThan(SECOND);
        assertThat(large.schemaMicros).isLessThan(2 * SECOND);
        assertThat(large.downMicros).isLessThan(6 * SECOND);
    }

    @Test
    void reportsDownAndUpOnce() {
        FakeCluster cluster = FakeCluster.start(20);
        FakeNode node = cluster.getNode(7);
        node.kill();
        cluster.events.runFor(10 * SECOND);
        node.start();
        cluster.events.runFor(10 * SECOND);

        assertThat(cluster.nodes)
                .filteredOn(peer -> peer != node)
                .allMatch(peer -> peer.livenessEvents.equals(List.of("7 down", "7 up")));
    }

    @Test
    void nodeThatOnlyOnePeerCannotReachStaysUp() {
        FakeCluster cluster = FakeCluster.start(6);
        cluster.isLinkCut = (sender, receiver) -> sender.nodeId == 1 && receiver.nodeId == 2;
        cluster.events.runFor(60 * SECOND);

        assertThat(cluster.nodes).allMatch(node -> node.livenessEvents.isEmpty());
    }

    @Test
    void healedPartitionDoesNotSpreadStaleSuspicions() {
        FakeCluster cluster = FakeCluster.start(60);
        cluster.isolatedNodes.addAll(cluster.nodes.subList(0, 30));
        cluster.events.runFor(60 * SECOND);
        assertThat(cluster.nodes.subList(30, 60))
                .noneMatch(node ->
                        cluster.getNode(1).membership.getHealth(node.nodeId).isUp());
        cluster.nodes.forEach(node -> node.livenessEvents.clear());

        cluster.isolatedNodes.clear();
        cluster.waitUntilStable();
        cluster.events.runFor(10 * SECOND);

        assertThat(cluster.nodes).allMatch(node -> node.livenessEvents.isEmpty());
    }

    @Test
    void topologyRequestTakesOneRoundTrip() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode stale = cluster.getNode(6);
        cluster.isolatedNodes.add(stale);
        cluster.request(cluster.getNode(1), (membership, callback) -> membership.decommission(4, callback));
        int epoch = cluster.getNewestState().getEpoch();
        cluster.isolatedNodes.clear();
        cluster.isLinkCut = (sender, receiver) -> receiver == stale && sender.nodeId != 1;

        stale.membership.requestTopology(1, epoch);
        cluster.events.runFor(2 * cluster.maxDelayMicros);

        assertThat(stale.membership.getState().getEpoch()).isEqualTo(epoch).isGreaterThan(1);
    }

    @Property(tries = 30)
    void survivesDamagedMessages(@ForAll long seed) {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode node = cluster.getNode(1);
        SplittableRandom random = new SplittableRandom(seed);
        byte[] header = ControlCodec.encode(new Envelope(
                cluster.getNewestState().clusterId(), 2, cluster.getNode(2).getAddress(), new ProgressRequest(0)));
        int headerLength = header.length - Integer.BYTES - 1;
        for (int index = 0; index < 2000; index++) {
            byte[] message = Arrays.copyOf(header, random.nextInt(headerLength + 60));
            for (int position = headerLength; position < message.length; position++) {
                message[position] = (byte) (random.nextBoolean() ? random.nextInt(256) : random.nextInt(14));
            }
            node.run(() -> node.membership.receive(message));
        }
        cluster.waitUntilStable();

        assertThat(cluster.getNewestState().getEpoch()).isEqualTo(1);
    }

    @Test
    void sameSeedGivesSameTraffic() {
        assertThat(measure(10)).isEqualTo(measure(10));
    }

    private static Measurement measure(int nodeCount) {
        FakeCluster cluster = new FakeCluster(nodeCount);
        cluster.addNodes(nodeCount, 3);
        cluster.initializeAndWait(new ClusterParameters(3, 1024));
        cluster.events.runFor(3 * SECOND);

        long messageCount = cluster.messageCount;
        long byteCount = cluster.byteCount;
        cluster.events.runFor(5 * SECOND);
        double idleMessages = (cluster.messageCount - messageCount) / 5.0 / nodeCount;
        double idleBytes = (cluster.byteCount - byteCount) / 5.0 / nodeCount;

        cluster.getNode(1).membership.getRegister(RegisterName.SCHEMA).compareAndSet(0, new byte[] {1}, new Answer<>());
        long schemaMicros = waitForAll(
                cluster,
                node -> cluster.nodes.stream()
                        .allMatch(peer -> node.getHealth(peer.nodeId).schemaVersion() == 1));

        cluster.getNode(nodeCount).kill();
        long downMicros = waitForAll(cluster, node -> !node.getHealth(nodeCount).isUp());

        cluster.request(cluster.getNode(1), (membership, callback) -> membership.remove(nodeCount, callback));
        long epochMicros = waitForAll(cluster, node -> node.getState().getEpoch() > 1);
        return new Measurement(idleMessages, idleBytes, epochMicros, schemaMicros, downMicros);
    }

    private static long waitForAll(FakeCluster cluster, Predicate<Membership> condition) {
        return cluster.waitUntil(
                10 * SECOND,
                () -> cluster.getRunningNodes().stream().allMatch(node -> condition.test(node.membership)));
    }
}
