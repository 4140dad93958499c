package io.rondo.simulator.scenario;

import static io.rondo.protocol.api.Health.GOOD;
import static io.rondo.protocol.api.Health.ISOLATED;
import static io.rondo.protocol.api.Health.SLOW;
import static io.rondo.protocol.api.Health.SLOW_DISK;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Health;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.cluster.SimulatedNetwork;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes 1, 2 and 3 are replicas, and node 4 is none. All times are simulated. */
class SickNodeScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);
    private final List<ClientLoad> loads = new ArrayList<>(Collections.nCopies(3, new ClientLoad(125, 1000, 0, true)));

    @ParameterizedTest
    @ValueSource(longs = {20, 3000})
    void noCoordinatorWaitsForASlowDisk(long syncMillis) {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(syncMillis * MILLISECOND);
        runLoad(60);
        long recoveryCount = scenario.getEventCount(Event.RECOVERY_STARTED);

        for (int nodeId = 1; nodeId <= 4; nodeId++) {
            long startMicros = scenario.getNowMicros();
            scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A, TOKEN_B));
            assertThat(scenario.getNowMicros() - startMicros)
                    .as("node %d", nodeId)
                    .isLessThan(2 * MILLISECOND);
        }

        assertThat(scenario.getEventCount(Event.RECOVERY_STARTED)).isEqualTo(recoveryCount);
        scenario.finish();
    }

    @Test
    void commitWithoutTheOwnSyncSurvivesAPowerLossOfAllReplicas() {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(3 * SECOND);
        runLoad(20);
        int previousVersion = scenario.readVersion(1, TOKEN_A);

        scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        IntStream.of(1, 2, 3).forEach(scenario::crash);
        IntStream.of(2, 3).forEach(scenario::restart);

        assertThat(scenario.readVersion(3, TOKEN_A)).isGreaterThan(previousVersion);
        scenario.finish();
    }

    @Test
    void slowDiskIsReportedUntilItRecovers() {
        assertThat(runLoad(100)).containsOnly(GOOD);
        scenario.getMachine(3).setExtraSyncMicros(300 * MILLISECOND);
        assertThat(runLoad(1000)).containsExactly(GOOD, GOOD, SLOW_DISK);
        scenario.getMachine(3).setExtraSyncMicros(0);
        assertThat(runLoad(2000)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void slowDiskOfAnIdleClusterIsReportedUntilItRecovers() {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(300 * MILLISECOND);
        runLoad(1000);
        assertThat(runIdle(30_000)).containsExactly(GOOD, GOOD, SLOW_DISK);
        scenario.getMachine(3).setExtraSyncMicros(0);
        assertThat(runIdle(500)).containsOnly(GOOD);

        runIdle(10_000);
        AtomicInteger packetCount = new AtomicInteger();
        scenario.block(_ -> packetCount.incrementAndGet() < 0);
        runIdle(10_000);
        assertThat(packetCount).as("the measurements end").hasValue(0);
        scenario.finish();
    }

    @Test
    void slowDiskOfAnIdleClusterIsNotReportedOnceTheOthersAreAsSlow() {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(300 * MILLISECOND);
        runLoad(1000);
        runIdle(30_000);
        scenario.getMachine(1).setExtraSyncMicros(60 * MILLISECOND);
        scenario.getMachine(2).setExtraSyncMicros(60 * MILLISECOND);
        assertThat(runIdle(500)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void syncsThatWaitForLateThreadsAreNoSlowDisk() {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(100 * MILLISECOND);
        assertThat(runLoad(1000)).containsExactly(GOOD, GOOD, SLOW_DISK);
        loads.set(2, new ClientLoad(125, 1000, 100 * MILLISECOND, true));
        assertThat(runLoad(100)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void slowNetworkAndIsolationEndInAnIdleCluster() {
        runLoad(300);
        delayPackets(sentBy(3), 100 * MILLISECOND);
        runLoad(1500);
        assertThat(runIdle(30_000)).containsExactly(GOOD, GOOD, SLOW);
        scenario.healNetwork();
        assertThat(runIdle(1000)).containsOnly(GOOD);

        scenario.block(involving(3));
        runLoad(100);
        assertThat(runIdle(30_000)).containsExactly(GOOD, GOOD, ISOLATED);
        scenario.healNetwork();
        assertThat(runIdle(1000)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void slowMajorityIsNotReported() {
        runLoad(100);
        scenario.getMachine(2).setExtraSyncMicros(300 * MILLISECOND);
        scenario.getMachine(3).setExtraSyncMicros(400 * MILLISECOND);
        runLoad(1500);
        for (int index = 0; index < 50; index++) {
            assertThat(runLoad(20)).containsOnly(GOOD);
        }
        scenario.finish();
    }

    @Test
    void slowDiskIsNotReportedWhileTheMajorityNeedsIt() {
        runLoad(100);
        scenario.getMachine(3).setExtraSyncMicros(300 * MILLISECOND);
        runLoad(1000);
        scenario.block(sentBy(2).or(sentTo(2)));
        assertThat(runLoad(1500)).containsExactly(GOOD, ISOLATED, GOOD);
        scenario.finish();
    }

    @Test
    void slowNetworkIsReportedUntilItRecovers() {
        runLoad(300);
        delayPackets(sentBy(3), 100 * MILLISECOND);
        assertThat(runLoad(1500)).containsExactly(GOOD, GOOD, SLOW);

        scenario.healNetwork();
        assertThat(runLoad(500)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void slowNetworkOfAMajorityIsNotReported() {
        runLoad(300);
        delayPackets(sentBy(2), 30 * MILLISECOND);
        delayPackets(sentBy(3), 40 * MILLISECOND);
        runLoad(1500);
        for (int index = 0; index < 50; index++) {
            assertThat(runLoad(20)).containsOnly(GOOD);
        }
        scenario.finish();
    }

    /** Like the metadata range, range A has five replicas in three zones, so only node 3 has no replica in its own zone. */
    @Test
    void equalDelayBetweenAllZonesIsNotReported() {
        Scenario zones = new Scenario(5, NodeSet.of(1, 2, 3, 4, 5), NodeSet.of(1, 2, 3));
        runLoadOnFiveReplicas(zones);

        Predicate<Packet> isWithinZone = involving(1)
                .and(involving(4))
                .or(involving(2).and(involving(5)))
                .or(packet -> packet.sender().equals(packet.receiver()));
        ContentionScenarioTest.delayPackets(zones, isWithinZone.negate(), 80 * MILLISECOND);

        assertThat(runLoadOnFiveReplicas(zones)).containsOnly(GOOD);
    }

    @Test
    void slowNetworkOfOneOfFiveReplicasIsReported() {
        Scenario zones = new Scenario(5, NodeSet.of(1, 2, 3, 4, 5), NodeSet.of(1, 2, 3));
        runLoadOnFiveReplicas(zones);

        ContentionScenarioTest.delayPackets(zones, sentBy(3), 100 * MILLISECOND);

        assertThat(runLoadOnFiveReplicas(zones)).containsExactly(GOOD, GOOD, SLOW, GOOD, GOOD);
    }

    @Test
    void slowNodeIsNotReportedWhileAnotherReplicaHasNoClients() {
        runLoad(300);
        delayPackets(sentBy(3), 100 * MILLISECOND);
        runLoad(1500);
        loads.set(0, ClientLoad.NOT_SERVING);
        assertThat(runLoad(1000)).containsOnly(GOOD);
        scenario.finish();
    }

    @Test
    void thirdReplicaRelaysOutcomesAcrossABrokenLink() {
        runLoad(100);
        scenario.block(involving(1).and(involving(2)));
        assertThat(runLoad(1000)).containsOnly(GOOD);
        long catchUpCount = scenario.getEventCount(Event.CATCH_UP_FROM_JOURNAL);
        runLoad(2000);
        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_JOURNAL)).isEqualTo(catchUpCount);
        scenario.runFor(20 * MILLISECOND);
        long fetchCount = scenario.getEventCount(Event.FETCH_SENT);
        long recoveryCount = scenario.getEventCount(Event.RECOVERY_STARTED);

        for (int nodeId = 1; nodeId <= 2; nodeId++) {
            int previousVersion = scenario.readVersion(3, TOKEN_A);
            scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A));
            long startMicros = scenario.getNowMicros();
            assertThat(scenario.readVersion(3 - nodeId, TOKEN_A)).isGreaterThan(previousVersion);
            assertThat(scenario.getNowMicros() - startMicros).isLessThan(MILLISECOND);
        }
        assertThat(scenario.getEventCount(Event.FETCH_SENT)).isEqualTo(fetchCount);
        assertThat(scenario.getEventCount(Event.RECOVERY_STARTED)).isEqualTo(recoveryCount);
        scenario.finish();
    }

    @Test
    void writeFailsAtOnceAfterALongLossOfTheMajority() {
        runLoad(100);
        scenario.block(involving(3));
        scenario.awaitAnswer(scenario.append(3, TOKEN_B));
        scenario.runFor(5 * SECOND);

        long startMicros = scenario.getNowMicros();
        assertThat(scenario.awaitAnswer(scenario.append(3, TOKEN_B + 1)))
                .isEqualTo(new Operation.Answer.Failed(Failure.UNAVAILABLE));
        assertThat(scenario.getNowMicros() - startMicros).isLessThan(MILLISECOND);
        scenario.finish();
    }

    @Test
    void sheddingRefusesTheQueuedWritesAndFinishesTheOthers() {
        delayPackets(sentBy(3), MILLISECOND);
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            writes.add(scenario.append(3, TOKEN_A));
            scenario.runFor(MILLISECOND / 10);
        }

        scenario.getEngine(3).setShedding(true);

        assertThat(scenario.awaitAnswer(writes.removeLast()))
                .isEqualTo(new Operation.Answer.Failed(Failure.UNAVAILABLE));
        writes.forEach(scenario::awaitSuccess);
        scenario.getEngine(3).setShedding(false);
        scenario.finish();
    }

    @Test
    void sheddingSparesTheMetadataPartition() {
        scenario.getEngine(3).setShedding(true);
        assertThat(scenario.awaitAnswer(scenario.append(3, Ranges.METADATA_TOKEN)))
                .isNotInstanceOf(Operation.Answer.Failed.class);
    }

    private void delayPackets(Predicate<Packet> selector, long delayMicros) {
        SimulatedNetwork network = scenario.getNetwork();
        network.addRule((packet, delivery) -> network.delay(selector.test(packet) ? delayMicros : 0, delivery));
    }

    /** Writes through every node, and returns the last health of the replicas. */
    private List<Health> runLoad(int durationMillis) {
        List<Health> results = List.of();
        for (int index = 0; index < durationMillis / 2; index++) {
            scenario.append(1 + index % 4, TOKEN_A);
            scenario.runFor(2 * MILLISECOND);
            results = assessReplicas();
        }
        return results;
    }

    private List<Health> runLoadOnFiveReplicas(Scenario zones) {
        List<Health> results = List.of();
        for (int index = 0; index < 300; index++) {
            zones.append(1 + index % 5, TOKEN_A + index);
            zones.runFor(10 * MILLISECOND);
            results = IntStream.rangeClosed(1, 5)
                    .mapToObj(nodeId -> zones.getEngine(nodeId)
                            .assessHealth(loads.getFirst())
                            .health())
                    .toList();
        }
        return results;
    }

    /** Like {@link #runLoad} without requests. */
    private List<Health> runIdle(int durationMillis) {
        List<Health> results = List.of();
        for (int index = 0; index < durationMillis / 50; index++) {
            scenario.runFor(50 * MILLISECOND);
            results = assessReplicas();
            // A host polls its engine after each call.
            IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getLoop(nodeId).execute(_ -> {}));
        }
        return results;
    }

    private List<Health> assessReplicas() {
        return IntStream.of(1, 2, 3)
                .mapToObj(nodeId -> scenario.getEngine(nodeId)
                        .assessHealth(loads.get(nodeId - 1))
                        .health())
                .toList();
    }
}
