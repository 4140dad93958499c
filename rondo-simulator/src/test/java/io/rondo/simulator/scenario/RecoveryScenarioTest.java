package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecoveryScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);

    static IntStream getCrashDelaysMicros() {
        return IntStream.range(0, 40).map(index -> 25 * index);
    }

    @ParameterizedTest
    @MethodSource("getCrashDelaysMicros")
    void coordinatorsOfConflictingWritesMayCrashAtAnyStep(int delayMicros) {
        scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.append(4, TOKEN_A);
        scenario.runFor(delayMicros);
        scenario.crash(1);
        scenario.crash(4);
        scenario.getFinalChecks().checkProgress();
        scenario.finish();
    }

    @Test
    void acknowledgedWriteThatOnlyOnePeerSawIsRecovered() {
        scenario.block(sentBy(1).and(sentTo(3).or(decisions())));
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.crash(1);
        assertThat(scenario.readVersion(3, TOKEN_A)).isEqualTo(write.getId());
        assertThat(scenario.getEventCount(Event.RECOVERY_FOUND_YES_MAJORITY)).isPositive();
        scenario.finish();
    }

    @Test
    void writeAtOneReplicaDoesNotSurfaceAfterReadAndFailedCondition() {
        scenario.block(involving(1));
        Operation write = scenario.append(1, TOKEN_A);
        scenario.runFor(MILLISECOND);
        scenario.crash(1);
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.awaitSuccess(
                scenario.submit(3, new Statement(Statement.Kind.COMPARE_AND_SET, TOKEN_A, 1, write.getId())));
        scenario.healNetwork();
        scenario.restart(1);
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.finish();
    }

    @Test
    void preAcceptAfterInvalidationGetsNoVote() {
        Interception preAccepts = scenario.block(ofType(PreAccept.class).and(sentTo(2, 3)));
        scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        scenario.crash(4);
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.restart(2);
        Interception votes = scenario.observe(ofType(Vote.class));
        preAccepts.release();
        scenario.runFor(MILLISECOND);
        assertThat(votes.getPayloads()).isEmpty();
        scenario.finish();
    }

    @Test
    void thirdRecoveryTakesValueOfHighestBallot() {
        scenario.block(
                decisions().or(ofType(Barrier.class)).or(ofType(PreAccept.class).and(sentTo(3))));
        Interception firstAccepts = scenario.block(ofType(Accept.class).and(sentTo(2, 3)));
        scenario.append(4, TOKEN_A);
        scenario.runUntil(firstAccepts::hasPackets);
        scenario.runFor(MILLISECOND);
        scenario.crash(4);
        scenario.crash(1);
        firstAccepts.remove();
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.crash(2);
        scenario.restart(1);
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        scenario.finish();
    }

    @Test
    void delayedRowReadAfterApplyGivesSameOutcome() {
        scenario.block(ofType(Rows.class).or(ofType(Outcome.class)).and(sentTo(4)));
        Operation write = scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.healNetwork();
        scenario.awaitSuccess(write);
        scenario.finish();
    }

    @Test
    void longChainOfDeadCoordinatorDrainsWithinOneRequestTimeout() {
        Interception replies = scenario.block(sentTo(4));
        for (int index = 0; index < 50; index++) {
            scenario.restart(4);
            // Replicas vote behind a long chain only on a command that has no time to go to its home.
            scenario.appendWithDeadline(4, MILLISECOND, TOKEN_A, TOKEN_B);
            scenario.runFor(MILLISECOND);
        }
        scenario.crash(4);
        replies.remove();
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(50);
        scenario.finish();
    }

    @Test
    void predecessorKnownOnlyByTimestampIsRecovered() {
        scenario.block(ofType(Barrier.class).or(decisions().and(sentBy(1)).and(sentTo(2))));
        Interception partition = scenario.block(involving(3));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(MILLISECOND);
        partition.remove();
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.crash(1);
        byte[] key = TestRows.getKey(TOKEN_A, TestRows.VERSION_ROW);
        Map<byte[], byte[]> rows =
                scenario.getMachine(3).getDataDirectory().rowTables().getFirst().getRows();
        scenario.runUntil(() -> TestRows.getWriterId(rows.get(key)) == write.getId());
        scenario.finish();
    }

    @Test
    void noRecordFromRemoteRangeDoesNotBlockOtherToken() {
        Scenario disjoint = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        disjoint.block(sentBy(7).and(sentTo(1, 2, 3)).or(ofType(Barrier.class).and(sentTo(4, 5, 6))));
        disjoint.append(7, TOKEN_A, TOKEN_B);
        disjoint.runFor(MILLISECOND);
        disjoint.crash(7);
        disjoint.awaitSuccess(disjoint.append(1, TOKEN_A));
        disjoint.runFor(2 * SECOND);
        assertThat(disjoint.readVersion(4, TOKEN_B)).isEqualTo(TestRows.NO_WRITER);
        assertThat(disjoint.getEventCount(Event.RECOVERY_FOUND_NO_RECORD)).isPositive();
        disjoint.finish();
    }
}
