package io.rondo.simulator.scenario;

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
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Progress;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import org.junit.jupiter.api.Test;

/** Range 0 moves from the nodes 1, 2 and 3 to the nodes 2, 3 and 4. */
class MoveScenarioTest {
    private static final NodeSet SOURCE = NodeSet.of(1, 2, 3);
    private static final NodeSet TARGET = NodeSet.of(2, 3, 4);

    private final Scenario scenario = Scenario.withThreeReplicas(5);

    @Test
    void drainingBarrierPassesEveryEarlierFence() {
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        scenario.block(ofType(Progress.class).or(ofType(Barrier.class).and(sentBy(2, 4))));
        Interception partition = scenario.block(involving(3));
        scenario.getMachine(1).setClockOffsetMicros(100 * SECOND);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(2 * SECOND);
        scenario.crash(1);
        partition.remove();
        scenario.publish(Placement.Phase.JOINT, TARGET, 2, 3, 4);
        scenario.awaitPhase(3, 4);
        scenario.crash(2);
        scenario.publish(Placement.Phase.CLEANUP, TARGET, 3, 4);
        scenario.awaitSuccess(scenario.append(3, TOKEN_A2));
        scenario.finish();
    }

    @Test
    void noticeAtOldReplicaDoesNotCountForNewSet() {
        NodeSet target = NodeSet.of(1, 2, 4);
        scenario.publish(Placement.Phase.LEARNING, target, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        scenario.publish(Placement.Phase.JOINT, target, 1, 2, 3, 4);
        scenario.awaitPhase(1, 2, 4);
        scenario.block(ofType(Barrier.class).or(ofType(RestartNotice.class).and(sentTo(2, 4))));
        scenario.publish(Placement.Phase.CLEANUP, target, 1, 2, 3, 4);
        scenario.loseCoordinatorVote();
        scenario.restart(1);
        Interception preAccepts = scenario.block(ofType(PreAccept.class).and(sentTo(2)));
        scenario.append(4, TOKEN_A);
        scenario.runFor(2 * MILLISECOND);
        scenario.crash(1);
        preAccepts.remove();
        scenario.readVersion(2, TOKEN_A);
        scenario.finish();
    }

    @Test
    void readOfOldEpochIsNotServedByFencedReplica() {
        scenario.block(ofType(Topology.class).or(involving(1)));
        scenario.moveRange(TARGET, 2, 3, 4);
        scenario.block(involving(2));
        Operation write = scenario.awaitSuccess(scenario.append(3, TOKEN_A));
        scenario.healNetwork();
        scenario.block(ofType(Topology.class).or(involving(3)));
        Operation read = scenario.read(1, TOKEN_A);
        scenario.runFor(50 * MILLISECOND);
        assertThat(read.isSuccessful()).isFalse();
        scenario.healNetwork();
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void writeOfOldEpochIsRetriedInNewOne() {
        Interception partition = scenario.block(involving(1));
        scenario.moveRange(TARGET, 2, 3, 4);
        partition.remove();
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        assertThat(scenario.getEventCount(Event.COMMAND_RETRIED)).isPositive();
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void fencedReplicaCastsNoVoteInOldEpoch() {
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        Interception requests = scenario.block(ofType(PreAccept.class));
        scenario.getMachine(5).setClockOffsetMicros(100 * SECOND);
        Operation write = scenario.append(5, TOKEN_A);
        scenario.block(ofType(BarrierResult.class).and(sentTo(1, 2, 3)));
        scenario.publish(Placement.Phase.JOINT, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        requests.release();
        scenario.awaitSuccess(write);
        assertThat(scenario.getEventCount(Event.COMMAND_RETRIED)).isPositive();
        scenario.healNetwork();
        scenario.awaitPhase(2, 3, 4);
        scenario.publish(Placement.Phase.CLEANUP, TARGET);
        scenario.finish();
    }

    @Test
    void acceptedWriteFollowsItsRange() {
        scenario.block(sentBy(5).and(sentTo(3)).or(sentTo(5).and(ofType(Accepted.class))));
        Interception accepts = scenario.observe(ofType(Accept.class).and(sentTo(2)));
        Operation write = scenario.append(5, TOKEN_A);
        scenario.runUntil(accepts::hasPackets);
        scenario.runFor(MILLISECOND);
        scenario.crash(5);
        scenario.crash(1);
        scenario.moveRange(TARGET, 2, 3, 4);
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(write.getId());
        scenario.crash(2);
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void cancelledJointPhaseServesWithoutJoinerAndOneOldReplica() {
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        scenario.publish(Placement.Phase.JOINT, TARGET, 1, 2, 3, 4);
        scenario.append(1, TOKEN_A);
        scenario.runFor(150);
        scenario.crash(3);
        scenario.crash(4);
        scenario.publish(Placement.Phase.STABLE, SOURCE, 1, 2);
        scenario.getFinalChecks().checkProgress();
        scenario.finish();
        scenario.moveRange(TARGET, 1, 2, 3, 4);
        scenario.finish();
    }

    @Test
    void pausedJoinerAnswersNothingFromItsCopyAfterCancel() {
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        scenario.publish(Placement.Phase.JOINT, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(2, 3, 4);
        scenario.getMachine(4).getProcess().pause();
        scenario.publish(Placement.Phase.STABLE, SOURCE, 1, 2, 3);
        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.getMachine(4).getProcess().resume();
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void rangeLeavesAndReturns() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_A2));
        scenario.moveRange(TARGET, 1, 2, 3, 4);
        Operation deletion =
                scenario.awaitSuccess(scenario.submit(4, new Statement(Statement.Kind.DELETE, TOKEN_A, 1, 0)));
        scenario.moveRange(SOURCE, 1, 2, 3, 4);
        scenario.restart(1);
        scenario.crash(2);
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(deletion.getId());
        scenario.finish();
    }
}
