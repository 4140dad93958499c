package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.workload.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 7, which replicates nothing, gets a burst of multi-token commands without conflicts. */
class CommandWindowScenarioTest {
    private static final int BURST_COUNT = 500;

    private final Scenario scenario = new Scenario(7, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
    private final Interception proposals =
            scenario.observe(ofType(PreAccept.class).and(sentTo(1)));

    @Test
    void burstStartsOneWindowAtATime() {
        IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(2 * MILLISECOND));
        // The pongs bring the credits of the replicas.
        scenario.awaitSuccess(scenario.append(7, TOKEN_A2, TOKEN_B - 1));
        scenario.runFor(10 * MILLISECOND);
        int initialCount = proposals.getPayloads().size();
        List<Operation> writes = submitBurst(TOKEN_A, TOKEN_B);
        scenario.runFor(MILLISECOND);

        assertThat(proposals.getPayloads()).hasSize(initialCount + 128);
        writes.forEach(scenario::awaitSuccess);
        scenario.finish();
    }

    @Test
    void windowGrowsWithTheDistanceOfTheReplicas() {
        ContentionScenarioTest.delayPackets(scenario, sentTo(7), 30 * MILLISECOND);
        scenario.awaitSuccess(scenario.append(7, TOKEN_A2));
        int initialCount = proposals.getPayloads().size();

        submitBurst(TOKEN_A, TOKEN_A + BURST_COUNT);
        scenario.runFor(MILLISECOND);

        assertThat(proposals.getPayloads()).hasSize(initialCount + BURST_COUNT);
    }

    @Test
    void eightConflictsCloseTheWindow() {
        IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setExtraSyncMicros(2 * MILLISECOND));
        scenario.awaitSuccess(scenario.append(7, TOKEN_A2, TOKEN_B - 1));
        scenario.runFor(10 * MILLISECOND);
        int initialCount = proposals.getPayloads().size();
        List<Operation> writes = IntStream.range(0, 40)
                .mapToObj(index -> scenario.append(7, TOKEN_A + index / 2, TOKEN_B + index))
                .toList();
        scenario.runFor(MILLISECOND);

        assertThat(proposals.getPayloads()).hasSize(initialCount + 16);
        writes.forEach(scenario::awaitSuccess);
    }

    /** U147. */
    @Test
    void conflictsOnALongLinkDelayNoOtherCommand() {
        ContentionScenarioTest.delayPackets(scenario, sentTo(7), 30 * MILLISECOND);
        scenario.awaitSuccess(scenario.append(7, TOKEN_A2));
        IntStream.range(0, 40).forEach(index -> scenario.append(7, TOKEN_A + index / 2, TOKEN_A + 100 + index));

        Operation write = scenario.append(7, TOKEN_A + 200, TOKEN_A + 201);
        scenario.runFor(40 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
    }

    @Test
    void stuckCommandsLeaveTheWindow() {
        IntStream.of(4, 5, 6).forEach(scenario::crash);
        submitBurst(TOKEN_B, TOKEN_B + BURST_COUNT);

        Operation write = scenario.append(7, TOKEN_A, TOKEN_A2);
        scenario.runFor(150 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
    }

    private List<Operation> submitBurst(long firstToken, long secondToken) {
        return IntStream.range(0, BURST_COUNT)
                .mapToObj(index -> scenario.append(7, firstToken + index, secondToken + index))
                .toList();
    }
}
