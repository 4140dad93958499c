package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

class TtlDelayScenarioTest {
    @Test
    void commandThatStartsATtlGetsItsTimestampAfterTheDelay() {
        Scenario scenario = Scenario.withThreeReplicas(4);
        scenario.getMachine(4).setTtlDelayMicros(2 * SECOND);
        long arrivalMicros = scenario.getMachine(4).getWallMicros();

        scenario.awaitSuccess(scenario.append(4, TOKEN_A));

        var read = (Operation.Answer.RowsRead) scenario.awaitAnswer(scenario.read(1, TOKEN_A));
        assertThat(read.result().committedMicros()).isGreaterThanOrEqualTo(arrivalMicros + 2 * SECOND);
        scenario.finish();
    }
}
