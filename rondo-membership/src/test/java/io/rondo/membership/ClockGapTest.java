package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rondo.membership.clock.StepMode;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.state.AdminResult;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No use of {@code admin step-clock} shortens a TTL, whatever the wall clocks show. */
class ClockGapTest {
    private static final long OUTAGE_MICROS = 600 * SECOND;
    private static final int TTL_SECONDS = 6000;
    private static final long TOLERANCE_MICROS = SECOND / 2;

    private record Write(long clusterMicros, long continuousMicros, long trueMicros, int storedTtlSeconds) {}

    private FakeCluster cluster = FakeCluster.start(6);
    private final List<Write> writes = new ArrayList<>();

    @Test
    void stepsAfterOutagesKeepEveryRemainingTtl() {
        for (int stepIndex = 0; stepIndex < 2; stepIndex++) {
            rebootAfterOutage();
            rebootAfterOutage();
            writeCells();

            stepToCalendarTime();

            assertTimeIsTrue();
            assertTtlsAreKept(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepToFastWallClocksShortensNoTtl(boolean isAfterReboot) {
        writeCells();
        cluster.events.runFor(60 * SECOND);
        cluster.nodes.forEach(node -> node.skewMicros = 3 * OUTAGE_MICROS);
        if (isAfterReboot) {
            rebootAfterOutage();
        }
        cluster.events.runFor(10 * SECOND);

        stepToCalendarTime();

        assertTtlsAreKept(0);
    }

    @Test
    void stepSparesCellsWrittenBeforeTheWallClocksShowedTheOutage() {
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.nodes.forEach(node -> node.skewMicros = -OUTAGE_MICROS);
        rebootAfterOutage();
        cluster.events.runFor(60 * SECOND);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(5 * SECOND);

        stepToCalendarTime();

        assertTimeIsTrue();
        assertTtlsAreKept(0);
    }

    /** The first commit is the announcement, and the second the gap. Only the proposer, which is killed, learns of the last one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void stepThatIsInterruptedForLongerThanItsLengthCompletesAndShortensNoTtl(int commitCount) {
        rebootAfterOutage();
        FakeNode proposer = cluster.getNode(1);
        int commandCount = cluster.database.commandLengths.size() + commitCount;
        cluster.isLinkCut = (sender, _) -> sender == proposer && cluster.database.commandLengths.size() >= commandCount;
        proposer.run(() -> proposer.membership.stepClock(OptionalLong.empty(), StepMode.APPLY, _ -> {}));
        cluster.waitUntil(SECOND, () -> countGaps(proposer) == commitCount);
        proposer.kill();
        cluster.database.isAvailable = false;
        cluster.events.runFor(OUTAGE_MICROS / 2);
        writeCells();
        assertTtlsAreKept(0);
        cluster.events.runFor(OUTAGE_MICROS);
        writeCells();
        assertThat(countGaps(cluster.getNode(2))).isEqualTo(commitCount - 1);

        cluster.database.isAvailable = true;
        cluster.events.runFor(60 * SECOND);

        assertTimeIsTrue();
        assertTtlsAreKept(SECOND);
    }

    @ParameterizedTest
    @MethodSource("io.rondo.membership.RandomOutageTest#listSeeds")
    void interruptedAndConcurrentStepsRemoveTheLagOnce(long seed) {
        cluster = new FakeCluster(seed);
        cluster.addNodes(cluster.random.nextInt(3, 10), 3);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.maxDelayMicros = cluster.random.nextBoolean() ? 1500 : 100_000;
        cluster.database.timeoutProbability = 0.5;
        rebootAfterOutage();
        for (int index = 0; index < 30; index++) {
            FakeNode node = selectNode();
            node.run(() -> node.membership.stepClock(OptionalLong.empty(), StepMode.APPLY, _ -> {}));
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

        stepToCalendarTime();

        assertTimeIsTrue();
        assertTtlsAreKept(0);
    }

    private FakeNode selectNode() {
        return cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
    }

    private void endFaults() {
        cluster.isolatedNodes.clear();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(FakeNode::start);
    }

    /** Writes cells just before and after the outage. */
    private void rebootAfterOutage() {
        writeCells();
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(OUTAGE_MICROS);
        cluster.nodes.forEach(FakeNode::start);
        cluster.waitUntil(20 * SECOND, () -> cluster.nodes.stream().anyMatch(ClockGapTest::canStartTtl));
        writeCells();
        cluster.events.runFor(10 * SECOND);
    }

    /** One on each node that accepts a TTL. */
    private void writeCells() {
        cluster.getRunningNodes().stream()
                .filter(ClockGapTest::canStartTtl)
                .map(node -> node.membership.getClock())
                .forEach(clock -> writes.add(new Write(
                        clock.getClusterMicros(),
                        clock.getContinuousMicros(),
                        cluster.getTrueMicros(),
                        clock.getGaps().computeStoredTtlSeconds(TTL_SECONDS, clock.getClusterMicros()))));
    }

    /** Each cell must have aged by the time that the cluster has measured, or by up to {@code maxExtensionMicros} less. */
    private void assertTtlsAreKept(long maxExtensionMicros) {
        assertThat(writes).isNotEmpty();
        for (FakeNode node : cluster.getRunningNodes()) {
            ClusterClock clock = node.membership.getClock();
            for (Write write : writes) {
                long expiryMicros =
                        clock.getGaps().computeExpiryMicros(write.clusterMicros(), write.storedTtlSeconds() * SECOND);
                long measuredAgeMicros = clock.getContinuousMicros() - write.continuousMicros();
                long trueAgeMicros = cluster.getTrueMicros() - write.trueMicros();
                assertThat(TTL_SECONDS * SECOND - (expiryMicros - clock.getClusterMicros()))
                        .as("age of %s with %s", write, clock.getGaps())
                        .isBetween(
                                measuredAgeMicros - maxExtensionMicros - TOLERANCE_MICROS,
                                measuredAgeMicros + TOLERANCE_MICROS)
                        .isLessThan(trueAgeMicros + trueAgeMicros / 1000 + TOLERANCE_MICROS);
            }
        }
    }

    private void assertTimeIsTrue() {
        assertThat(cluster.getRunningNodes())
                .allSatisfy(node -> assertThat(node.membership.getClock().getClusterMicros())
                        .isCloseTo(cluster.getTrueMicros(), within(2 * SECOND)));
    }

    private void stepToCalendarTime() {
        AdminResult result = cluster.request(
                cluster.getNode(1),
                (membership, callback) -> membership.stepClock(OptionalLong.empty(), StepMode.APPLY, callback));
        assertThat(result.isAccepted()).as(result.message()).isTrue();
    }

    private static int countGaps(FakeNode node) {
        return node.membership.getClock().getGaps().gaps().size();
    }

    private static boolean canStartTtl(FakeNode node) {
        ClusterClock clock = node.membership.getClock();
        return node.isReady() && clock.isConfirmed() && clock.mayStartTtl();
    }
}
