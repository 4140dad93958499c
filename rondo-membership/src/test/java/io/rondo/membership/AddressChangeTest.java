package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressChangeTest {
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 3", "6, 2", "60, 0", "60, 60"})
    void nodesFindEachOtherWithoutDatabaseAndThenRegister(int nodeCount, int newAddressCount) {
        FakeCluster cluster = FakeCluster.start(nodeCount);
        cluster.nodes.forEach(FakeNode::losePower);
        List<Address> addresses = new ArrayList<>(cluster.getAddresses());
        Collections.rotate(addresses, 1);
        for (int index = 0; index < nodeCount; index++) {
            cluster.moveNode(
                    cluster.nodes.get(index),
                    index < newAddressCount ? new Address("new" + index, 7000) : addresses.get(index));
        }
        cluster.isolatedNodes.addAll(cluster.nodes);
        cluster.lossProbability = 0.05;
        cluster.nodes.forEach(FakeNode::start);

        cluster.waitUntil(
                15 * SECOND,
                () -> cluster.nodes.stream()
                        .allMatch(node -> node.isReady()
                                && cluster.nodes.stream()
                                        .allMatch(peer -> node.membership
                                                .getState()
                                                .getNode(peer.nodeId)
                                                .getAddress()
                                                .equals(peer.getAddress()))));

        cluster.isolatedNodes.clear();
        cluster.waitUntilRegistered();
        assertThat(cluster.getNewestState().nextNodeId()).isEqualTo(nodeCount + 1);
    }

    @Test
    void nodeWhoseAddressIsTakenReturnsElsewhere() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode displaced = cluster.getNode(6);
        Address address = displaced.getAddress();
        displaced.kill();
        cluster.moveNode(displaced, new Address("elsewhere", 7000));
        cluster.moveNode(cluster.getNode(4), address);
        cluster.getNode(4).start();
        cluster.waitUntilRegistered();
        assertThat(cluster.getNewestState().findNode(address).id()).isEqualTo(cluster.getNode(4).nodeId);

        displaced.start();

        cluster.waitUntilRegistered();
        assertThat(cluster.getNewestState().nextNodeId()).isEqualTo(7);
    }

    @Test
    void emptyNodeOfAnotherZoneDoesNotReplaceStoppedNode() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode node = cluster.getNode(3);
        node.wipe();
        node.descriptor = new NodeDescriptor(node.getAddress(), 9042, 9180, "z1");
        node.start();

        cluster.events.runFor(30 * SECOND);

        assertThat(cluster.getNewestState().nodes()).hasSize(3).allMatch(member -> member.state() == NodeState.ACTIVE);
        assertThat(node.isReady()).isFalse();
        assertThat(node.warnings.getLast()).contains("zone 'z3'", "zone 'z1'");
    }

    @Test
    void reportsRangesWhoseReplicasShareZone() {
        FakeCluster cluster = FakeCluster.start(4);
        assertThat(cluster.getNode(1).membership.createReport().problems()).isEmpty();

        cluster.request(cluster.getNode(1), (membership, callback) -> membership.decommission(3, callback));
        cluster.waitUntilStable();

        assertThat(cluster.getNode(1).membership.createReport().problems())
                .singleElement()
                .asString()
                .contains("128 ranges have several replicas in zone 'z1'");
    }

    @Test
    void peersLearnSecondAddressThatWasRegisteredWithoutGossip() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode moved = cluster.getNode(3);
        cluster.moveNode(moved, new Address("first", 7000));
        moved.start();
        cluster.waitUntilRegistered();
        cluster.isLinkCut = (sender, receiver) -> (sender == moved) != (receiver == moved);
        cluster.moveNode(moved, new Address("second", 7000));
        moved.start();
        cluster.waitUntil(
                60 * SECOND,
                () -> cluster.getNewestState().getNode(3).getAddress().equals(moved.getAddress()));
        cluster.events.runFor(SECOND);

        cluster.isLinkCut = (sender, receiver) -> false;
        cluster.events.runFor(10 * SECOND);

        for (FakeNode node : cluster.nodes) {
            assertThat(node.membership.getState().getNode(3).getAddress()).isEqualTo(moved.getAddress());
            assertThat(node.membership.getHealth(3).isUp()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "9, false", "9, true"})
    void nodeReturnsAfterAllOthersHaveMoved(int nodeCount, boolean hasMovedToo) {
        FakeCluster cluster = FakeCluster.start(nodeCount);
        FakeNode absent = cluster.nodes.getLast();
        absent.kill();
        moveRunningNodes(cluster);
        if (hasMovedToo) {
            cluster.moveNode(absent, new Address("elsewhere", 7000));
        }

        absent.hasDatabase = false;
        absent.start();

        cluster.waitUntil(10 * SECOND, () -> absent.membership.getHealth(1).isUp());
        cluster.waitUntilRegistered();
    }

    @Test
    void zoneReturnsAtNewAddressesAfterAllOthersHaveMoved() {
        FakeCluster cluster = FakeCluster.start(9);
        List<FakeNode> zone = List.of(cluster.getNode(3), cluster.getNode(6), cluster.getNode(9));
        zone.forEach(FakeNode::kill);
        moveRunningNodes(cluster);
        zone.forEach(node -> cluster.moveNode(node, new Address("late" + node.nodeId, 7000)));
        cluster.isolatedNodes.addAll(zone);
        zone.forEach(node -> node.hasDatabase = false);
        zone.forEach(FakeNode::start);
        cluster.events.runFor(20 * SECOND);

        cluster.isolatedNodes.clear();

        cluster.waitUntilRegistered();
    }

    @Test
    void removedNodeStopsAfterAllOthersHaveMoved() {
        FakeCluster cluster = FakeCluster.start(4);
        FakeNode removed = cluster.getNode(4);
        removed.kill();
        cluster.events.runFor(10 * SECOND);
        cluster.request(cluster.getNode(1), (membership, callback) -> membership.remove(4, callback));
        cluster.waitUntilStable();
        moveRunningNodes(cluster);

        removed.hasDatabase = false;
        removed.start();

        cluster.waitUntil(20 * SECOND, () -> removed.isRemoved);
    }

    @Test
    void diskFromBeforeAnAddressChangeLearnsTheCurrentState() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode node = cluster.getNode(3);
        Map<String, byte[]> oldFiles = Map.copyOf(node.files);
        cluster.moveNode(node, new Address("second", 7000));
        node.start();
        cluster.waitUntilRegistered();
        node.wipe();
        node.files.putAll(oldFiles);
        cluster.moveNode(node, new Address("third", 7000));
        cluster.database.isAvailable = false;

        node.start();

        cluster.waitUntil(SECOND / 2, () -> node.membership.isOwnAddress(new Address("second", 7000)));
    }

    private static void moveRunningNodes(FakeCluster cluster) {
        for (FakeNode node : cluster.getRunningNodes()) {
            cluster.moveNode(node, new Address("new" + node.nodeId, 7000));
        }
        cluster.getRunningNodes().forEach(FakeNode::start);
        cluster.waitUntilRegistered();
    }
}
