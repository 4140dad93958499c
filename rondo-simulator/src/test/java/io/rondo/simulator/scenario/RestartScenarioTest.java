package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

/** In each scenario node 1 loses its own vote on a write, which node 2 has voted for. */
class RestartScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void restartedNodeAnswersNoAcceptBeforeItsHandshake() {
        scenario.loseCoordinatorVote();
        Interception accepts = scenario.block(ofType(Accept.class).and(sentTo(2)));
        scenario.block(ofType(RestartNotice.class));
        scenario.restart(1);
        scenario.getMachine(3).setClockOffsetMicros(-50 * MILLISECOND);
        scenario.append(3, TOKEN_A);
        scenario.runUntil(accepts::hasPackets);
        scenario.runFor(MILLISECOND);
        scenario.crash(1);
        accepts.remove();
        scenario.readVersion(2, TOKEN_A);
        scenario.finish();
    }

    @Test
    void restartedNodeAnswersNoBarrierBeforeItsHandshake() {
        scenario.awaitSuccess(scenario.append(3, TOKEN_A2));
        scenario.runFor(5 * MILLISECOND);
        scenario.loseCoordinatorVote();
        Interception partition = scenario.block(involving(2));
        scenario.block(
                ofType(RestartNotice.class).or(ofType(BarrierResult.class).and(sentTo(3))));
        scenario.restart(1);
        scenario.runFor(2 * SECOND);
        scenario.crash(1);
        partition.remove();
        scenario.readVersion(2, TOKEN_A);
        scenario.finish();
    }

    @Test
    void restartedNodeWitnessesWhatItsPeersReturn() {
        scenario.loseCoordinatorVote();
        Interception recovers = scenario.block(ofType(Recover.class).and(sentTo(3)));
        scenario.block(ofType(Recover.class).and(sentTo(1)));
        scenario.block(ofType(RestartNotice.class)
                .and(sentTo(3))
                .or(ofType(PreAccept.class).and(sentTo(2))));
        Operation read = scenario.read(2, TOKEN_A);
        scenario.runUntil(recovers::hasPackets);
        scenario.restart(1);
        scenario.append(1, TOKEN_A);
        scenario.runFor(MILLISECOND);
        recovers.release();
        scenario.awaitSuccess(read);
        assertThat(scenario.getEventCount(Event.RECOVERY_FOUND_YES_MAJORITY)).isPositive();
        scenario.finish();
    }

    /** Node 3 votes for its own write before it learns of the lost one, so only node 1 can supply that dependency. */
    @Test
    void restartedNodeWitnessesWhatItsPeersHaveRecovered() {
        scenario.loseCoordinatorVote();
        scenario.block(ofType(PreAccept.class).and(sentTo(2)));
        scenario.block(packet ->
                packet.payload() instanceof Recover recover && recover.id().getNodeId() == 3);
        scenario.block(decisions().and(sentTo(1)));
        scenario.append(3, TOKEN_A);
        scenario.read(2, TOKEN_A);
        scenario.runUntil(() -> scenario.getEventCount(Event.RECOVERY_FOUND_YES_MAJORITY) > 0);
        scenario.runFor(10 * MILLISECOND);
        scenario.restart(1);
        scenario.runUntil(() -> scenario.getEventCount(Event.COMMIT_QUORUM) > 0);
        scenario.finish();
    }

    @Test
    void noticeDisownsVoteLostTwoIncarnationsAgo() {
        scenario.loseCoordinatorVote();
        Interception partition = scenario.block(involving(2));
        scenario.restart(1);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A2));
        scenario.restart(1);
        Operation write = scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        scenario.crash(1);
        partition.remove();
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(write.getId());
        assertThat(scenario.getEventCount(Event.RECOVERY_FOUND_DISOWNED)).isPositive();
        scenario.finish();
    }

    @Test
    void noticeKeepsDurableVoteOfOlderIncarnation() {
        Interception outage = scenario.block(
                sentBy(1).and(decisions().or(ofType(PreAccept.class).and(sentTo(3)))));
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.restart(1);
        scenario.restart(1);
        scenario.crash(1);
        outage.remove();
        assertThat(scenario.readVersion(3, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }
}
