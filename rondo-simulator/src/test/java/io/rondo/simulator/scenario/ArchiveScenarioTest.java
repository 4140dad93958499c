package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.simulator.archive.SimulatedArchive;
import org.junit.jupiter.api.Test;

/** U90: no single replica of range 0 has all outcomes of the time for which a transaction on token A was stuck. */
class ArchiveScenarioTest {
    @Test
    void logJoinsAfterTheOnlyReplicaMovesWithAStuckToken() {
        Scenario scenario = new Scenario(5, NodeSet.of(1), NodeSet.of(4));
        SimulatedArchive archive = scenario.startArchive();
        Interception outage = leaveStuckTransaction(scenario, 5, 4, 5);
        writeToOtherToken(scenario, 1);
        scenario.publish(Placement.Phase.LEARNING, NodeSet.of(2), 1, 2, 3, 4, 5);
        scenario.awaitPhase(2);
        scenario.block(Packets.ofType(BarrierResult.class)
                .and(Packets.sentTo(1))
                .or(Packets.ofType(BarrierReply.class).and(Packets.sentTo(1))));
        scenario.publish(Placement.Phase.JOINT, NodeSet.of(2), 1, 2, 3, 4, 5);
        // The restart discards the unfinished barriers, so the completeness of node 1 keeps its exception.
        scenario.restart(1);
        outage.remove();
        scenario.awaitPhase(2);
        scenario.publish(Placement.Phase.CLEANUP, NodeSet.of(2), 1, 2, 3, 4, 5);
        scenario.awaitPhase(2);
        scenario.publish(Placement.Phase.STABLE, NodeSet.of(2), 1, 2, 3, 4, 5);
        checkArchive(scenario, archive);
    }

    @Test
    void logJoinsAfterTheWatermarkPassesEachReplicaWithAStuckToken() {
        Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        SimulatedArchive archive = scenario.startArchive();
        leaveStuckTransaction(scenario, 7, 4, 5, 6, 7);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Interception partition = scenario.block(involving(nodeId));
            writeToOtherToken(scenario, 1 + nodeId % 3);
            partition.remove();
            scenario.runFor(3 * SECOND);
        }
        checkArchive(scenario, archive);
    }

    private static Interception leaveStuckTransaction(Scenario scenario, int coordinatorId, int... isolatedIds) {
        Interception decisions = scenario.block(decisions());
        scenario.append(coordinatorId, TOKEN_A, TOKEN_B);
        scenario.runFor(2 * MILLISECOND);
        decisions.remove();
        return scenario.block(Packets.sentBy(isolatedIds).or(Packets.sentTo(isolatedIds)));
    }

    private static void writeToOtherToken(Scenario scenario, int nodeId) {
        scenario.awaitSuccess(scenario.append(nodeId, TOKEN_A2));
        scenario.runFor(3 * SECOND);
    }

    private static void checkArchive(Scenario scenario, SimulatedArchive archive) {
        assertThat(scenario.getEventCount(Event.BARRIER_EXCEPTED)).isPositive();
        scenario.healNetwork();
        scenario.runFor(5 * SECOND);
        archive.checkAndStop();
        assertThat(archive.findGap()).isNull();
        scenario.finish();
    }
}
