package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.simulator.workload.Statement;
import org.junit.jupiter.api.Test;

class BusyCopyScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void copyFinishesWhileWritesExceedOneChunkForEachRoundTrip() {
        Interception isolation = scenario.block(involving(3));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.runFor(5 * SECOND);
        scenario.getNetwork()
                .addRule((packet, delivery) -> scenario.getNetwork()
                        .delay(packet.payload() instanceof CatchUpChunk ? 40 * MILLISECOND : 0, delivery));

        for (int index = 0; index < 1000; index++) {
            scenario.submit(1, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 300));
            scenario.runFor(10 * MILLISECOND);
            if (index == 10) {
                isolation.remove();
            }
        }

        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_JOURNAL)
                        + scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT))
                .isPositive();
        scenario.finish();
    }
}
