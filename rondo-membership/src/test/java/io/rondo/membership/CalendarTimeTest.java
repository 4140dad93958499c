package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calendar time while no wall clock agrees with cluster time. */
class CalendarTimeTest {
    private static final long HOUR = 3600 * SECOND;

    private final FakeCluster cluster = new FakeCluster(1);

    @ParameterizedTest
    @CsvSource({"0, 1, false", "0, -1, false", "0, 1, true", "5, 1, false", "5, -1, false"})
    void followsTwoCorrectedZonesAfterAllWereWrong(int lagHours, int skewHours, boolean isRestarted) {
        startWithLag(lagHours * HOUR);
        cluster.nodes.forEach(node -> node.skewMicros = skewHours * HOUR);
        cluster.events.runFor(300 * SECOND);
        if (isRestarted) {
            cluster.nodes.forEach(FakeNode::start);
            cluster.events.runFor(10 * SECOND);
        }

        for (int number = 1; number <= 2; number++) {
            cluster.getNode(number).skewMicros = 0;
            cluster.events.runFor(5 * SECOND);
        }

        assertCalendarIsTrue();
        cluster.getNode(2).skewMicros = skewHours * HOUR;
        cluster.events.runFor(5 * SECOND);
        assertCalendarIsTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"right", "down", "wrong"})
    void restartedNodeIgnoresItsWrongClockWhileClusterTimeLags(String secondZoneState) {
        startWithLag(HOUR);
        if (secondZoneState.equals("down")) {
            cluster.getNode(2).kill();
        }
        cluster.getNode(2).skewMicros = secondZoneState.equals("wrong") ? -HOUR / 2 : 0;
        cluster.getNode(3).skewMicros = -HOUR / 2;

        cluster.getNode(3).start();
        cluster.events.runFor(15 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void followsTwoZonesThatAreCorrectedWithRestarts() {
        startWithLag(0);
        cluster.nodes.forEach(node -> node.skewMicros = 120 * SECOND);
        cluster.events.runFor(130 * SECOND);

        for (int number = 1; number <= 2; number++) {
            cluster.getNode(number).kill();
            cluster.getNode(number).skewMicros = 0;
            cluster.getNode(number).start();
            cluster.events.runFor(15 * SECOND);
        }

        assertCalendarIsTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 120", "0, -120", "3600, 120", "3600, -3000"})
    void followsTwoZonesThatAreCorrectedDuringAPowerLoss(long lagSeconds, long skewSeconds) {
        startWithLag(lagSeconds * SECOND);
        skewAllClocks(skewSeconds * SECOND);

        cluster.nodes.forEach(FakeNode::losePower);
        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(20 * SECOND);
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(20 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void nodeThatMissedTheJumpFollowsTwoCorrectedZones() {
        startWithLag(0);
        cluster.getNode(3).kill();
        skewAllClocks(120 * SECOND);
        cluster.getNode(3).start();
        cluster.events.runFor(15 * SECOND);

        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(5 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void nodeThatMissedTheCorrectionIgnoresTwoZonesThatJumpAgain() {
        startWithLag(HOUR);
        skewAllClocks(120 * SECOND);
        cluster.getNode(3).kill();
        skewAllClocks(0);
        cluster.getNode(3).start();
        cluster.events.runFor(15 * SECOND);

        for (long skewMicros : new long[] {-120 * SECOND, 120 * SECOND, 240 * SECOND}) {
            cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = skewMicros);
            cluster.events.runFor(5 * SECOND);

            assertCalendarIsTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void zoneThatWasCutOffOutweighsTwoZonesThatJumpedMeanwhile(int restartCount) {
        startWithLag(HOUR);
        for (FakeNode node : cluster.nodes.reversed().subList(0, restartCount)) {
            node.start();
            cluster.events.runFor(15 * SECOND);
        }
        cluster.isolatedNodes.add(cluster.getNode(3));
        cluster.events.runFor(8 * SECOND);
        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 24 * HOUR);
        cluster.events.runFor(15 * SECOND);

        cluster.isolatedNodes.clear();
        cluster.events.runFor(20 * SECOND);

        assertCalendarIsTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "2, true", "3, true"})
    void jumpDuringAPartitionIsUndoneAfterRestarts(int restartCount, boolean isSimultaneous) {
        startWithIsolatedThirdZone();
        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 24 * HOUR);
        cluster.events.runFor(15 * SECOND);

        restartNodes(restartCount, isSimultaneous);

        healPartition();
        assertCalendarIsTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void zonesThatStartedWithWrongClocksFollowTheZoneThatWasCutOff(boolean isSimultaneous) {
        startWithIsolatedThirdZone();

        restartNodes(2, isSimultaneous);

        healPartition();
        assertCalendarIsTrue();
    }

    @Test
    void zoneThatStartsLastFollowsTheProvisionalCalendar() {
        startWithLag(HOUR);
        cluster.nodes.forEach(FakeNode::kill);
        cluster.nodes.subList(0, 2).forEach(FakeNode::start);
        cluster.events.runFor(15 * SECOND);
        cluster.nodes.subList(1, 3).forEach(node -> node.skewMicros = -HOUR / 2);
        cluster.events.runFor(5 * SECOND);

        cluster.getNode(3).start();
        cluster.events.runFor(15 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void twoZonesIgnoreTheirJumpWhileTheThirdIsCutOff() {
        startWithIsolatedThirdZone();

        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 24 * HOUR);
        cluster.events.runFor(15 * SECOND);

        KnownBug.expectFailure("W63", this::assertCalendarIsTrue);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "-1, false", "1, true", "-1, true"})
    void certificateDateIgnoresAWrongWallClock(int sign, boolean isRebooted) {
        startWithLag(0);
        FakeNode node = cluster.getNode(3);

        cluster.isolatedNodes.add(node);
        node.skewMicros = sign * 10L * 365 * 24 * HOUR;
        if (isRebooted) {
            node.losePower();
            node.start();
        }
        cluster.events.runFor(30 * SECOND);

        Runnable assertion = () -> assertThat(node.membership.getClock().getCertificateMicros())
                .isCloseTo(cluster.getTrueMicros(), within(10 * SECOND));
        if (isRebooted && sign > 0) {
            KnownBug.expectFailure("U18", assertion::run);
        } else {
            assertion.run();
        }
    }

    @Test
    void certificateDateIgnoresOneZoneThatAgreesWithLaggingClusterTime() {
        cluster.addNodes(3, 3).forEach(node -> node.skewMicros = -240 * HOUR);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);

        cluster.getNode(1).skewMicros = 0;
        cluster.getNode(2).skewMicros = 0;
        cluster.events.runFor(30 * SECOND);

        assertThat(cluster.getNode(1).membership.getClock().getCertificateMicros())
                .isCloseTo(cluster.getTrueMicros(), within(SECOND));
    }

    @Test
    void certificateDateIgnoresClocksThatAreAllSlowAfterARestart() {
        startWithLag(0);

        for (FakeNode node : cluster.nodes) {
            node.losePower();
            node.skewMicros = -3L * 365 * 24 * HOUR;
        }
        cluster.nodes.forEach(FakeNode::start);
        cluster.events.runFor(30 * SECOND);

        assertThat(cluster.getNode(1).membership.getClock().getCertificateMicros())
                .isCloseTo(cluster.getTrueMicros(), within(HOUR));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void outweighedJumpOfTwoZonesStaysOutweighedAfterAllRestart(boolean startsRightZoneLast, boolean isReboot) {
        startWithLag(HOUR);
        cluster.getNode(1).skewMicros = 24 * HOUR;
        cluster.getNode(2).skewMicros = 24 * HOUR;
        cluster.events.runFor(10 * SECOND);
        assertCalendarIsTrue();

        cluster.nodes.forEach(isReboot ? FakeNode::losePower : FakeNode::kill);
        // The first samples of a cold node are imprecise.
        long warmDelayMicros = cluster.maxDelayMicros;
        cluster.maxDelayMicros = 400_000;
        for (FakeNode node : cluster.nodes) {
            node.start();
            cluster.events.runFor(startsRightZoneLast ? 10 * SECOND : 0);
        }
        cluster.events.runFor(12 * SECOND);
        cluster.maxDelayMicros = warmDelayMicros;
        cluster.events.runFor(30 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void jumpOfTwoZonesDuringAFullStopWithoutRebootIsOutweighed() {
        startWithLag(HOUR);
        cluster.nodes.forEach(FakeNode::kill);
        cluster.events.runFor(HOUR);

        restartNodes(3, true);

        assertCalendarIsTrue();
    }

    @Test
    void outweighedJumpOfTwoZonesStaysOutweighedWhileTheThirdIsDown() {
        startWithLag(HOUR);
        cluster.nodes.subList(0, 2).forEach(node -> node.skewMicros = 24 * HOUR);
        cluster.events.runFor(10 * SECOND);

        cluster.getNode(3).kill();
        cluster.events.runFor(30 * SECOND);

        assertCalendarIsTrue();
    }

    @Test
    void certificateDateCountsAnOutage() {
        startWithLag(0);
        cluster.nodes.forEach(FakeNode::losePower);
        cluster.events.runFor(HOUR);

        cluster.getNode(1).start();
        cluster.events.runFor(30 * SECOND);

        assertThat(cluster.getNode(1).membership.getClock().getCertificateMicros())
                .isCloseTo(cluster.getTrueMicros(), within(SECOND));
    }

    /** The third zone has taken its calendar time from its peers. */
    private void startWithIsolatedThirdZone() {
        startWithLag(HOUR);
        cluster.getNode(3).start();
        cluster.events.runFor(15 * SECOND);
        cluster.isolatedNodes.add(cluster.getNode(3));
        cluster.events.runFor(8 * SECOND);
        assertCalendarIsTrue();
    }

    /** The nodes of the first two zones start with clocks that are a day fast. */
    private void restartNodes(int nodeCount, boolean isSimultaneous) {
        for (int number = 1; number <= nodeCount; number++) {
            cluster.getNode(number).kill();
            cluster.getNode(number).skewMicros = number <= 2 ? 24 * HOUR : 0;
            cluster.getNode(number).start();
            if (!isSimultaneous || number == nodeCount) {
                cluster.events.runFor(15 * SECOND);
            }
        }
    }

    private void healPartition() {
        cluster.isolatedNodes.clear();
        cluster.events.runFor(20 * SECOND);
    }

    private void skewAllClocks(long skewMicros) {
        cluster.nodes.forEach(node -> node.skewMicros = skewMicros);
        cluster.events.runFor(130 * SECOND);
    }

    private void startWithLag(long lagMicros) {
        cluster.addNodes(3, 3).forEach(node -> node.skewMicros = -lagMicros);
        cluster.initializeAndWait(FakeCluster.PARAMETERS);
        cluster.nodes.forEach(node -> node.skewMicros = 0);
        cluster.events.runFor(5 * SECOND);
        assertCalendarIsTrue();
    }

    private void assertCalendarIsTrue() {
        assertThat(cluster.getRunningNodes())
                .map(node -> node.membership.getClock().getCalendarMicros())
                .allSatisfy(micros -> assertThat(micros).isCloseTo(cluster.getTrueMicros(), within(2000L)));
    }
}
