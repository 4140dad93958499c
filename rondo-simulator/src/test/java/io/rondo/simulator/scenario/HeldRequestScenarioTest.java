package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Pong;
import io.rondo.simulator.workload.Operation;
import org.junit.jupiter.api.Test;

class HeldRequestScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);

    @Test
    void heldRequestResumesAlthoughEveryIterationReceivesAPong() {
        Interception pongs = scenario.observe(ofType(Pong.class).and(sentBy(1)).and(sentTo(4)));
        scenario.awaitSuccess(scenario.append(4, TOKEN_A));
        scenario.runUntil(pongs::hasPackets);
        scenario.getMachine(4).setBacklogged(true);
        Operation write = scenario.append(4, TOKEN_A);
        scenario.runUntil(() -> scenario.getEventCount(Event.REQUEST_HELD) > 0);
        repeatPongUntilAnswered((Pong) pongs.getPayloads().getFirst(), write);

        scenario.getMachine(4).setBacklogged(false);
        scenario.runFor(20 * MILLISECOND);

        assertThat(write.isSuccessful()).isTrue();
        scenario.finish();
    }

    /** A task that another has queued runs in the next iteration. */
    private void repeatPongUntilAnswered(Pong pong, Operation write) {
        scenario.getLoop(4).execute(engine -> {
            engine.receive(1, 1, 0, pong);
            if (!write.isAnswered()) {
                repeatPongUntilAnswered(pong, write);
            }
        });
    }
}
