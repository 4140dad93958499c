package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.cluster.SimulatedNetwork;
import io.rondo.simulator.workload.Operation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 2 and 3 know of a schema change that the coordinator has missed. */
class SchemaFenceScenarioTest {
    private static final Operation.Answer STALE = new Operation.Answer.Failed(Failure.STALE_SCHEMA);

    private final Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void staleWriteIsRefusedAndItsSuccessorCommits(int coordinatorId) {
        raiseFence();
        assertThat(scenario.awaitAnswer(scenario.append(coordinatorId, TOKEN_A)))
                .isEqualTo(STALE);
        scenario.awaitSuccess(scenario.append(coordinatorId, TOKEN_A));
        scenario.finish();
    }

    @Test
    void oneInformedReplicaSufficesWhileTheOtherIsDown() {
        raiseFence();
        scenario.crash(3);
        assertThat(scenario.awaitAnswer(scenario.append(1, TOKEN_A))).isEqualTo(STALE);
        scenario.finish();
    }

    @Test
    void oneInformedReplicaSufficesWhileTheOtherIsSlow() {
        long delayMicros = 100 * MILLISECOND;
        SimulatedNetwork network = scenario.getNetwork();
        network.addRule((packet, delivery) -> network.delay(involving(3).test(packet) ? delayMicros : 0, delivery));
        for (int index = 0; index < 1000; index++) {
            scenario.append(1, TOKEN_A - index);
            scenario.runFor(2 * MILLISECOND);
        }

        scenario.getMachine(2).raiseSchemaFence(1);
        Operation write = scenario.append(1, TOKEN_A);
        // Requests through node 3 keep it from being suspected.
        for (long elapsedMicros = 0; elapsedMicros < delayMicros; elapsedMicros += 2 * MILLISECOND) {
            scenario.read(3, TOKEN_A - 1);
            scenario.runFor(2 * MILLISECOND);
        }

        assertThat(write.isAnswered()).isTrue();
        assertThat(write.getAnswer()).isEqualTo(STALE);
        scenario.finish();
    }

    @Test
    void staleWriteIsNotAppliedInTheRangeThatVotedForIt() {
        int version = scenario.readVersion(4, TOKEN_B);
        raiseFence();
        assertThat(scenario.awaitAnswer(scenario.append(4, TOKEN_B, TOKEN_A))).isEqualTo(STALE);
        assertThat(scenario.readVersion(5, TOKEN_B)).isEqualTo(version);
        scenario.finish();
    }

    @Test
    void recoveryDoesNotCommitAStaleWrite() {
        int version = scenario.readVersion(1, TOKEN_A);
        raiseFence();
        scenario.block(ofType(Refusal.class).and(sentTo(1)));
        scenario.append(1, TOKEN_A);
        scenario.runFor(MILLISECOND);
        scenario.restart(1);
        scenario.healNetwork();
        scenario.runFor(SECOND);
        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(version);
        scenario.finish();
    }

    private void raiseFence() {
        IntStream.of(2, 3).forEach(nodeId -> scenario.getMachine(nodeId).raiseSchemaFence(1));
    }
}
