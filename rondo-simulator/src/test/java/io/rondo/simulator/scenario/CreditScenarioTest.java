package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Vote;
import io.rondo.simulator.workload.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 4 is no replica, and sends writes of distinct tokens. The target delay is 200 ms. */
class CreditScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);
    private final Interception proposals =
            scenario.observe(ofType(PreAccept.class).and(sentTo(1)));
    private final Interception votes = scenario.observe(ofType(Vote.class).and(sentBy(1)));

    @Test
    void firstBurstWaitsForACredit() {
        Interception replies = scenario.block(sentTo(4));
        List<Operation> writes = submitWrites(500);
        scenario.runFor(MILLISECOND);
        assertThat(proposals.getPayloads()).hasSize(4);

        replies.release();
        scenario.runFor(2 * MILLISECOND);
        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    /** The replicas need 8 s for these writes. What they cannot start in time is refused, and never times out. */
    @Test
    void slowReplicasKeepTheirQueuesShort() {
        IntStream.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(4 * MILLISECOND));
        List<Operation> writes = submitWrites(1_000);
        while (!writes.stream().allMatch(Operation::isAnswered)) {
            scenario.runFor(10 * MILLISECOND);
            assertThat(proposals.getPayloads().size() - votes.getPayloads().size())
                    .isLessThan(150);
        }

        assertThat(writes).filteredOn(Operation::isSuccessful).hasSizeGreaterThan(200);
        assertThat(writes).map(Operation::getAnswer).doesNotContain(new Operation.Answer.Failed(Failure.TIMEOUT));
    }

    @Test
    void oneSlowReplicaLimitsNothing() {
        scenario.getMachine(3).setTaskMicros(20 * MILLISECOND);
        List<Operation> writes = submitWrites(500);
        scenario.runFor(100 * MILLISECOND);

        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    @Test
    void windowCoversALongRoundTrip() {
        ContentionScenarioTest.delayPackets(scenario, sentTo(4), 300 * MILLISECOND);
        scenario.awaitSuccess(scenario.append(4, TOKEN_B));
        scenario.runFor(SECOND);
        List<Operation> writes = submitWrites(2_000);
        scenario.runFor(350 * MILLISECOND);

        assertThat(writes).allMatch(Operation::isSuccessful);
    }

    private List<Operation> submitWrites(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> scenario.append(4, TOKEN_A + index))
                .toList();
    }
}
