package io.rondo.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.rondo.membership.rollback.Progress;
import io.rondo.membership.rollback.RollbackCheck;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.membership.state.Plan;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import io.rondo.server.disk.InvalidDiskException;
import io.rondo.server.peer.TestPeer.Delivery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransportTest {
    private static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final Progress FIRST_RUN = new Progress(1, 11, 0);
    private static final Ping PING = new Ping(0, 1);

    private TestPeer first;
    private TestPeer second;
    private ClusterState state;

    @BeforeEach
    void startPeers() throws IOException {
        first = new TestPeer(3);
        second = new TestPeer(2);
        state = createState(CLUSTER_ID, createNode(1, first), createNode(2, second));
    }

    @AfterEach
    void stopPeers() throws InterruptedException {
        first.stop();
        second.stop();
    }

    @Test
    void nodeRefusesItsOwnHandshake() {
        joinBoth();
        Handshaker handshaker = first.getHandshaker();
        Handshake ownHandshake = handshaker.create(Handshake.Status.READY, 1, 0);
        assertThat(handshaker.validateHandshake(ownHandshake)).isEqualTo(Handshake.Status.WRONG_NODE);
    }

    @Test
    void nodeOfCloneAtAddressOfMemberIsRefusedAndProvesNoRollback() {
        Node copy = createNode(1, first);
        copy = copy.withDescriptor(copy.descriptor().withAddress(new Address("clone", 7000)));
        second.observations.put(1, new Progress(1, 99, 700));
        second.join(createState(CLUSTER_ID, copy, createNode(2, second)), 2, FIRST_RUN);
        first.observations.put(2, new Progress(1, 98, 700));
        first.join(state, 1, FIRST_RUN);

        assertRefused();

        assertThat(first.askPeer(createNode(2, second))).isEmpty();
        assertThat(first.failure).isNotDone();
        assertThat(second.failure).isNotDone();
    }

    @Test
    void loopsShareOneConnectionToANodeWithoutACommonRange() throws IOException, InterruptedException {
        second.stop();
        second = new TestPeer(3);
        List<Node> nodes = new ArrayList<>(List.of(createNode(1, first), createNode(2, second)));
        for (int nodeId = 3; nodeId <= 3 * ConnectionPlan.CONNECTIONS_PER_LOOP; nodeId++) {
            NodeDescriptor descriptor = nodes.getFirst().descriptor().withAddress(new Address("unused", nodeId));
            nodes.add(new Node(nodeId, new UUID(0, nodeId), descriptor, NodeState.ACTIVE));
        }
        state = createState(CLUSTER_ID, createNode(1, first)).withNodes(nodes);
        joinBoth();

        for (int loop = 0; loop < 3; loop++) {
            first.send(loop, 2, List.of(PING));
        }
        await().until(() -> second.deliveries.size() == 3);
        for (int loop = 0; loop < 3; loop++) {
            second.send(loop, 1, List.of(PING));
        }
        await().until(() -> first.deliveries.size() == 3);

        for (TestPeer peer : List.of(first, second)) {
            assertThat(peer.deliveries).map(Delivery::senderLoopIndex).containsExactlyInAnyOrder(0, 1, 2);
            assertThat(IntStream.range(0, 3).map(peer::getConnectionCount)).containsExactly(1, 0, 0);
        }
        second.stop();
        await().until(() -> first.notifiedLoopIndexes.size() == 3);
        second = new TestPeer(1);
    }

    @Test
    void guestSendsThroughTheConnectionOfItsHost() {
        joinBoth();

        await().until(() -> {
            first.sendAsGuest(1, 2, PING);
            return second.deliveries.contains(new Delivery(1, 1, 0, Network.ROUTED, PING));
        });

        assertThat(first.getConnectionCount(2)).isZero();
        assertThat(first.getMessageVersion(2, 2)).isNotEqualTo(Network.UNKNOWN_VERSION);
    }

    @Test
    void eachLoopReachesItsCounterpartInBothDirections() {
        joinBoth();
        for (int loop = 0; loop < 3; loop++) {
            first.send(loop, 2, List.of(PING));
        }
        await().until(() -> second.deliveries.size() == 3);
        second.send(0, 1, List.of(PING));
        second.send(1, 1, List.of(PING));
        await().until(() -> first.deliveries.size() == 2);

        assertThat(second.deliveries)
                .containsExactlyInAnyOrder(
                        new Delivery(1, 0, 0, Network.ROUTED, PING),
                        new Delivery(1, 1, 1, Network.ROUTED, PING),
                        new Delivery(1, 2, 0, Network.ROUTED, PING));
        assertThat(first.deliveries)
                .containsExactlyInAnyOrder(
                        new Delivery(2, 0, 0, Network.ROUTED, PING), new Delivery(2, 1, 1, Network.ROUTED, PING));
    }

    @Test
    void deliversBatchOfSeveralFramesQueuedBeforeConnecting() {
        joinBoth();
        List<Ping> pings =
                IntStream.range(0, 50_000).mapToObj(index -> new Ping(0, index)).toList();

        first.send(0, 2, pings);

        await().until(() -> second.deliveries.size() == pings.size());
        assertThat(second.deliveries.stream().map(Delivery::message).toList()).isEqualTo(pings);
    }

    @Test
    void connectsOncePeerIsReadyAndReportsItsLoss() throws InterruptedException {
        first.join(state, 1, FIRST_RUN);
        assertRefused();

        second.join(state, 2, FIRST_RUN);
        await().until(() -> {
            first.send(0, 2, List.of(PING));
            return !second.deliveries.isEmpty();
        });
        first.unreachableNodeIds.clear();
        second.stop();

        await().until(() -> first.unreachableNodeIds.contains(2));
    }

    @Test
    void closesIdleConnectionOnBothNodesAndReconnectsOnDemand() {
        joinBoth();
        first.send(0, 2, List.of(PING));
        await().until(() -> second.deliveries.size() == 1);

        first.checkIdleAndSend(2, 2, List.of());

        await().until(() -> first.getConnectionCount(0) == 0 && second.getConnectionCount(0) == 0);
        second.send(0, 1, List.of(PING));
        await().until(() -> first.deliveries.size() == 1);
        assertThat(first.unreachableNodeIds).isEmpty();
        assertThat(second.unreachableNodeIds).isEmpty();
    }

    @Test
    void keepsConnectionThatCarriesMessagesBetweenIdleChecks() {
        joinBoth();
        for (int round = 0; round < 4; round++) {
            first.checkIdleAndSend(1, 2, List.of(PING));
            await().until(() -> second.deliveries.poll() != null);
            assertThat(first.getConnectionCount(0)).isOne();
        }
    }

    @Test
    void deliversMessagesSentWhileAnIdleConnectionCloses() {
        joinBoth();
        for (int round = 1; round <= 200; round++) {
            first.checkIdleAndSend(2, 2, List.of(PING));
            second.checkIdleAndSend(2, 1, List.of(PING));
            int expectedCount = round;
            await().pollInterval(Duration.ofMillis(1))
                    .until(() -> first.deliveries.size() == expectedCount && second.deliveries.size() == expectedCount);
        }
        assertThat(first.unreachableNodeIds).isEmpty();
        assertThat(second.unreachableNodeIds).isEmpty();
    }

    @Test
    void refusesNodeOfAnotherCluster() {
        first.join(createState(new UUID(2, 2), createNode(1, first), createNode(2, second)), 1, FIRST_RUN);
        second.join(state, 2, FIRST_RUN);

        assertRefused();
    }

    @Test
    void refusesMessagesForPreviousNodeAtSameAddress() {
        first.join(state, 1, FIRST_RUN);
        second.join(createState(CLUSTER_ID, createNode(1, first), createNode(3, second)), 3, FIRST_RUN);

        assertRefused();
    }

    @Test
    void disconnectsAndRefusesRemovedNode() {
        joinBoth();
        first.send(0, 2, List.of(PING));
        await().until(() -> second.deliveries.poll() != null);

        second.setState(createState(CLUSTER_ID, createNode(2, second)));

        await().until(() -> first.unreachableNodeIds.remove(2));
        assertRefused();
    }

    @Test
    void decommissionedNodeHasGracePeriodButRemovedNodeHasNone() {
        Node leaving = createNode(1, first).withState(NodeState.LEAVING);
        Node remaining = createNode(2, second);
        PeerDirectory directory = new PeerDirectory(
                createState(CLUSTER_ID, leaving, remaining, createNode(3, first).withState(NodeState.REMOVING)));
        ClusterState after = createState(CLUSTER_ID, remaining);

        assertThat(directory.update(after, 0)).isTrue();
        assertThat(directory.update(after, PeerDirectory.GRACE_PERIOD_MICROS - 1))
                .isFalse();
        assertThat(directory.findState().nodes()).containsExactly(leaving, remaining);

        assertThat(directory.update(after, PeerDirectory.GRACE_PERIOD_MICROS)).isFalse();
        assertThat(directory.findState()).isEqualTo(after);
    }

    @Test
    void peerRemembersDurableOffsetFromFrames() {
        joinBoth();
        first.durableOffset.set(700);

        first.send(1, 2, List.of(PING));

        await().until(() -> new Progress(1, 11, 700).equals(second.observations.get(1)));
    }

    @Test
    void framesPassOnASchemaFenceThatTheSenderOnlyReceived() {
        joinBoth();
        first.schemaFence.recordPeerVersion(9);

        first.send(1, 2, List.of(PING));

        await().until(() -> !second.deliveries.isEmpty());
        assertThat(second.schemaFence.getVersion()).isEqualTo(9);
    }

    @Test
    void frameWaitsForTheSchemaOfItsFenceAndDoesNotRaiseTheFence() {
        joinBoth();
        first.storedFenceVersion.set(9);

        first.send(1, 2, List.of(PING));

        await().until(() -> !second.requestedSchemaVersions.isEmpty() || !second.deliveries.isEmpty());
        assertThat(second.schemaFence.getVersion()).isZero();
        assertThat(second.deliveries).isEmpty();
        assertThat(second.requestedSchemaVersions).isEqualTo(Map.of(1, 9L));

        second.storedFenceVersion.set(9);

        await().until(() -> second.deliveries.size() == 1);
    }

    @Test
    void peerAnswersWithItsEpochAndObservation() {
        joinWithRestartedFirstNode(699);

        second.storedFenceVersion.set(9);

        assertThat(first.askPeer(state.getNode(2))).contains(new RollbackCheck.Answer(1, 9, new Progress(1, 11, 700)));
    }

    @Test
    void otherNodeAtThePeersAddressGivesNoAnswer() {
        joinBoth();

        assertThat(first.askPeer(createNode(3, second))).isEmpty();
    }

    @Test
    void emptyNodeAtThePeersAddressGivesNoAnswer() {
        first.join(state, 1, FIRST_RUN);

        assertThat(first.askPeer(state.getNode(2))).isEmpty();
    }

    @Test
    void rolledBackNodeExchangesNoMessageInEitherDirection() {
        joinWithRestartedFirstNode(699);

        assertRefused();
        second.send(0, 1, List.of(PING));

        await().until(() -> second.unreachableNodeIds.contains(1));
        assertThat(first.deliveries).isEmpty();
        assertThat(first.failure.getNow(null)).isInstanceOf(InvalidDiskException.class);
        assertThat(second.observations.get(1)).isEqualTo(new Progress(1, 11, 700));
    }

    @Test
    void controlMessagesNeedNoMembership() {
        byte[] large = new byte[5 << 20];
        new SplittableRandom(1).nextBytes(large);

        first.sendControl(second.getAddress(), large);

        await().until(() -> !second.controlMessages.isEmpty());
        assertThat(second.controlMessages.remove()).isEqualTo(large);
    }

    @Test
    void receiverHoldsADelayedFrameUntilItsDeliveryTime() {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
        channel.writeInbound(
                FrameCodec.finishDelayedFrame(FrameCodec.startFrame(1).writeByte(7), TimeUnit.HOURS.toMicros(2)));

        channel.advanceTimeBy(1, TimeUnit.HOURS);
        channel.runPendingTasks();
        assertThat(channel.inboundMessages()).isEmpty();

        channel.advanceTimeBy(2, TimeUnit.HOURS);
        channel.runPendingTasks();
        assertThat(channel.inboundMessages()).containsExactly(Unpooled.buffer().writeByte(7));
        channel.finishAndReleaseAll();
    }

    @Test
    void refusesFrameWithFlippedBit() {
        ByteBuf frame = FrameCodec.finishFrame(FrameCodec.startFrame(8).writeLong(1));

        assertThatThrownBy(() ->
                        new EmbeddedChannel(new FrameCodec()).writeInbound(frame.setByte(FrameCodec.HEADER_BYTES, 1)))
                .isInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void refusesUnknownMessageVersion() {
        ByteBuf payload =
                Handshake.createAnonymous(Handshake.Status.READY).encodeFrame().skipBytes(FrameCodec.HEADER_BYTES);
        payload.setShort(payload.readerIndex() + Integer.BYTES + Short.BYTES, 999);
        payload.setShort(payload.readerIndex() + Integer.BYTES + 2 * Short.BYTES, 998);

        assertThatThrownBy(() -> Handshake.decode(payload)).hasMessageContaining("message version 999");
        payload.release();
    }

    @Test
    void acceptsLaterReleaseThatSupportsThisMessageVersion() {
        Handshake handshake = Handshake.createAnonymous(Handshake.Status.READY);
        ByteBuf payload = handshake.encodeFrame().skipBytes(FrameCodec.HEADER_BYTES);
        payload.setShort(payload.readerIndex() + Integer.BYTES + Short.BYTES, 999);

        assertThat(Handshake.decode(payload)).isEqualTo(handshake);
        payload.release();
    }

    @Test
    void refusesRelease06WithTheUpgradeStep() {
        ByteBuf payload =
                Handshake.createAnonymous(Handshake.Status.READY).encodeFrame().skipBytes(FrameCodec.HEADER_BYTES);
        payload.setShort(payload.readerIndex() + Integer.BYTES + Short.BYTES, 6);

        assertThatThrownBy(() -> Handshake.decode(payload)).hasMessageContaining("Upgrade every node to 0.7.0");
        payload.release();
    }

    private void joinBoth() {
        first.join(state, 1, FIRST_RUN);
        second.join(state, 2, FIRST_RUN);
    }

    private void joinWithRestartedFirstNode(long recoveredOffset) {
        second.observations.put(1, new Progress(1, 11, 700));
        second.join(state, 2, FIRST_RUN);
        first.join(state, 1, FIRST_RUN, new Progress(2, 12, recoveredOffset));
    }

    private void assertRefused() {
        first.send(0, 2, List.of(PING));
        await().until(() -> first.unreachableNodeIds.contains(2));
        assertThat(second.deliveries).isEmpty();
    }

    private static Node createNode(int nodeId, TestPeer peer) {
        return new Node(
                nodeId, new UUID(0, nodeId), new NodeDescriptor(peer.getAddress(), 1, 1, "z"), NodeState.ACTIVE);
    }

    private static ClusterState createState(UUID clusterId, Node... nodes) {
        Ranges ranges = new Ranges(2);
        NodeSet replicas = NodeSet.of(Stream.of(nodes).mapToInt(Node::id).toArray());
        Topology topology =
                new Topology(1, ranges, Collections.nCopies(ranges.getCount(), Placement.createStable(1, replicas)));
        return new ClusterState(
                clusterId,
                3,
                4,
                List.of(nodes),
                List.of(),
                topology,
                new Plan(Collections.nCopies(ranges.getCount(), replicas), 0, 0));
    }
}
