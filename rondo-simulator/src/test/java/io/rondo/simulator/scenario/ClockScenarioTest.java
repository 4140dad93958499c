package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.simulator.workload.Operation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 replicates nothing, so it learns fences and watermarks only from refusals. */
class ClockScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);

    @ParameterizedTest
    @ValueSource(longs = {3 * SECOND, 365 * 86_400 * SECOND})
    void writeProposedBelowWatermarkIsRetriedAtOnce(long offsetMicros) {
        scenario.getMachine(3).setClockOffsetMicros(offsetMicros);
        for (long[] tokens : new long[][] {{TOKEN_A}, {TOKEN_A, TOKEN_B}}) {
            scenario.awaitSuccess(scenario.append(3, TOKEN_A2, TOKEN_B));
            scenario.runFor(2 * SECOND);
            long startMicros = scenario.getNowMicros();

            scenario.awaitSuccess(scenario.append(4, tokens));

            assertThat(scenario.getNowMicros() - startMicros).isLessThan(2 * MILLISECOND);
        }
        assertThat(scenario.getEventCount(Event.ACCEPTED_BELOW_WATERMARK)).isPositive();
        scenario.finish();
    }

    @Test
    void recoveryAgreesWithUnanimousCommitAfterClockStepDuringProposal() {
        scenario.setClockOffsetDuringProposal(1, 10 * SECOND);
        scenario.getMachine(1).setExtraSyncMicros(MILLISECOND);
        scenario.block(decisions().and(sentBy(1)));
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));

        scenario.crash(3);
        scenario.restart(1);

        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"1, 31536000", "4, 31536000", "1, 600", "4, 15"})
    void transactionWithARangeInTheFutureCommitsAtClusterTime(int nodeId, long leadSeconds) {
        scenario.getMachine(3).setClockOffsetMicros(leadSeconds * SECOND);
        scenario.awaitSuccess(scenario.append(3, TOKEN_B));
        scenario.getMachine(3).setClockOffsetMicros(0);
        scenario.openRebaseWindow();
        for (int round = 0; round < 3; round++) {
            scenario.runFor(10 * SECOND);
            long startMicros = scenario.getMachine(1).getWallMicros();

            scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A, TOKEN_B));

            assertThat(Timestamp.toClusterMicros(readTimes(nodeId).committedMicros()))
                    .isBetween(startMicros, scenario.getMachine(1).getWallMicros());
        }
        scenario.finish();
    }

    @Test
    void replicaThatRestartsWithAMissedStepRebasesNothing() {
        IntStream.of(1, 2, 4).forEach(nodeId -> scenario.getMachine(nodeId).setClockOffsetMicros(3600 * SECOND));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(SECOND);

        scenario.restart(3);
        scenario.runFor(SECOND);
        scenario.getMachine(3).setClockOffsetMicros(3600 * SECOND);
        scenario.awaitSuccess(scenario.append(3, TOKEN_A));

        assertThat(readTimes(1).committedMicros()).isLessThan(Timestamp.REBASE_OFFSET_MICROS);
        scenario.finish();
    }

    @Test
    void nonReplicaProposesClusterTimeAboveARecentRebasedFence() {
        scenario.getMachine(3).setClockOffsetMicros(365 * 86_400 * SECOND);
        scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        scenario.getMachine(3).setClockOffsetMicros(0);
        scenario.openRebaseWindow();
        scenario.runFor(10 * SECOND);
        for (int round = 0; round < 20; round++) {
            scenario.runFor(700 * MILLISECOND);
            long startMicros = scenario.getMachine(1).getWallMicros();

            scenario.awaitSuccess(scenario.append(4, TOKEN_A));

            assertThat(Timestamp.toClusterMicros(readTimes(1).committedMicros()))
                    .isBetween(startMicros, scenario.getMachine(1).getWallMicros());
        }
        scenario.finish();
    }

    @Test
    void readOfIdleRangeInTheFutureObservesClusterTime() {
        scenario.getMachine(3).setClockOffsetMicros(365 * 86_400 * SECOND);
        scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        scenario.getMachine(3).setClockOffsetMicros(0);
        scenario.openRebaseWindow();
        for (int nodeId = 1; nodeId <= 4; nodeId++) {
            scenario.runFor(10 * SECOND);
            long startMicros = scenario.getMachine(1).getWallMicros();

            assertThat(Timestamp.toClusterMicros(readTimes(nodeId).observedMicros()))
                    .isBetween(startMicros, scenario.getMachine(1).getWallMicros());
            scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A));
            assertThat(Timestamp.toClusterMicros(readTimes(nodeId).committedMicros()))
                    .isBetween(startMicros, scenario.getMachine(1).getWallMicros());
        }
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void writeOfCoordinatorWithStoppedClockCommitsAtCurrentTime(int nodeId) {
        scenario.getMachine(nodeId).setClockOffsetMicros(-3600 * SECOND);
        long startMicros = scenario.getMachine(2).getWallMicros();

        scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A));

        assertThat(readTimes(2).committedMicros()).isGreaterThanOrEqualTo(startMicros);
        scenario.finish();
    }

    private ReadResult readTimes(int nodeId) {
        return ((Operation.Answer.RowsRead) scenario.awaitAnswer(scenario.read(nodeId, TOKEN_A))).result();
    }

    @Test
    void recoveredWriteIsNotInvalidatedAfterEvictionAndRestart() {
        Interception replies = scenario.block(sentTo(4));
        Operation write = scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        Interception partition = scenario.block(involving(4));
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(write.getId());
        // These writes cause the checkpoints that release the records of the promises.
        for (int index = 0; index < 150; index++) {
            scenario.awaitSuccess(scenario.append(1, TOKEN_B));
            scenario.runFor(12 * MILLISECOND);
        }
        IntStream.of(1, 2, 3).forEach(scenario::restart);
        Interception accepts = scenario.observe(Packets.ofType(Accept.class));
        replies.remove();
        partition.remove();

        assertThat(scenario.awaitAnswer(write)).isEqualTo(new Operation.Answer.Failed(Failure.TIMEOUT));
        assertThat(accepts.hasPackets()).isTrue();
        scenario.finish();
    }

    @Test
    void barrierAdvancesAWatermarkThatIsFarAheadOfTheClock() {
        scenario.runFor(2 * SECOND);
        scenario.getMachine(4).setClockOffsetMicros(3_600 * SECOND);
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        scenario.runFor(3 * SECOND);
        assertThat(scenario.getEngine(1).getStateBytes()).isZero();
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        Interception results = scenario.observe(Packets.ofType(BarrierResult.class));

        scenario.runUntil(results::hasPackets);
        scenario.runFor(20 * MILLISECOND);

        assertThat(scenario.getEngine(1).getStateBytes()).isZero();
        scenario.finish();
    }
}
