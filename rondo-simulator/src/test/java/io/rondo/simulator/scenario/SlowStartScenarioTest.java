package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 4 holds range 1, and takes range 0 and then the metadata range. */
class SlowStartScenarioTest {
    private static final int METADATA_RANGE = 2;
    private static final NodeSet TARGET = NodeSet.of(1, 2, 4);

    private final Scenario scenario = new Scenario(4, NodeSet.of(1, 2, 3), TARGET);

    @ParameterizedTest
    @CsvSource({"1100, 2000, true", "1100, 0, false", "10, 2000, false"})
    void onlyASlowEngineWithClientLoadDelaysItsNextRange(int transactionCount, int taskMicros, boolean isDelayed) {
        scenario.block(packet -> packet.payload() instanceof BarrierResult result && result.range() == 1);
        IntStream.range(0, transactionCount)
                .forEach(index -> scenario.awaitSuccess(scenario.append(1, TOKEN_B + index)));
        scenario.getMachine(4).setTaskMicros(taskMicros);
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.awaitPhase(4);
        runUnderLoad(20);

        Interception requests = scenario.observe(
                packet -> packet.payload() instanceof CatchUpRequest request && request.range() == METADATA_RANGE);
        scenario.publish(METADATA_RANGE, Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        runUnderLoad(15);

        assertThat(requests.hasPackets()).isEqualTo(!isDelayed);
        scenario.runUntil(requests::hasPackets);
    }

    @Test
    void learnerEvictsOutcomesWhileItsCopyWaits() {
        Interception requests = scenario.block(Packets.ofType(CatchUpRequest.class));
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        for (int index = 0; index < 400; index++) {
            scenario.awaitSuccess(scenario.append(4, Scenario.TOKEN_A));
            scenario.runFor(10 * MILLISECOND);
        }

        assertThat(scenario.getEngine(4).getTransactionCount()).isLessThan(100);
        requests.remove();
        scenario.moveRange(TARGET, 1, 2, 3, 4);
        scenario.finish();
    }

    private void runUnderLoad(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            scenario.append(1, TOKEN_B + index);
            scenario.runFor(10 * MILLISECOND);
        }
    }
}
