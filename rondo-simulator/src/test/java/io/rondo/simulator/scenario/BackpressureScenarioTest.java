package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

/** The row store of the coordinator, node 1, has a backlog. */
class BackpressureScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void shortBacklogDelaysWrite() {
        scenario.getMachine(1).setBacklogged(true);
        Operation write = scenario.append(1, TOKEN_A);
        scenario.runFor(200 * MILLISECOND);
        assertThat(write.isAnswered()).isFalse();
        scenario.getMachine(1).setBacklogged(false);
        scenario.awaitSuccess(write);
        scenario.finish();
    }

    @Test
    void longBacklogRefusesWriteDefinitely() {
        scenario.getMachine(1).setBacklogged(true);
        assertThat(scenario.awaitAnswer(scenario.append(1, TOKEN_A)))
                .isEqualTo(new Operation.Answer.Failed(Failure.DISK_BACKLOG));
        scenario.getMachine(1).setBacklogged(false);
        scenario.finish();
    }
}
