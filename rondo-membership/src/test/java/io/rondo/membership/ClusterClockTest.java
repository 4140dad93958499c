package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rondo.membership.clock.StepMode;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.host.Clock;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long HOUR = 3600 * SECOND;
    private static final long YEAR = 365 * 24 * HOUR;
    private static final long TOLERANCE_MICROS = 2000;

    private final FakeCluster cluster = new FakeCluster(1);

    static Stream<Arguments> listWrongClocks() {
        return Stream.of(300_000L, -300_000L, YEAR, -YEAR)
                .flatMap(skewMicros -> Stream.of(
                        Arguments.of(3, 3, false, skewMicros),
                        Arguments.of(3, 1, false, skewMicros),
                        Arguments.of(3, 2, false, skewMicros),
                        Arguments.of(6, 3, false, skewMicros),
                        Arguments.of(6, 3, true, skewMicros),
                        Arguments.of(8, 4, true, skewMicros),
                        Arguments.of(30, 3, true, skewMicros)));
    }

    @ParameterizedTest
    @MethodSource("listWrongClocks")
    void ignoresWrongClockFromFoundingAndItsJumps(int nodeCount, int zoneCount, boolean isWholeZone, long skewMicros) {
        cluster.addNodes(nodeCount, zoneCount);
        List<FakeNode> wrongNodes = isWholeZone ? getZone("z1") : List.of(cluster.getNode(1));
        wrongNodes.forEach(node -> node.skewMicros = skewMicros);
        cluster.nodes.forEach(FakeNode::start);
        FakeNode client = cluster.getNode(2);
        client.run(() -> client.membership.initialize(cluster.getAddresses(), FakeCluster.PARAMETERS, result -> {}));
        assertTimeStaysTrue(8 * SECOND);
        assertThat(cluster.nodes).allMatch(FakeNode::isReady);

        for (long newSkewMicros : new long[] {-skewMicros, 0, skewMicros}) {
            wrongNodes.forEach(node -> node.skewMicros = newSkewMicros);
            assertTimeStaysTrue(7 * SECOND);
        }

        for (FakeNode node : cluster.nodes) {
            assertThat(Math.abs(node.membership.getClock().getOffsetMicros() - node.skewMicros))
                    .isLessThan(TOLERANCE_MICROS);
            assertThat(node.warnings)
                    .hasSize(wrongNodes.contains(node) ? 2 : 0)
                    .allMatch(warning -> warning.contains("wall clock"));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, -300_000, YEAR, -YEAR})
    void keepsTimeWithOneZoneDownAndAnotherWrong(long skewMicros) {
        startNineNodes();
        getZone("z3").forEach(FakeNode::kill);
        assertTimeStaysTrue(10 * SECOND);
        getZone("z1").forEach(node -> node.skewMicros = skewMicros);
        assertTimeStaysTrue(20 * SECOND);

        getZone("z1").forEach(FakeNode::start);
        assertTimeStaysTrue(5 * SECOND);

        assertThat(cluster.getRunningNodes()).allMatch(FakeNode::isReady);
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, YEAR, -YEAR})
    void coldStartWithOneZoneDownAndAnotherWrongServes(long skewMicros) {
        startNineNodes();
        cluster.nodes.forEach(FakeNode::kill);
        getZone("z1").forEach(node -> node.skewMicros = skewMicros);
        getZone("z1").forEach(FakeNode::start);
        getZone("z2").forEach(FakeNode::start);

        assertTimeStaysTrue(10 * SECOND);

        assertThat(cluster.getRunningNodes()).hasSize(6).allMatch(FakeNode::isReady);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, -YEAR})
    void wrongZoneWhoseNodesDisagreeDoesNotSetTimeAfterFullStop(long skewMicros) {
        cluster.addNodes(4, 3);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.nodes.forEach(FakeNode::kill);
        cluster.events.runFor(HOUR);
        cluster.getNode(1).skewMicros = skewMicros;
        cluster.getNode(4).skewMicros = skewMicros + SECOND;
        Stream.of(1, 2, 4).map(cluster::getNode).forEach(FakeNode::start);

        assertTimeStaysTrue(10 * SECOND);

        assertThat(cluster.getRunningNodes()).allMatch(FakeNode::isReady);
        assertCalendarIsTrue();
    }

    @Test
    void wrongZoneThatStartsAloneResumesSavedTime() {
        startNineNodes();
        cluster.nodes.forEach(FakeNode::kill);
        getZone("z1").forEach(node -> node.skewMicros = YEAR);
        getZone("z1").forEach(FakeNode::start);

        assertTimeStaysTrue(60 * SECOND);

        assertThat(getZone("z1")).allMatch(FakeNode::isReady);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, YEAR, -YEAR})
    void outageWithoutPowerCountsOnlyAfterStep(long skewMicros) {
        startNineNodes();
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(72 * HOUR);
        cluster.nodes.forEach(node -> node.skewMicros = skewMicros);
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(60 * SECOND);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(3 * SECOND);

        assertErrorIsBetween(-72 * HOUR - 5 * SECOND, -72 * HOUR + 70_000);
        assertCalendarIsTrue();
        assertThat(cluster.getNode(1).membership.createReport().problems())
                .singleElement()
                .asString()
                .contains("step-clock");
        assertThat(stepClock(OptionalLong.empty(), false).message()).contains("Nothing was changed");

        assertThat(stepClock(OptionalLong.empty(), true).isAccepted()).isTrue();
        cluster.events.runFor(10 * SECOND);

        assertTimeStaysTrue(10 * SECOND);
        assertThat(cluster.getNode(1).membership.createReport().problems()).isEmpty();
    }

    @Test
    void stepNeedsAgreeingZonesOrTargetAndNeverGoesBack() {
        startNineNodes();
        getZone("z1").forEach(node -> node.skewMicros = YEAR);
        cluster.events.runFor(3 * SECOND);
        assertThat(stepClock(OptionalLong.empty(), true).message()).contains("differ by more than 1 s");
        assertThat(stepClock(OptionalLong.of(cluster.getTrueMicros() - HOUR), true)
                        .message())
                .contains("never steps back");
        assertTimeStaysTrue(3 * SECOND);
    }

    @Test
    void stepReachesNodeThatWasCutOffAndSurvivesFullStop() {
        startNineNodes();
        cluster.isolatedNodes.add(cluster.getNode(3));
        assertThat(stepClock(OptionalLong.of(cluster.getTrueMicros() + HOUR), true)
                        .isAccepted())
                .isTrue();
        cluster.getNode(2).losePower();
        cluster.isolatedNodes.clear();
        cluster.getNode(2).start();
        cluster.events.runFor(10 * SECOND);
        assertErrorIsBetween(HOUR - SECOND, HOUR);

        cluster.nodes.forEach(FakeNode::losePower);
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(10 * SECOND);
        assertErrorIsBetween(HOUR - 6 * SECOND, HOUR);
    }

    @Test
    void nodesThatStoppedEarlierAndStartFirstDoNotSetTimeBack() {
        startNineNodes();
        getZone("z1").forEach(FakeNode::losePower);
        cluster.events.runFor(HOUR);
        getZones("z2", "z3").forEach(FakeNode::losePower);
        getZone("z1").forEach(FakeNode::start);
        cluster.events.runFor(11 * SECOND);
        assertThat(getZone("z1")).allMatch(FakeNode::isReady);
        getZones("z2", "z3").forEach(FakeNode::start);
        cluster.events.runFor(10 * SECOND);

        assertErrorIsBetween(-17 * SECOND, 0);
    }

    @Test
    void twoZonesThatStoppedEarlierResumeAfterTheLastConfirmedTime() {
        startNineNodes();
        List<FakeNode> earlyNodes = getZones("z1", "z2");
        earlyNodes.forEach(FakeNode::losePower);
        cluster.events.runFor(HOUR);
        long lastConfirmedMicros = getZone("z3").stream()
                .map(node -> node.membership.getClock())
                .mapToLong(clock -> Math.min(clock.getClusterMicros(), clock.getLimitMicros()))
                .max()
                .orElseThrow();
        getZone("z3").forEach(FakeNode::losePower);
        earlyNodes.forEach(FakeNode::start);
        for (int step = 0; step < 120; step++) {
            cluster.events.runFor(SECOND / 10);
            assertThat(earlyNodes)
                    .map(node -> node.membership.getClock())
                    .allMatch(clock -> !clock.isConfirmed() || clock.getClusterMicros() >= lastConfirmedMicros);
        }
        assertThat(earlyNodes).allMatch(node -> node.membership.getClock().isConfirmed());
        getZone("z3").forEach(FakeNode::start);
        cluster.events.runFor(10 * SECOND);

        // The third zone's time stayed confirmed for up to 5 s of the hour.
        assertErrorIsBetween(-HOUR, -HOUR + 6 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "reboot", "second zone stops", "suspension"})
    void zoneThatRanAloneDoesNotAdvanceTimeOfResumedZones(String variant) {
        startNineNodes();
        cluster.isolatedNodes.addAll(getZone("z3"));
        List<FakeNode> resumedNodes = getZones("z1", "z2");
        if (variant.equals("suspension")) {
            resumedNodes.forEach(node -> node.suspend(600 * SECOND));
            cluster.events.runFor(600 * SECOND);
        } else {
            resumedNodes.forEach(FakeNode::losePower);
            cluster.events.runFor(600 * SECOND);
            resumedNodes.forEach(FakeNode::start);
        }
        if (variant.equals("restart") || variant.equals("reboot")) {
            getZone("z3").forEach(variant.equals("restart") ? FakeNode::kill : FakeNode::losePower);
            getZone("z3").forEach(FakeNode::start);
        }
        cluster.events.runFor(30 * SECOND);
        long errorMicros = cluster.getNode(1).membership.getClock().getClusterMicros() - cluster.getTrueMicros();
        if (variant.equals("second zone stops")) {
            getZone("z2").forEach(FakeNode::kill);
            cluster.events.runFor(30 * SECOND);
        }

        cluster.isolatedNodes.clear();
        cluster.events.runFor(20 * SECOND);

        for (FakeNode node : cluster.getRunningNodes()) {
            assertThat(node.membership.getClock().getClusterMicros() - cluster.getTrueMicros())
                    .isCloseTo(errorMicros, within(55_000L));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, -YEAR})
    void clusterFoundedWithWrongClocksKeepsItsRateAndLearnsDate(long skewMicros) {
        cluster.addNodes(3, 3).forEach(node -> node.skewMicros = skewMicros);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.addNodes(3, 3);
        cluster.events.runFor(100 * SECOND);

        assertErrorIsBetween(skewMicros - 105_000, skewMicros + 105_000);
        assertCalendarIsTrue();
    }

    @Test
    void suspendedZoneCatchesUpWithRunningOnes() {
        startNineNodes();
        getZone("z1").forEach(node -> node.suspend(HOUR));
        cluster.events.runFor(HOUR + 10 * SECOND);

        assertTimeStaysTrue(10 * SECOND);
    }

    @Test
    void suspendedNodesStartNoTtlUntilTheyHaveCaughtUp() {
        startNineNodes();
        List<FakeNode> nodes = List.of(getZone("z1").getFirst(), getZone("z2").getFirst());
        nodes.forEach(node -> node.suspend(HOUR));
        cluster.events.runFor(HOUR);

        for (int millis = 1; millis <= 2_000; millis++) {
            cluster.events.runFor(1_000);
            long expectedMicros = getZone("z3").getFirst().membership.getClock().getClusterMicros();
            for (FakeNode node : nodes) {
                Clock clock = node.membership.getClock();
                if (clock.mayStartTtl()) {
                    assertThat(clock.getClusterMicros()).isGreaterThan(expectedMicros - SECOND / 2);
                } else {
                    assertThat(millis).isLessThan(510);
                }
            }
        }
    }

    /** Two zones can commit as soon as they wake, before they have reached the third. */
    @Test
    void suspensionOfTwoZonesDoesNotCount() {
        startNineNodes();
        getZones("z1", "z2").forEach(node -> node.suspend(600 * SECOND));
        cluster.events.runFor(610 * SECOND);

        assertErrorIsBetween(-601 * SECOND, -594 * SECOND);
    }

    @Test
    void jumpOfOneMonotonicClockIsCorrected() {
        startNineNodes();
        cluster.getNode(1).uptimeOffsetMicros = HOUR;
        cluster.events.runFor(10 * SECOND);

        assertTimeStaysTrue(10 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"-300, 0, 0", "86400, 0, 0", "-300, 86400, -300"})
    void resumesFromClockFileOfPreviousRelease(long savedSeconds, long skewSeconds, long expectedSeconds) {
        startNineNodes();
        for (FakeNode node : cluster.nodes) {
            node.kill();
            new Files(node).write("clock", buffer -> buffer.writeLong(cluster.getTrueMicros() + savedSeconds * SECOND));
            node.skewMicros = skewSeconds * SECOND;
        }
        cluster.events.runFor(SECOND / 10);
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(5 * SECOND);

        assertErrorIsBetween((expectedSeconds - 1) * SECOND, expectedSeconds * SECOND + 10_000);
    }

    @Test
    void isolatedZoneIgnoresItsOwnJump() {
        startNineNodes();
        cluster.isolatedNodes.addAll(getZone("z1"));
        cluster.events.runFor(10 * SECOND);
        getZone("z1").forEach(node -> node.skewMicros = YEAR);

        assertTimeStaysTrue(30 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {3 * SECOND, YEAR, -YEAR})
    void ignoresTwoWrongZones(long skewMicros) {
        startNineNodes();
        getZones("z1", "z2").forEach(node -> node.skewMicros = skewMicros);

        assertTimeStaysTrue(100 * SECOND);
        assertCalendarIsTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void onlySlewsWhileAllClocksAreWrong(int sign) {
        startNineNodes();
        cluster.nodes.forEach(node -> node.skewMicros = sign * YEAR);
        cluster.events.runFor(1000 * SECOND);
        assertErrorIsBetween(sign * SECOND - 10_000, sign * SECOND + 10_000);

        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(3 * SECOND);
        assertCalendarIsTrue();
        cluster.events.runFor(1010 * SECOND);
        assertTimeStaysTrue(SECOND);
    }

    @Test
    void ignoresSameErrorInOneZoneAfterAnother() {
        startNineNodes();
        for (String zone : List.of("z1", "z2", "z3", "z1")) {
            getZone(zone).forEach(node -> node.skewMicros = YEAR);
            assertTimeStaysTrue(3 * SECOND);
            getZone(zone).forEach(node -> node.skewMicros = 0);
        }
    }

    @Test
    void nodesStayCloseWhileAllZonesJump() {
        startNineNodes();
        for (int round = 0; round < 20; round++) {
            for (int zone = 1; zone <= 3; zone++) {
                long skewMicros = (round / 3 % 2 == 0 ? 1 : -1) * (zone * SECOND + round * 10_000L);
                getZone("z" + zone).forEach(node -> node.skewMicros = skewMicros);
            }
            cluster.events.runFor(700_000);
            LongSummaryStatistics times = cluster.nodes.stream()
                    .mapToLong(node -> node.membership.getClock().getClusterMicros())
                    .summaryStatistics();
            assertThat(times.getMax() - times.getMin())
                    .as("spread in round %d", round)
                    .isLessThan(30_000);
        }
    }

    @Test
    void followsLastingMedianOfZonesThatAllDisagree() {
        startNineNodes();
        getZone("z1").forEach(node -> node.skewMicros = -200_000);
        getZone("z2").forEach(node -> node.skewMicros = 200_000);
        getZone("z3").forEach(node -> node.skewMicros = 400_000);
        cluster.events.runFor(60 * SECOND);
        assertThat(getZone("z2"))
                .allMatch(node -> Math.abs(node.membership.getClock().getOffsetMicros()) < TOLERANCE_MICROS);
    }

    @ParameterizedTest
    @ValueSource(longs = {3 * SECOND, -3 * SECOND, YEAR, -YEAR})
    void restartedNodeContinuesClusterTimeWhileTwoZonesAreWrong(long skewMicros) {
        startNineNodes();
        Stream.of("z1", "z2").flatMap(zone -> getZone(zone).stream()).forEach(node -> node.skewMicros = skewMicros);
        cluster.events.runFor(SECOND);
        cluster.getNode(1).kill();
        cluster.getNode(1).start();
        cluster.events.runFor(5 * SECOND);

        assertThat(cluster.getNode(1).isReady()).isTrue();
        assertThat(cluster.getNode(1).membership.getClock().getClusterMicros())
                .isCloseTo(cluster.getNode(2).membership.getClock().getClusterMicros(), within(100_000L));
    }

    @Test
    void congestionDoesNotDisturbEstimate() {
        startNineNodes();
        cluster.events.runFor(2 * SECOND);
        cluster.maxDelayMicros = 400_000;

        assertTimeStaysTrue(10 * SECOND);
    }

    @Test
    void congestionDoesNotDisturbFirstEstimate() {
        startNineNodes();
        cluster.events.runFor(2 * SECOND);
        cluster.maxDelayMicros = 400_000;
        cluster.getNode(1).kill();
        cluster.getNode(1).start();

        assertTimeStaysTrue(10 * SECOND);

        assertThat(cluster.getNode(1).isReady()).isTrue();
    }

    private AdminResult stepClock(OptionalLong targetMicros, boolean isExpiryAccepted) {
        return cluster.request(
                cluster.getNode(2),
                (membership, callback) -> membership.stepClock(
                        targetMicros, isExpiryAccepted ? StepMode.APPLY : StepMode.PREVIEW, callback));
    }

    /** Asserts that all nodes agree on cluster time, and bounds how far that is ahead of the true time. */
    private void assertErrorIsBetween(long minMicros, long maxMicros) {
        assertThat(cluster.nodes).allMatch(FakeNode::isReady);
        LongSummaryStatistics errors = cluster.nodes.stream()
                .mapToLong(node -> node.membership.getClock().getClusterMicros() - cluster.getTrueMicros())
                .summaryStatistics();
        assertThat(errors.getMax()).isBetween(minMicros, maxMicros);
        assertThat(errors.getMax() - errors.getMin()).isLessThan(2 * TOLERANCE_MICROS);
    }

    private void assertCalendarIsTrue() {
        for (FakeNode node : cluster.getRunningNodes()) {
            assertThat(node.membership.getClock().getCalendarMicros())
                    .isCloseTo(cluster.getTrueMicros(), within(TOLERANCE_MICROS));
        }
    }

    private List<FakeNode> getZones(String... zones) {
        return Stream.of(zones).flatMap(zone -> getZone(zone).stream()).toList();
    }

    private void startNineNodes() {
        cluster.addNodes(9, 3);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
    }

    private List<FakeNode> getZone(String zone) {
        return cluster.nodes.stream()
                .filter(node -> node.descriptor.zone().equals(zone))
                .toList();
    }

    private void assertTimeStaysTrue(long durationMicros) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 1000) {
            cluster.events.runFor(1000);
            for (FakeNode node : cluster.nodes) {
                long errorMicros =
                        node.isReady() ? node.membership.getClock().getClusterMicros() - cluster.getTrueMicros() : 0;
                if (Math.abs(errorMicros) > TOLERANCE_MICROS) {
                    throw new AssertionError(
                            "cluster time at " + node.getAddress() + " is off by " + errorMicros + " us");
                }
            }
        }
    }
}
