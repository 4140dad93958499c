package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Vote;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 has a backlog of multi-token commands, few of which conflict. */
class SparseBurstScenarioTest {
    private static final int LINKED_COMMAND_COUNT = 20;

    private final Scenario scenario = Scenario.withThreeReplicas(3);
    private final List<Operation> writes = new ArrayList<>();

    @Test
    void batchingDoesNotSpreadThroughSharedTokens() {
        assertThat(countBatchedLinkedCommands()).isZero();
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "0, 20"})
    void batchingSpreadsOnLongLinksAndSlowDisks(long delayMillis, long syncMillis) {
        ContentionScenarioTest.delayPackets(scenario, sentTo(2, 3), delayMillis * MILLISECOND);
        scenario.getMachine(1).setExtraSyncMicros(syncMillis * MILLISECOND);
        while (scenario.getNowMicros() < 12 * SECOND) {
            scenario.awaitSuccess(scenario.append(1, TOKEN_A2));
            scenario.runFor(100 * MILLISECOND);
        }

        assertThat(countBatchedLinkedCommands()).isEqualTo(LINKED_COMMAND_COUNT);
    }

    @Test
    void commandsOnAHotTokenAreBatched() {
        submitBurst();
        for (int index = 0; index < 50; index++) {
            writes.add(scenario.append(1, TOKEN_A, TOKEN_B + index));
        }
        writes.forEach(scenario::awaitSuccess);

        assertThat(scenario.getEventCount(Event.COMMAND_BATCHED)).isGreaterThan(40);
    }

    @Test
    void longWaitMarksNoTokenAsContended() {
        submitBurst();
        writes.forEach(scenario::awaitSuccess);

        Interception answers = scenario.block(ofType(Promise.class).or(sentTo(2).and(ofType(Vote.class))));
        scenario.append(2, TOKEN_A);
        scenario.runFor(MILLISECOND);
        Operation write = scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.runFor(150 * MILLISECOND);
        answers.release();
        scenario.awaitSuccess(write);
        // The burst is then more than one request timeout old, and the wait is not.
        scenario.runFor(2_900 * MILLISECOND);

        assertThat(scenario.getEngine(1).isContended(new long[] {TOKEN_B})).isFalse();
    }

    /** Each linked command shares a token with the previous one, and the first with the fifth command on A, which is batched. */
    private long countBatchedLinkedCommands() {
        for (int index = -4; index <= 0; index++) {
            writes.add(scenario.append(1, TOKEN_A, TOKEN_B + index));
        }
        submitBurst();
        for (int index = 0; index < LINKED_COMMAND_COUNT; index++) {
            writes.add(scenario.append(1, TOKEN_B + index, TOKEN_B + index + 1));
        }
        writes.forEach(scenario::awaitSuccess);
        return scenario.getEventCount(Event.COMMAND_BATCHED) - 1;
    }

    /** The first eight commands have four conflicts, so the others form a backlog. */
    private void submitBurst() {
        for (int index = 0; index < 50; index++) {
            writes.add(scenario.append(1, TOKEN_A + 1000 + (index < 8 ? index / 2 : index), TOKEN_B + 1000 + index));
        }
    }
}
