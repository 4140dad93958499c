package io.rondo.simulator.scenario;

import static io.rondo.protocol.api.DiskPressure.CRITICAL;
import static io.rondo.protocol.api.DiskPressure.HIGH;
import static io.rondo.protocol.api.DiskPressure.NONE;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import io.rondo.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes 1 to 3 are replicas, and node 4 only coordinates. */
class DiskSpaceScenarioTest {
    private static final Statement DELETION = new Statement(Statement.Kind.DELETE, TOKEN_A, 1, 0);

    private Scenario scenario = Scenario.withThreeReplicas(4);

    @ParameterizedTest
    @CsvSource({"1, HIGH", "4, HIGH", "1, MODERATE", "2, MODERATE", "4, MODERATE"})
    void fullReplicasServeOnlyDeletionsAndReads(int coordinatorId, DiskPressure peerPressure) {
        setPressures(HIGH, peerPressure, peerPressure);
        scenario.awaitSuccess(scenario.submit(coordinatorId, DELETION));
        scenario.runFor(10 * SECOND);

        assertRefused(scenario.append(coordinatorId, TOKEN_A));
        scenario.awaitSuccess(scenario.submit(coordinatorId, DELETION));
        scenario.awaitSuccess(scenario.read(coordinatorId, TOKEN_A));

        setPressures(NONE, NONE, NONE);
        scenario.awaitSuccess(scenario.append(coordinatorId, TOKEN_A));
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"HIGH", "CRITICAL"})
    void oneFullReplicaStoresNothingAndCatchesUpLater(DiskPressure pressure) {
        setPressures(pressure, NONE, NONE);
        for (int index = 0; index < 100; index++) {
            scenario.awaitSuccess(scenario.append(2 + index % 3, TOKEN_A));
            scenario.runFor(20 * MILLISECOND);
            scenario.awaitSuccess(scenario.read(1 + index % 4, TOKEN_A));
            assertThat(scenario.getEngine(1).getTransactionCount()).isZero();
        }
        assertThat(scenario.awaitAnswer(scenario.append(1, TOKEN_A)))
                .isEqualTo(new Operation.Answer.Failed(Failure.UNAVAILABLE));
        assertThat(countCatchUps()).isZero();

        setPressures(NONE, NONE, NONE);
        scenario.finish();
        assertThat(countCatchUps()).isPositive();
    }

    @Test
    void fullReplicaServesDeletionsOnceAnotherIsDown() {
        setPressures(HIGH, NONE, NONE);
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        scenario.runFor(SECOND);
        scenario.crash(3);
        scenario.runFor(5 * SECOND);
        scenario.awaitSuccess(scenario.submit(2, DELETION));
        scenario.runFor(5 * SECOND);

        assertRefused(scenario.append(2, TOKEN_A));
        scenario.awaitSuccess(scenario.submit(2, DELETION));
        setPressures(NONE, NONE, NONE);
        scenario.finish();
    }

    @Test
    void replicasThatAreSuspendedForOneRangeServeAnotherThatNeedsThem() {
        scenario = new Scenario(5, NodeSet.of(1, 2, 3), NodeSet.of(1, 4, 5));
        setPressures(HIGH, CRITICAL, NONE, NONE, NONE);

        for (int index = 0; index < 20; index++) {
            int coordinatorId = index % 2 == 0 ? 1 : 4;
            scenario.awaitSuccess(scenario.submit(coordinatorId, DELETION));
            scenario.awaitSuccess(scenario.submit(4, DELETION, new Statement(Statement.Kind.DELETE, TOKEN_B, 1, 0)));
            scenario.awaitSuccess(scenario.append(4, TOKEN_B));
            scenario.awaitSuccess(scenario.read(coordinatorId, TOKEN_A));
            scenario.awaitSuccess(scenario.read(4, TOKEN_B));
            scenario.runFor(200 * MILLISECOND);
        }
        assertThat(countCatchUps()).isZero();
        setPressures(NONE, NONE);
        scenario.finish();
    }

    @Test
    void onlyFullReplicaServesWithinItsMargin() {
        scenario.getMachine(1).setDiskMargin(true);

        assertThat(deleteRowAndReadFullReplica(HIGH).rows()).isEmpty();
        scenario.awaitSuccess(scenario.submit(1, DELETION));
    }

    @Test
    void deletionReachesTheOnlyFullReplica() {
        assertThat(deleteRowAndReadFullReplica(HIGH).rows()).isEmpty();

        setPressures(NONE);
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void fullReplicaCopiesLaterDeletionsAndNoOtherWritesUntilItHasSpace(boolean restarts) {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        setPressures(HIGH, NONE, NONE);
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 300)));
        scenario.runFor(20 * SECOND);
        assertThat(readFullReplica(1).rows()).hasSize(1);

        scenario.awaitSuccess(scenario.submit(2, DELETION));
        scenario.runFor(20 * SECOND);
        assertThat(readFullReplica(1).rows()).isEmpty();
        assertThat(readFullReplica(2).rows()).isEmpty();
        assertThat(countCatchUps()).isZero();

        if (restarts) {
            scenario.restart(1);
        }
        setPressures(NONE);
        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isPositive();
        assertThat(readFullReplica(2).rows()).hasSize(1);
        scenario.finish();
    }

    @Test
    void rangeWithoutASourceDelaysNoLaterDeletionInAnother() {
        int stalledRange = new Ranges(2).getRange(Scenario.TOKEN_B);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.block(packet -> packet.payload() instanceof CatchUpRequest request && request.range() == stalledRange);
        setPressures(HIGH, NONE, NONE);
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 300)));
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, Scenario.TOKEN_B, 2, 300)));
        scenario.runFor(20 * SECOND);

        scenario.awaitSuccess(scenario.submit(2, DELETION));
        scenario.runFor(60 * SECOND);

        assertThat(readFullReplica(1).rows()).isEmpty();
    }

    @Test
    void deletionReachesTheOnlyCriticalReplica() {
        Page stored = deleteRowAndReadFullReplica(CRITICAL);

        KnownBug.expectFailure("K7", () -> assertThat(stored.rows()).isEmpty());
    }

    @Test
    void criticalReplicasServeOnlyReads() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        setPressures(CRITICAL, CRITICAL, HIGH);

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertRefused(scenario.submit(nodeId, DELETION));
            scenario.awaitSuccess(scenario.read(nodeId, TOKEN_A));
        }
        setPressures(NONE, NONE, NONE);
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "1, true"})
    void barrierSettlesExpiryDurablyOnCriticalReplicas(int coordinatorId, boolean isReplicaDown) {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        IntStream.rangeClosed(1, 3)
                .forEach(nodeId -> scenario.getMachine(nodeId).setDiskMargin(true));
        if (isReplicaDown) {
            scenario.crash(3);
        }
        setPressures(CRITICAL, CRITICAL, CRITICAL);
        long expiryMicros = awaitResult(scenario.read(1, TOKEN_A)).observedMicros();

        assertThat(awaitResult(scenario.readAfterBarrier(coordinatorId, TOKEN_A))
                        .committedMicros())
                .isGreaterThanOrEqualTo(expiryMicros);

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            scenario.getMachine(nodeId).setClockOffsetMicros(-60 * SECOND);
            scenario.restart(nodeId);
        }
        setPressures(NONE, NONE, NONE);
        assertThat(awaitResult(scenario.read(3, TOKEN_A)).observedMicros()).isGreaterThanOrEqualTo(expiryMicros);
        scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        assertThat(awaitResult(scenario.read(3, TOKEN_A)).committedMicros()).isGreaterThanOrEqualTo(expiryMicros);
    }

    @Test
    void readsStartNoBarrierOnceTheJournalOfAReplicaIsFull() {
        scenario.getMachine(1).setDiskMargin(true);
        scenario.getMachine(2).setDiskMargin(true);
        setPressures(CRITICAL, CRITICAL, CRITICAL);

        Operation.Answer answer;
        int readCount = 0;
        do {
            answer = scenario.awaitAnswer(scenario.readAfterBarrier(1, TOKEN_A));
            scenario.runFor(SECOND);
        } while (answer instanceof Operation.Answer.RowsRead && ++readCount < 100);

        Operation read = scenario.readAfterBarrier(1, TOKEN_A);
        assertRefused(read);
        scenario.awaitSuccess(scenario.read(1, TOKEN_A));
        KnownBug.expectFailure("U50", () -> assertThat(read.getAnswer()).isInstanceOf(Operation.Answer.RowsRead.class));
    }

    private ReadResult awaitResult(Operation read) {
        return ((Operation.Answer.RowsRead) scenario.awaitAnswer(scenario.awaitSuccess(read))).result();
    }

    /** Also runs for longer than the request timeout, in which a suspended replica finishes its transactions. */
    private void setPressures(DiskPressure... pressures) {
        for (int index = 0; index < pressures.length; index++) {
            scenario.getMachine(index + 1).setDiskPressure(pressures[index]);
        }
        scenario.runFor(4 * SECOND);
    }

    private Page deleteRowAndReadFullReplica(DiskPressure pressure) {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        setPressures(pressure, NONE, NONE);
        scenario.awaitSuccess(scenario.submit(2, DELETION));
        scenario.runFor(10 * SECOND);
        return readFullReplica(1);
    }

    private Page readFullReplica(int rowIndex) {
        return scenario.getMachine(1)
                .getDataDirectory()
                .readRows(new Ranges(2), Span.ofKey(TestRows.getKey(TOKEN_A, rowIndex)));
    }

    private long countCatchUps() {
        return scenario.getEventCount(Event.CATCH_UP_FROM_JOURNAL)
                + scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT);
    }

    private void assertRefused(Operation operation) {
        assertThat(scenario.awaitAnswer(operation)).isEqualTo(new Operation.Answer.Failed(Failure.DISK_FULL));
    }
}
