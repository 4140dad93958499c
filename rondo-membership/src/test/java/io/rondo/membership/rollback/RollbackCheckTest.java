package io.rondo.membership.rollback;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.rollback.RollbackCheck.Answer;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.membership.state.Plan;
import io.rondo.protocol.api.DiskEvidence;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import io.rondo.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The check of node 1 in a cluster of six, whose metadata is on the nodes 4 to 6. */
class RollbackCheckTest implements RollbackCheck.Host {
    private static final List<Progress> RUNS = List.of(new Progress(1, 11, 0), new Progress(2, 12, 500));
    private static final Progress COVERED = new Progress(1, 11, 500);
    private static final Progress LOST = new Progress(1, 11, 501);
    private static final long PEER_SCHEMA_VERSION = 7;

    private final Map<Integer, Consumer<Optional<Answer>>> callbacks = new HashMap<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final List<String> verdicts = new ArrayList<>();
    private @Nullable DiskEvidence evidence;
    private Set<Integer> awaitedPeerIds = Set.of();
    private long schemaVersion = PEER_SCHEMA_VERSION;
    private ClusterState state = createState(1, NodeSet.of(1, 2, 3));

    @Test
    void needsEveryOtherReplicaAndAMetadataMajority() {
        RollbackCheck check = startCheck(null);
        answer(COVERED, 1, 3, 4);
        runTimers();
        assertThat(check.listMissingPeerIds()).containsExactly(2, 5, 6);

        answer(COVERED, 1, 5);
        assertThat(verdicts).isEmpty();
        answer(COVERED, 1, 2);

        assertThat(verdicts).containsExactly("current");
    }

    @Test
    void asksAgainAfterAFailure() {
        startCheck(null);
        answer(COVERED, 1, 3, 4, 5, 6);
        requireNonNull(callbacks.remove(2)).accept(Optional.empty());
        runTimers();

        answer(LOST, 1, 2);

        assertThat(verdicts).containsExactly("rolled back");
    }

    @Test
    void coordinatorThatIsNoReplicaDetectsARollback() {
        startCheck(null);
        answer(COVERED, 1, 2, 3, 4, 5);

        answer(LOST, 1, 6);

        assertThat(verdicts).containsExactly("rolled back");
    }

    @Test
    void diskFromBeforeTheNodeHadRangesWaitsForItsPresentReplicas() {
        state = createState(1, NodeSet.of(2, 3, 4));
        RollbackCheck check = startCheck(null);
        answer(Progress.NONE, 2, 3, 4, 5, 6);
        runTimers();
        state = createState(2, NodeSet.of(1, 2, 3));
        runTimers();

        assertThat(verdicts).isEmpty();
        assertThat(check.listMissingPeerIds()).containsExactly(2);
    }

    @Test
    void onlyItsReplacementDoesNotWaitForALostReplica() {
        state = createState(
                1,
                NodeSet.of(1, 2, 3),
                List.of(createNode(1, 2, NodeState.REMOVING), createNode(2, 2, NodeState.JOINING)));

        assertThat(new RollbackCheck(this, 2, RUNS, null).listMissingPeerIds()).containsExactly(3, 4, 5, 6);
        assertThat(new RollbackCheck(this, 3, RUNS, null).listMissingPeerIds()).contains(1);
    }

    @Test
    void reinstatedNodeDoesNotWaitForItsCancelledReplacement() {
        for (NodeState nodeState : List.of(NodeState.CANCELLED, NodeState.ACTIVE, NodeState.REMOVING)) {
            state = createState(
                    1, NodeSet.of(1, 2, 3), List.of(createNode(1, 1, NodeState.ACTIVE), createNode(3, 0, nodeState)));

            assertThat(new RollbackCheck(this, 1, RUNS, null)
                            .listMissingPeerIds()
                            .contains(3))
                    .isEqualTo(nodeState != NodeState.CANCELLED);
        }
    }

    @Test
    void diskThatLacksOnlyASchemaWaitsForThatSchema() {
        schemaVersion = PEER_SCHEMA_VERSION - 1;
        startCheck(null);
        answer(COVERED, 1, 2, 3, 4, 5, 6);
        runTimers();
        assertThat(verdicts).isEmpty();

        schemaVersion = PEER_SCHEMA_VERSION;
        runTimers();

        assertThat(verdicts).containsExactly("current");
    }

    @Test
    void nodeThatTakesOverARangeNeedsOnlyItsIntactReplicas() {
        List<Node> nodes = IntStream.rangeClosed(1, 6)
                .mapToObj(id -> createNode(id, id, id == 2 ? NodeState.REMOVING : NodeState.ACTIVE))
                .toList();
        Placement move = new Placement(1, Placement.Phase.JOINT, NodeSet.of(2, 3, 4), NodeSet.of(1, 3, 4));
        Topology topology = new Topology(1, new Ranges(2), List.of(move, move, state.getMetadataPlacement()));
        state = new ClusterState(state.clusterId(), 3, 7, nodes, List.of(), topology, state.plan());
        RollbackCheck check = startCheck(null);
        answer(COVERED, 1, 4, 5, 6);
        runTimers();
        assertThat(check.listMissingPeerIds()).containsExactly(3);

        answer(COVERED, 1, 3);

        assertThat(verdicts).containsExactly("current");
    }

    @Test
    void rebootedNodeStartsItsEnginesWhileOneReplicaIsDead() {
        RollbackCheck check = startCheck(null);
        answer(COVERED, 1, 3, 4, 5, 6);
        runTimers();
        assertThat(evidence).isEqualTo(new DiskEvidence(Set.of(3, 4, 5, 6), Set.of(2)));
        assertThat(check.listMissingPeerIds()).containsExactly(2);
        assertThat(verdicts).isEmpty();

        answer(LOST, 1, 2);
        assertThat(verdicts).containsExactly("rolled back");
    }

    @Test
    void enginesDoNotStartWithoutAMetadataMajority() {
        startCheck(null);
        answer(COVERED, 1, 2, 3, 4);
        runTimers();

        assertThat(evidence).isNull();
    }

    @Test
    void fullHistoryOfRunsNeedsAllAnswers() {
        List<Progress> runs = IntStream.rangeClosed(1, Progress.MAX_RUN_COUNT)
                .mapToObj(index -> new Progress(index, 10 + index, 500))
                .toList();
        new RollbackCheck(this, 1, runs, null).start();
        answer(COVERED, 1, 3, 4, 5, 6);
        runTimers();

        assertThat(evidence).isNull();
    }

    @Test
    void proofWaitsForTheSurveysOfTheEngines() {
        awaitedPeerIds = Set.of(3);
        RollbackCheck check = startCheck(null);
        answer(COVERED, 1, 2, 3, 4, 5, 6);
        runTimers();
        assertThat(verdicts).isEmpty();
        assertThat(check.listMissingPeerIds()).containsExactly(3);

        awaitedPeerIds = Set.of();
        runTimers();
        assertThat(verdicts).containsExactly("current");
    }

    @Test
    void rollbackWithItsMarkerIsDetectedByALateAnswer() {
        startCheck(COVERED);
        answer(COVERED, 1, 3);
        runTimers();

        answer(LOST, 1, 2);

        KnownBug.expectFailure("K2", () -> assertThat(verdicts).containsExactly("rolled back"));
    }

    @Test
    void markerIsProofWithoutAnyAnswer() {
        startCheck(COVERED);
        runTimers();

        assertThat(verdicts).containsExactly("current");
    }

    @Test
    void markerDetectsARollbackThatNoOperatorCanConfirm() {
        assertThat(startCheck(LOST).confirmDisk()).isFalse();
        assertThat(verdicts).containsExactly("rolled back");
    }

    @Test
    void answerOverridesAnOutdatedMarker() {
        startCheck(COVERED);

        answer(LOST, 1, 2, 3);

        assertThat(verdicts).containsExactly("rolled back");
    }

    @Override
    public ClusterState getState() {
        return state;
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public void askPeer(Node peer, Consumer<Optional<Answer>> callback) {
        assertThat(callbacks.put(peer.id(), callback)).isNull();
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
        timers.add(task);
    }

    @Override
    public void onEvidence(DiskEvidence newEvidence) {
        evidence = newEvidence;
    }

    @Override
    public void fetchAwaitedPeerIds(Consumer<Set<Integer>> callback) {
        callback.accept(awaitedPeerIds);
    }

    @Override
    public void onDiskCurrent(String proof) {
        verdicts.add("current");
    }

    @Override
    public void onDiskRolledBack(String reason) {
        verdicts.add("rolled back");
    }

    private RollbackCheck startCheck(@Nullable Progress marker) {
        RollbackCheck check = new RollbackCheck(this, 1, RUNS, marker);
        check.start();
        return check;
    }

    private void answer(Progress observed, int epoch, int... peerIds) {
        for (int peerId : peerIds) {
            requireNonNull(callbacks.remove(peerId))
                    .accept(Optional.of(new Answer(epoch, PEER_SCHEMA_VERSION, observed)));
        }
    }

    private void runTimers() {
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    private static ClusterState createState(int epoch, NodeSet dataReplicas) {
        return createState(
                epoch,
                dataReplicas,
                IntStream.rangeClosed(1, 6)
                        .mapToObj(id -> createNode(id, id, NodeState.ACTIVE))
                        .toList());
    }

    private static ClusterState createState(int epoch, NodeSet dataReplicas, List<Node> nodes) {
        Ranges ranges = new Ranges(2);
        List<NodeSet> replicas = IntStream.range(0, ranges.getCount())
                .mapToObj(range -> range == ranges.getMetadataRange() ? NodeSet.of(4, 5, 6) : dataReplicas)
                .toList();
        Topology topology = new Topology(
                epoch,
                ranges,
                replicas.stream().map(set -> Placement.createStable(epoch, set)).toList());
        return new ClusterState(new UUID(1, 1), 3, 7, nodes, List.of(), topology, new Plan(replicas, 0, 0));
    }

    private static Node createNode(int id, int port, NodeState nodeState) {
        return new Node(id, new UUID(0, id), new NodeDescriptor(new Address("host", port), 1, 1, "z"), nodeState);
    }
}
