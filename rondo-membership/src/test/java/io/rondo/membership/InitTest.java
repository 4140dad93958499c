package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.PARAMETERS;
import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.host.CorruptFileException;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Encoding;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitTest {
    private final FakeCluster cluster = new FakeCluster(1);

    @ParameterizedTest
    @CsvSource({"1,1,1", "2,1,2", "2,2,2", "3,1,3", "3,2,3", "3,3,3", "4,3,3", "5,3,5", "9,3,5", "12,12,5"})
    void foundsClusterOfAnyShape(int nodeCount, int zoneCount, int metadataReplicaCount) {
        cluster.addNodes(nodeCount, zoneCount);
        cluster.initializeAndWait(PARAMETERS);

        ClusterState state = cluster.getNewestState();
        assertThat(state.getEpoch()).isEqualTo(1);
        assertThat(state.nodes()).extracting(Node::getAddress).isEqualTo(cluster.getAddresses());
        assertThat(state.getMetadataPlacement().source().size()).isEqualTo(metadataReplicaCount);
        assertThat(cluster.events.getNowMicros()).isLessThan(2 * SECOND);
    }

    @Test
    void emptyNodesNeverFoundCluster() {
        cluster.addNodes(3, 3);
        cluster.events.runFor(60 * SECOND);

        assertThat(cluster.nodes).allMatch(node -> node.membership.getState() == null);
        assertThat(cluster.getNode(1).warnings.getFirst()).contains("admin init");
    }

    @Test
    void refusesWhileHostIsMissing() {
        cluster.addNodes(3, 3);
        cluster.getNode(3).kill();

        assertThat(cluster.initialize(cluster.getNode(2), PARAMETERS).message())
                .startsWith("no answer from [host3:7000]");
        assertThat(cluster.getNode(1).membership.getState()).isNull();
    }

    @Test
    void refusesDuplicateHost() {
        FakeNode node = cluster.addNodes(1, 1).getFirst();
        List<Address> hosts = List.of(node.getAddress(), node.getAddress());

        assertThat(cluster.request(node, (membership, callback) -> membership.initialize(hosts, PARAMETERS, callback))
                        .message())
                .contains("twice");
    }

    @Property(tries = 60)
    void repeatingAfterCrashYieldsOneCluster(@ForAll long seed, @ForAll boolean isFounderWiped) {
        FakeCluster crashing = new FakeCluster(seed);
        crashing.lossProbability = 0.1;
        crashing.addNodes(4, 3);
        FakeNode client = crashing.getNode(2);
        client.run(() -> client.membership.initialize(crashing.getAddresses(), PARAMETERS, result -> {}));
        crashing.events.runFor(crashing.random.nextLong(SECOND / 2));
        crashing.nodes.forEach(FakeNode::kill);
        crashing.events.runFor(SECOND);
        if (isFounderWiped) {
            crashing.getNode(1).wipe();
        }
        crashing.nodes.forEach(FakeNode::start);

        crashing.initializeAndWait(PARAMETERS);

        assertThat(crashing.nodes.stream()
                        .map(node -> node.membership.getState().clusterId())
                        .distinct())
                .hasSize(1);
        assertThat(crashing.getNewestState().nodes()).hasSize(4);
    }

    @Test
    void concurrentRequestsWithDifferentParametersFoundOneCluster() {
        cluster.addNodes(3, 3);
        List<AdminResult> results = new ArrayList<>();
        for (int number = 1; number <= 3; number++) {
            FakeNode node = cluster.getNode(number);
            ClusterParameters parameters = new ClusterParameters(number, 64);
            node.run(() -> node.membership.initialize(cluster.getAddresses(), parameters, results::add));
        }
        cluster.waitUntil(10 * SECOND, () -> results.size() == 3);

        assertThat(results).filteredOn(AdminResult::isAccepted).hasSize(1);
        assertThat(results)
                .filteredOn(result -> result.message().contains("already exists"))
                .hasSize(2);
    }

    @Test
    void keepsClustersApart() {
        cluster.addNodes(2, 1);
        cluster.isLinkCut = (sender, receiver) -> sender != receiver;
        for (FakeNode node : cluster.nodes) {
            node.run(() -> node.membership.initialize(List.of(node.getAddress()), PARAMETERS, result -> {}));
        }
        cluster.events.runFor(SECOND);
        cluster.isLinkCut = (sender, receiver) -> false;

        assertThat(cluster.initialize(cluster.getNode(1), PARAMETERS).message()).contains("different clusters");
    }

    @Test
    void restartKeepsIdentityAndRaisesIncarnation() {
        FakeCluster running = FakeCluster.start(3);
        FakeNode node = running.getNode(2);
        UUID hostId = node.membership.getHostId();
        node.start();
        running.waitUntilStable();

        assertThat(node.membership.getHostId()).isEqualTo(hostId);
        assertThat(node.nodeId).isEqualTo(2);
        assertThat(node.incarnation).isEqualTo(2);
    }

    @Test
    void refusesChangedZone() {
        FakeNode node = FakeCluster.start(3).getNode(2);
        node.descriptor = new NodeDescriptor(node.getAddress(), 9042, 9180, "other");

        assertThatThrownBy(node::start).hasMessageContaining("zone is 'other'");
    }

    @Test
    void detectsDamagedFile() {
        FakeNode node = FakeCluster.start(3).getNode(2);
        node.files.get("cluster")[20] ^= 1;

        assertThatThrownBy(node::start).isInstanceOf(CorruptFileException.class);
    }

    @Test
    void refusesUnknownFileVersionUntouched() {
        FakeNode node = FakeCluster.start(3).getNode(2);
        byte[] contents = node.files.get("identity");
        contents[0] = 9;
        int length = contents.length - Integer.BYTES;
        ByteBuffer.wrap(contents).putInt(length, Encoding.computeChecksum(contents, length));
        Map<String, byte[]> expectedFiles = Map.copyOf(node.files);

        assertThatThrownBy(node::start).hasMessageContaining("format version 9");
        assertThat(node.files).isEqualTo(expectedFiles);
    }

    @Test
    void waitsForASlowHostAmongMany() {
        FakeNode founder = cluster.addNodes(120, 3).getFirst();
        cluster.nodes.getLast().suspend(12 * SECOND);
        List<AdminResult> results = new ArrayList<>();

        founder.run(() -> founder.membership.initialize(cluster.getAddresses(), PARAMETERS, results::add));
        cluster.waitUntil(60 * SECOND, () -> !results.isEmpty());

        assertThat(results.getFirst().message()).contains("is initialized");
    }
}
