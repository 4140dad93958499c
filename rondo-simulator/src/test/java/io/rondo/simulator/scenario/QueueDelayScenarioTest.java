package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.simulator.workload.Operation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes have just had a long queue, which their timeouts do not reflect. One node then has such a queue again. */
class QueueDelayScenarioTest {
    private static final long QUEUE_MICROS = 200 * MILLISECOND;

    private final Scenario scenario = Scenario.withThreeReplicas(4);

    @BeforeEach
    void delayAllNodesOnce() {
        scenario.block(ofType(Barrier.class));
        for (int index = 0; index < 100; index++) {
            scenario.awaitSuccess(scenario.append(1 + index % 4, TOKEN_B));
            scenario.runFor(5 * MILLISECOND);
        }
        Interception queued = scenario.block(_ -> true);
        IntStream.rangeClosed(1, 4).forEach(nodeId -> scenario.append(nodeId, TOKEN_B + nodeId));
        scenario.runFor(QUEUE_MICROS);
        queued.release();
        for (int index = 0; index < 200; index++) {
            scenario.append(1 + index % 4, TOKEN_B + 10 + index);
            scenario.runFor(2 * MILLISECOND);
        }
    }

    @Test
    void readIsNotHedgedWithinTheQueueDelay() {
        long hedgeCount = scenario.getEventCount(Event.READ_HEDGED);
        Interception queued = scenario.block(sentBy(4).and(ofType(ForwardedRead.class)));
        Operation read = scenario.read(4, TOKEN_A);
        scenario.runFor(QUEUE_MICROS);
        queued.release();

        scenario.awaitSuccess(read);
        assertThat(scenario.getEventCount(Event.READ_HEDGED)).isEqualTo(hedgeCount);
    }

    @Test
    void transactionIsNotRecoveredWithinTheQueueDelay() {
        long recoveryCount = scenario.getEventCount(Event.RECOVERY_STARTED);
        Interception queued = scenario.block(sentTo(4));
        Operation write = scenario.append(4, TOKEN_A);
        scenario.runFor(MILLISECOND);
        Operation read = scenario.read(1, TOKEN_A);
        scenario.runFor(QUEUE_MICROS);
        queued.release();

        scenario.awaitSuccess(write);
        scenario.awaitSuccess(read);
        assertThat(scenario.getEventCount(Event.RECOVERY_STARTED)).isEqualTo(recoveryCount);
    }
}
