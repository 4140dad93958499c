package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

/** The engine's own limits are 2 s for the start of a request, and 3 s for its response. */
class DeadlineScenarioTest {
    private static final long REMAINING_MICROS = 50 * MILLISECOND;

    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void queuedWriteIsRefusedAtItsDeadlineAndNeverApplied() {
        scenario.getMachine(1).setBacklogged(true);
        Operation withoutDeadline = scenario.append(1, TOKEN_A);
        Operation write = scenario.sendWithDeadline(1, TOKEN_A, true, REMAINING_MICROS);

        scenario.runFor(2 * REMAINING_MICROS);

        assertThat(write.getAnswer()).isEqualTo(new Operation.Answer.Failed(Failure.DISK_BACKLOG));
        scenario.getMachine(1).setBacklogged(false);
        scenario.awaitSuccess(withoutDeadline);
        assertThat(scenario.readVersion(2, TOKEN_A)).isOne();
        scenario.finish();
    }

    @Test
    void proposedWriteCommitsAfterItsDeadline() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.block(sentTo(1));
        Operation write = scenario.sendWithDeadline(1, TOKEN_A, true, REMAINING_MICROS);
        scenario.runFor(2 * REMAINING_MICROS);

        scenario.healNetwork();

        scenario.awaitSuccess(write);
        scenario.finish();
    }

    @Test
    void timeoutOfAProposedWriteCountsFromItsDeadline() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.block(sentTo(1));
        Operation write = scenario.sendWithDeadline(1, TOKEN_A, true, REMAINING_MICROS);

        scenario.runFor(2 * REMAINING_MICROS + 1000 * MILLISECOND);

        assertThat(write.getAnswer()).isEqualTo(new Operation.Answer.Failed(Failure.TIMEOUT));
        scenario.healNetwork();
        scenario.finish();
    }
}
