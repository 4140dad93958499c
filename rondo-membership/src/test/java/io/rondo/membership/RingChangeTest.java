package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.fake.TransitionChecker;
import io.rondo.membership.host.CorruptFileException;
import io.rondo.membership.message.ControlCodec;
import io.rondo.membership.message.ControlMessage.JoinRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Move;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RingChangeTest {
    private static final int RANGE_COUNT = FakeCluster.PARAMETERS.dataRangeCount();

    @Test
    void growsFromThreeToTwelveAndBack() {
        FakeCluster cluster = FakeCluster.start(3);
        cluster.addNodes(9, 3);
        cluster.waitUntilStable();

        assertThat(getReport(cluster).nodes()).hasSize(12).allMatch(node -> node.rangeCount() == RANGE_COUNT / 4);
        assertThat(cluster.checker.finishedMoveCount).isEqualTo(9 * RANGE_COUNT / 4 + 2);
        assertThat(cluster.getNewestState().getMetadataPlacement().source().size())
                .isEqualTo(5);

        for (FakeNode node : cluster.nodes.subList(0, 9)) {
            assertThat(decommission(cluster, cluster.getNode(12), node).isAccepted())
                    .isTrue();
        }
        cluster.waitUntilStable();

        assertThat(cluster.nodes.subList(0, 9)).allMatch(node -> node.isRemoved);
        assertThat(getReport(cluster).nodes()).hasSize(3).allMatch(node -> node.rangeCount() == RANGE_COUNT);
        assertThat(getReport(cluster).isStable()).isTrue();
    }

    /** W253. The second leaver is down once it holds no range. */
    @Test
    void leaverStaysUntilItHasUploadedItsLogOrIsRemoved() {
        FakeCluster cluster = FakeCluster.start(6);
        ArchiveConfig.Options options = new ArchiveConfig.Options("file:///archive", "", 1, 1, 1);
        assertThat(cluster.request(
                                cluster.getNode(1), (membership, callback) -> membership.setArchive(options, callback))
                        .isAccepted())
                .isTrue();
        List<FakeNode> leavers = List.of(cluster.getNode(5), cluster.getNode(6));
        for (FakeNode leaver : leavers) {
            leaver.hasSpooledLog = true;
            assertThat(decommission(cluster, cluster.getNode(1), leaver).isAccepted())
                    .isTrue();
        }
        cluster.events.runFor(120 * SECOND);
        leavers.getLast().kill();
        cluster.events.runFor(120 * SECOND);

        assertThat(getReport(cluster).nodes())
                .filteredOn(node -> node.rangeCount() == 0)
                .hasSize(2);
        assertThat(getReport(cluster).problems())
                .filteredOn(problem -> problem.contains("uploaded"))
                .hasSize(2);

        leavers.getFirst().hasSpooledLog = false;
        assertThat(remove(cluster, leavers.getLast()).isAccepted()).isTrue();
        cluster.waitUntilStable();

        assertThat(leavers.getFirst().isRemoved).isTrue();
        assertThat(getReport(cluster).nodes()).hasSize(4);
    }

    @Test
    void growsFromOneNodeToFullReplication() {
        FakeCluster cluster = FakeCluster.start(1);
        cluster.addNodes(3, 3);
        cluster.waitUntilStable();

        assertThat(cluster.getNewestState().topology().placements())
                .allMatch(placement -> placement.source().size() == 3);
    }

    @Test
    void plansStaggeredJoinersTogetherAndLimitsLearners() {
        FakeCluster cluster = FakeCluster.start(3);
        for (int index = 0; index < 30; index++) {
            cluster.addNodes(1, 3);
            cluster.events.runFor(SECOND / 2);
        }
        cluster.waitUntilStable();

        assertThat(cluster.checker.states.values().stream()
                        .map(ClusterState::plan)
                        .distinct())
                .hasSize(2);
        for (ClusterState state : cluster.checker.states.values()) {
            Map<Integer, Long> learnerCounts = state.topology().placements().stream()
                    .filter(placement -> placement.phase() == Placement.Phase.LEARNING)
                    .flatMap(
                            placement -> Move.of(placement).joinerIds().stream().boxed())
                    .collect(Collectors.groupingBy(joinerId -> joinerId, Collectors.counting()));
            assertThat(learnerCounts.values()).allMatch(count -> count <= FakeCluster.MAX_LEARNERS_PER_NODE);
        }
    }

    @Test
    void reportsProgress() {
        FakeCluster cluster = FakeCluster.start(3);
        cluster.addNodes(1, 3);
        cluster.waitUntil(60 * SECOND, () -> getReport(cluster).finishedMoveCount() > 0);

        ClusterReport report = getReport(cluster);
        assertThat(report.finishedMoveCount() + report.remainingMoveCount()).isEqualTo(RANGE_COUNT / 2);
        assertThat(report.remainingMicros()).isPositive();
        assertThat(report.nodes().getLast().goalRangeCount()).isEqualTo(RANGE_COUNT / 2);
        assertThat(report.isStable()).isFalse();
    }

    @Test
    void wipedNodeTakesOverItsOwnRangesUnderNewIdentity() {
        FakeCluster cluster = FakeCluster.start(9);
        List<NodeSet> before = cluster.getNewestState().plan().goals();
        FakeNode node = cluster.getNode(1);
        node.wipe();
        node.start();
        cluster.waitUntilStable();

        assertThat(node.nodeId).isEqualTo(10);
        assertThat(cluster.getNewestState().findNode(1)).isNull();
        for (int range = 0; range < RANGE_COUNT; range++) {
            NodeSet replicas = before.get(range);
            assertThat(cluster.getNewestState().getReplicas(range))
                    .isEqualTo(replicas.contains(1) ? new Move(10, 1).applyTo(replicas) : replicas);
        }
    }

    @Test
    void replacesDeadNodeAtAnotherAddress() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode replacement = cluster.addNodes(1, 3).getFirst();
        replacement.replacedNodeId = 1;
        replacement.wipe();
        killAndWait(cluster, cluster.getNode(1));
        replacement.start();

        cluster.waitUntil(60 * SECOND, () -> cluster.getNewestState().findNode(1) == null);

        assertThat(cluster.getNewestState().getReplicas(0)).isEqualTo(NodeSet.of(2, 3, replacement.nodeId));
    }

    @Test
    void removedNodeStopsWhenItComesBack() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode node = cluster.getNode(1);
        killAndWait(cluster, node);
        assertThat(remove(cluster, node).isAccepted()).isTrue();
        cluster.waitUntilStable();

        for (int restart = 0; restart < 2; restart++) {
            node.start();
            cluster.waitUntil(5 * SECOND, () -> node.isRemoved);
        }
        assertThat(cluster.getNewestState().nodes()).hasSize(5);
    }

    @Test
    void removedNodeLearnsFromASeedAfterAllItsPeersHaveLeft() {
        FakeCluster cluster = FakeCluster.start(4);
        FakeNode node = cluster.getNode(4);
        killAndWait(cluster, node);
        assertThat(remove(cluster, node).isAccepted()).isTrue();
        FakeNode newSeed = cluster.addNodes(3, 3).getFirst();
        cluster.waitUntilStable();
        for (FakeNode peer : List.copyOf(cluster.nodes.subList(0, 3))) {
            assertThat(decommission(cluster, newSeed, peer).isAccepted()).isTrue();
            cluster.waitUntil(300 * SECOND, () -> peer.isRemoved);
            cluster.waitUntilStable();
        }

        node.seeds = List.of(newSeed.getAddress());
        node.start();
        cluster.waitUntil(30 * SECOND, () -> node.isRemoved);
    }

    @Test
    void departedNodeFetchesNewEpochsWhileItDrainsItsClients() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode peer = cluster.getNode(1);
        FakeNode departed = cluster.getNode(6);
        departed.isDraining = true;
        decommission(cluster, peer, departed);
        cluster.waitUntil(300 * SECOND, () -> departed.isRemoved);

        for (int number : List.of(4, 5)) {
            FakeNode next = cluster.getNode(number);
            decommission(cluster, peer, next);
            cluster.waitUntil(300 * SECOND, () -> next.isRemoved);
            int epoch = peer.installedEpoch;
            departed.membership.requestTopology(peer.nodeId, epoch);
            cluster.waitUntil(SECOND, () -> departed.installedEpoch >= epoch);
        }
    }

    @Test
    void departedNodeKeepsItsTimeConfirmedWhileItDrainsItsClients() {
        FakeCluster cluster = FakeCluster.start(4);
        FakeNode departed = cluster.getNode(4);
        departed.isDraining = true;
        decommission(cluster, cluster.getNode(1), departed);
        cluster.waitUntil(300 * SECOND, () -> departed.isRemoved);

        for (int step = 0; step < 600; step++) {
            cluster.events.runFor(SECOND / 10);
            assertThat(departed.membership.getClock()).matches(clock -> clock.isConfirmed() && clock.mayStartTtl());
        }
    }

    @Test
    void memberWithoutItsIdentityFileReportsDamage() {
        FakeNode node = FakeCluster.start(3).getNode(3);
        node.files.remove("identity");

        assertThatThrownBy(node::start).isInstanceOf(CorruptFileException.class).hasMessageContaining("identity");
    }

    @Test
    void refusesWithReasons() {
        FakeCluster small = FakeCluster.start(3);
        assertThat(decommission(small, small.getNode(1), small.getNode(3)).message())
                .contains("replication factor is 3");
        assertThat(remove(small, small.getNode(1)).message()).contains("is up");
        assertThat(small.request(small.getNode(1), (membership, callback) -> membership.remove(7, callback))
                        .message())
                .contains("not in the cluster");

        FakeCluster large = FakeCluster.start(9);
        killAndWait(large, large.getNode(7));
        assertThat(decommission(large, large.getNode(1), large.getNode(7)).message())
                .contains("is down");
        killAndWait(large, large.getNode(8));
        assertThat(remove(large, large.getNode(7)).message()).contains("no majority");
        assertThat(getReport(large).problems()).anyMatch(problem -> problem.contains("no live majority"));
        large.database.isAvailable = false;
        assertThat(decommission(large, large.getNode(1), large.getNode(2)).message())
                .contains("unavailable");

        assertThat(small.getNewestState().getEpoch()).isEqualTo(1);
        assertThat(large.getNewestState().getEpoch()).isEqualTo(1);
    }

    @Test
    void cancelledJoinReturnsRanges() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntil(60 * SECOND, () -> cluster.checker.finishedMoveCount > 0);
        for (int repetition = 0; repetition < 2; repetition++) {
            assertThat(cancel(cluster, joiner).isAccepted()).isTrue();
        }
        cluster.waitUntilStable();

        assertThat(joiner.isRemoved).isTrue();
        assertThat(getReport(cluster).nodes()).hasSize(3).allMatch(node -> node.rangeCount() == RANGE_COUNT);
    }

    @Test
    void refusesToCancelJoinerThatRangesDependOn() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntil(SECOND, joiner::isReady);
        decommission(cluster, cluster.getNode(2), cluster.getNode(1));

        assertThat(cancel(cluster, joiner).message()).contains("replication factor is 3");
    }

    @Test
    void delayedJoinRequestDoesNotRegisterDepartedHost() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        byte[] request = ControlCodec.encode(new Envelope(
                null, 0, joiner.getAddress(), new JoinRequest(joiner.membership.getHostId(), joiner.descriptor, 0)));
        cluster.waitUntil(SECOND, joiner::isReady);
        cancel(cluster, joiner);
        cluster.waitUntil(10 * SECOND, () -> joiner.isRemoved);

        FakeNode seed = cluster.getNode(1);
        seed.run(() -> seed.membership.receive(request));
        cluster.events.runFor(SECOND);

        assertThat(cluster.getNewestState().nodes()).hasSize(3);
    }

    @Test
    void joinerThatIsRemovedBeforeItHearsOfItsAdmissionStops() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.isLinkCut = (sender, receiver) ->
                receiver == joiner && sender.membership.getState().nextNodeId() > 4;
        cluster.events.runFor(SECOND);
        assertThat(joiner.membership.getState()).isNull();
        cluster.request(cluster.getNode(1), (membership, callback) -> membership.remove(4, callback));
        cluster.waitUntil(10 * SECOND, () -> cluster.getNewestState().findNode(4) == null);

        cluster.isLinkCut = (sender, receiver) -> false;

        cluster.waitUntil(SECOND, () -> joiner.isRemoved);
    }

    @Test
    void cancelledDecommissionRestoresBalance() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode node = cluster.getNode(6);
        decommission(cluster, node, node);
        cluster.waitUntil(60 * SECOND, () -> cluster.checker.finishedMoveCount > 0);
        assertThat(cancel(cluster, node).isAccepted()).isTrue();
        cluster.waitUntilStable();

        assertThat(getReport(cluster).nodes()).hasSize(6).allMatch(report -> report.rangeCount() == RANGE_COUNT / 2);
    }

    @Test
    void cancelsJointPhaseWhenJoinerAndDriverDie() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntil(60 * SECOND, () -> hasJointRange(cluster));
        joiner.kill();
        cluster.getNode(1).kill();

        cluster.waitUntil(7 * SECOND, () -> !hasJointRange(cluster));
        assertThat(cluster.checker.cancelledJointCount).isPositive();

        joiner.start();
        cluster.waitUntilStable();
        assertThat(getReport(cluster).nodes().getLast().rangeCount()).isEqualTo(RANGE_COUNT / 2);
    }

    @Test
    void cancelsJointPhaseThatDoesNotDrain() {
        FakeCluster cluster = FakeCluster.start(3);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        cluster.waitUntil(60 * SECOND, () -> hasJointRange(cluster));
        joiner.isStalled = true;

        cluster.waitUntil(65 * SECOND, () -> cluster.checker.cancelledJointCount > 0);
        assertThat(cluster.checker.finishedMoveCount).isZero();
    }

    @Test
    void registersNewAddress() {
        FakeCluster cluster = FakeCluster.start(6);
        FakeNode node = cluster.getNode(5);
        Address address = new Address("elsewhere", 7001);
        cluster.moveNode(node, address);
        node.start();

        cluster.waitUntil(
                5 * SECOND,
                () -> cluster.getNewestState().getNode(5).getAddress().equals(address));
        cluster.waitUntilStable();
    }

    @Property(tries = 40)
    void convergesUnderRandomFaults(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int zoneCount) {
        FakeCluster cluster = new FakeCluster(seed);
        cluster.addNodes(5, zoneCount);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.lossProbability = 0.1;
        cluster.maxDelayMicros = 300_000;
        cluster.database.timeoutProbability = 0.2;
        for (int step = 0; step < 40; step++) {
            injectRandomEvent(cluster, zoneCount);
            cluster.events.runFor(cluster.random.nextLong(3 * SECOND));
        }
        cluster.lossProbability = 0;
        cluster.maxDelayMicros = cluster.minDelayMicros;
        cluster.database.timeoutProbability = 0;
        cluster.isolatedNodes.clear();
        cluster.nodes.stream()
                .filter(node -> !node.isRunning() && !node.isRemoved)
                .forEach(FakeNode::start);
        cluster.events.runFor(15 * SECOND);
        cluster.waitUntilStable();

        assertThat(cluster.getNewestState().nodes()).hasSameSizeAs(cluster.getRunningNodes());
        assertThat(cluster.getNewestState().topology().placements())
                .allMatch(placement -> placement.source().size() >= 3);
    }

    @Test
    void checkerRejectsStepWithoutStatus() {
        NodeSet source = NodeSet.of(1, 2, 3);
        NodeSet target = NodeSet.of(1, 2, 4);
        Placement joint = new Placement(5, Placement.Phase.JOINT, source, target);
        Placement cleanup = new Placement(6, Placement.Phase.CLEANUP, source, target);

        assertThatThrownBy(() -> new TransitionChecker().checkTransition(0, joint, cleanup, 6))
                .isInstanceOf(AssertionError.class);
        assertThatThrownBy(
                        () -> new TransitionChecker().checkTransition(0, joint, Placement.createStable(5, source), 6))
                .isInstanceOf(AssertionError.class);
    }

    private static void injectRandomEvent(FakeCluster cluster, int zoneCount) {
        FakeNode node = cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
        // The seeds stay in the cluster, so that joiners have somebody to ask.
        int subjectId = cluster.random.nextInt(4, cluster.getNewestState().nextNodeId());
        switch (cluster.random.nextInt(10)) {
            case 0, 1 -> cluster.addNodes(1, zoneCount);
            case 2 -> node.kill();
            case 3, 4 -> node.start();
            case 5 -> cluster.isolatedNodes.add(node);
            case 6 -> cluster.isolatedNodes.clear();
            case 7 -> node.run(() -> node.membership.decommission(subjectId, result -> {}));
            case 8 -> node.run(() -> node.membership.remove(subjectId, result -> {}));
            default -> node.run(() -> node.membership.cancel(subjectId, result -> {}));
        }
    }

    private static boolean hasJointRange(FakeCluster cluster) {
        return cluster.getNewestState().topology().placements().stream()
                .anyMatch(placement -> placement.phase() == Placement.Phase.JOINT);
    }

    private static ClusterReport getReport(FakeCluster cluster) {
        return cluster.getRunningNodes().getFirst().membership.createReport();
    }

    private static void killAndWait(FakeCluster cluster, FakeNode node) {
        node.kill();
        cluster.waitUntil(
                10 * SECOND,
                () -> cluster.getRunningNodes().stream()
                        .noneMatch(
                                peer -> peer.membership.getHealth(node.nodeId).isUp()));
    }

    private static AdminResult decommission(FakeCluster cluster, FakeNode contact, FakeNode node) {
        return cluster.request(contact, (membership, callback) -> membership.decommission(node.nodeId, callback));
    }

    private static AdminResult remove(FakeCluster cluster, FakeNode node) {
        return cluster.request(cluster.getNode(2), (membership, callback) -> membership.remove(node.nodeId, callback));
    }

    private static AdminResult cancel(FakeCluster cluster, FakeNode node) {
        return cluster.request(cluster.getNode(2), (membership, callback) -> membership.cancel(node.nodeId, callback));
    }
}
