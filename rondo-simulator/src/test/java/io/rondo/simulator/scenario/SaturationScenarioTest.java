package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Trades on slow CPUs, with all nodes up. Each test starts with a control, which shows that the CPUs can carry the steady rate. */
class SaturationScenarioTest {
    private static final int STEADY_TRADE_COUNT = 80;
    private static final long TRADE_INTERVAL_MICROS = 100 * MILLISECOND;

    /** The steady trades that start within one request timeout of the burst. */
    private static final int EXEMPT_TRADE_COUNT = 30;

    private record Load(int nodeCount, long taskMicros, int tokenCount) {}

    @Test
    void burstOnSixNodesDrainsWithinOneRequestTimeout() {
        Load load = new Load(6, 4 * MILLISECOND, 1000);
        assertThat(runTrades(load, 0)).allMatch(Operation::isSuccessful);

        List<Operation> trades = runTrades(load, 600).subList(EXEMPT_TRADE_COUNT, STEADY_TRADE_COUNT);

        assertThat(trades).allMatch(Operation::isSuccessful);
    }

    @Test
    void overloadOfManyCoordinatorsEndsWithItsLoad() {
        Load load = new Load(24, 4 * MILLISECOND, 200);
        assertThat(runTrades(load, 0)).allMatch(Operation::isSuccessful);

        List<Operation> trades = runTrades(load, 400).subList(EXEMPT_TRADE_COUNT, STEADY_TRADE_COUNT);

        assertThat(trades).allMatch(Operation::isSuccessful);
        assertThat(trades)
                .extracting(Operation::getAnswer)
                .doesNotContain(new Operation.Answer.Failed(Failure.UNAVAILABLE));
    }

    /** Submits {@code burstCount} trades at once, and returns the steady trades that follow, with their answers. */
    private static List<Operation> runTrades(Load load, int burstCount) {
        Scenario scenario = new Scenario(load.nodeCount(), NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        IntStream.rangeClosed(1, load.nodeCount())
                .forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(load.taskMicros()));
        SeededRandom random = new SeededRandom(1);
        List<Operation> trades = new ArrayList<>();
        for (int index = 0; index < burstCount + STEADY_TRADE_COUNT; index++) {
            long[] tokens = ContentionScenarioTest.chooseTokens(random, 2, load.tokenCount());
            trades.add(scenario.append(1 + index % load.nodeCount(), tokens));
            scenario.runFor(index < burstCount ? 0 : TRADE_INTERVAL_MICROS);
        }
        trades.forEach(scenario::awaitAnswer);
        return trades.subList(burstCount, trades.size());
    }
}
