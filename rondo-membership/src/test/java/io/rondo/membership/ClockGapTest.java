package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rondo.membership.clock.StepMode;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.state.AdminResult;
import io.rondo.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After {@code admin step-clock}, each cell is as old as it really is, whether it was written before an outage or after it. */
class ClockGapTest {
    private static final long OUTAGE_MICROS = 600 * SECOND;
    private static final long TTL_MICROS = 10 * OUTAGE_MICROS;
    private static final long TOLERANCE_MICROS = 2 * SECOND;

    private record Write(long clusterMicros, long trueMicros) {}

    private FakeCluster cluster = FakeCluster.start(6);
    private final List<Write> writes = new ArrayList<>();

    @Test
    void eachOutageCountsOnlyForTheCellsBeforeIt() {
        for (int stepIndex = 0; stepIndex < 2; stepIndex++) {
            rebootAfterOutage(cluster.nodes);
            rebootAfterOutage(cluster.nodes);
            writeCells();

            assertThat(stepClock(1, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

            assertAgesAreTrue();
        }
    }

    @Test
    void nodeThatStartedLateTakesTheTimeOfTheOutageFromItsPeers() {
        rebootAfterOutage(cluster.nodes.subList(1, 6));
        writeCells();
        cluster.events.runFor(60 * SECOND);
        cluster.getNode(1).start();
        cluster.events.runFor(15 * SECOND);

        assertThat(stepClock(1, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

        assertAgesAreTrue();
    }

    @Test
    void lagThatEndedWhileANodeWasDownDatesNoLaterOutage() {
        cluster.nodes.forEach(node -> node.skewMicros = 2 * OUTAGE_MICROS);
        cluster.events.runFor(10 * SECOND);
        cluster.getNode(3).kill();
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(10 * SECOND);
        rebootAfterOutage(cluster.nodes);

        assertThat(stepClock(3, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

        assertAgesAreTrue();
    }

    @Test
    void outageThatCancelsAnErrorOfTheWallClocksCountsForOlderCells() {
        cluster.nodes.forEach(node -> node.skewMicros = OUTAGE_MICROS);
        cluster.events.runFor(10 * SECOND);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        rebootAfterOutage(cluster.nodes);

        assertThat(stepClock(1, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

        KnownBug.expectFailure("K6", this::assertAgesAreTrue);
    }

    @Test
    void stepWithoutMajorityIsRefusedWhileAnIncompleteStepMayAddToIt() {
        interruptStepAfterItsCommit();

        assertThat(stepClock(2, StepMode.WITHOUT_MAJORITY).message()).contains("incomplete step");

        cluster.database.isAvailable = true;
        cluster.events.runFor(20 * SECOND);
        assertAgesAreTrue();
    }

    @Test
    void stepThatTakesEffectLaterThanItsLengthSparesNewerCells() {
        interruptStepAfterItsCommit();
        cluster.events.runFor(OUTAGE_MICROS + 10 * SECOND);
        writeCells();

        cluster.database.isAvailable = true;
        cluster.events.runFor(20 * SECOND);

        KnownBug.expectFailure("K6", this::assertAgesAreTrue);
    }

    @Test
    void stepWithoutMajoritySparesNewerCells() {
        rebootAfterOutage(cluster.nodes);
        writeCells();

        assertThat(stepClock(1, StepMode.WITHOUT_MAJORITY).isAccepted()).isTrue();

        KnownBug.expectFailure("K6", this::assertAgesAreTrue);
    }

    @Test
    void stepSparesCellsWrittenBeforeTheWallClocksShowedTheOutage() {
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.nodes.forEach(node -> node.skewMicros = -OUTAGE_MICROS);
        rebootAfterOutage(cluster.nodes);
        writeCells();
        cluster.events.runFor(60 * SECOND);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(5 * SECOND);

        assertThat(stepClock(1, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

        KnownBug.expectFailure("K6", this::assertAgesAreTrue);
    }

    @ParameterizedTest
    @MethodSource("io.rondo.membership.RandomOutageTest#listSeeds")
    void interruptedAndConcurrentStepsCountTheOutageOnce(long seed) {
        cluster = new FakeCluster(seed);
        cluster.addNodes(cluster.random.nextInt(3, 10), 3);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.maxDelayMicros = cluster.random.nextBoolean() ? 1500 : 100_000;
        cluster.database.timeoutProbability = 0.5;
        rebootAfterOutage(cluster.nodes);
        for (int index = 0; index < 30; index++) {
            FakeNode node = selectNode();
            node.run(() -> node.membership.stepClock(OptionalLong.empty(), StepMode.WITH_MAJORITY, _ -> {}));
            cluster.events.runFor(cluster.random.nextLong(cluster.random.nextBoolean() ? SECOND / 4 : 5 * SECOND));
            writeCells();
            switch (cluster.random.nextInt(5)) {
                case 0 -> node.kill();
                case 1 -> selectNode().kill();
                case 2 -> cluster.isolatedNodes.addAll(List.of(node, selectNode()));
                default -> endFaults();
            }
        }
        endFaults();
        cluster.database.timeoutProbability = 0;
        cluster.events.runFor(30 * SECOND);

        assertThat(stepClock(1, StepMode.WITH_MAJORITY).isAccepted()).isTrue();

        assertAgesAreTrue();
    }

    /** Only the proposer, which is killed, has learned of the gap. */
    private void interruptStepAfterItsCommit() {
        rebootAfterOutage(cluster.nodes);
        writeCells();
        FakeNode proposer = cluster.getNode(1);
        int commandCount = cluster.database.commandLengths.size();
        cluster.isLinkCut = (sender, _) -> sender == proposer && cluster.database.commandLengths.size() > commandCount;
        proposer.run(() -> proposer.membership.stepClock(OptionalLong.empty(), StepMode.WITH_MAJORITY, _ -> {}));
        cluster.waitUntil(SECOND, () -> proposer.membership.getClock().getLagMicros() < SECOND);
        proposer.kill();
        cluster.database.isAvailable = false;
    }

    private FakeNode selectNode() {
        return cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
    }

    private void endFaults() {
        cluster.isolatedNodes.clear();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(FakeNode::start);
    }

    /** Writes cells just before the outage. */
    private void rebootAfterOutage(List<FakeNode> returningNodes) {
        writeCells();
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        returningNodes.forEach(FakeNode::start);
        cluster.waitUntil(20 * SECOND, () -> returningNodes.stream().anyMatch(ClockGapTest::canStartTtl));
        writeCells();
        cluster.events.runFor(10 * SECOND);
    }

    /** One on each node that accepts a TTL. */
    private void writeCells() {
        cluster.getRunningNodes().stream()
                .filter(ClockGapTest::canStartTtl)
                .forEach(node ->
                        writes.add(new Write(node.membership.getClock().getClusterMicros(), cluster.getTrueMicros())));
    }

    private void assertAgesAreTrue() {
        assertThat(writes).isNotEmpty();
        for (FakeNode node : cluster.getRunningNodes()) {
            ClusterClock clock = node.membership.getClock();
            for (Write write : writes) {
                assertThat(clock.getGaps().computeExpiryMicros(write.clusterMicros(), TTL_MICROS)
                                - clock.getClusterMicros())
                        .as("remaining TTL of %s with %s", write, clock.getGaps())
                        .isCloseTo(write.trueMicros() + TTL_MICROS - cluster.getTrueMicros(), within(TOLERANCE_MICROS));
            }
        }
    }

    private AdminResult stepClock(int nodeNumber, StepMode mode) {
        return cluster.request(
                cluster.getNode(nodeNumber),
                (membership, callback) -> membership.stepClock(OptionalLong.empty(), mode, callback));
    }

    private static boolean canStartTtl(FakeNode node) {
        ClusterClock clock = node.membership.getClock();
        return node.isReady() && clock.isConfirmed() && clock.mayStartTtl();
    }
}
