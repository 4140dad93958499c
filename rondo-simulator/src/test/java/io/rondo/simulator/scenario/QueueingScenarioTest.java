package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.PreAccept;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delay that starts after the round trips have been measured looks like queueing. */
class QueueingScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);
    private long delayMicros = 500;

    QueueingScenarioTest() {
        scenario.getNetwork().addRule((_, delivery) -> scenario.getNetwork().delay(delayMicros, delivery));
    }

    @Test
    void secondWriteOverlapsTheFirstWithoutQueueing() {
        measureRoundTrips();

        assertThat(countOverlappingTransactions(1)).isEqualTo(2);
    }

    @Test
    void secondWriteWaitsForTheFirstDuringQueueing() {
        startQueueing();

        assertThat(countOverlappingTransactions(1)).isEqualTo(1);
    }

    @Test
    void largeBatchOverlapsTheFirstWriteDuringQueueing() {
        startQueueing();

        assertThat(countOverlappingTransactions(32)).isEqualTo(2);
    }

    /** Each coordinator gets 100 writes in a round trip. */
    @ParameterizedTest
    @CsvSource({"1, 32, 100", "3, 150, 500"})
    void batchesOverlapOnlyWithoutOtherCoordinators(int coordinatorCount, int minBatchSize, int maxBatchSize) {
        Interception proposals =
                scenario.observe(ofType(PreAccept.class).and(sentTo(2)).and(sentBy(1)));
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < 2_000; index++) {
            IntStream.rangeClosed(1, coordinatorCount).forEach(nodeId -> writes.add(scenario.append(nodeId, TOKEN_A)));
            scenario.runFor(10);
        }
        writes.forEach(scenario::awaitSuccess);

        assertThat(2_000 / proposals.getPayloads().size()).isBetween(minBatchSize, maxBatchSize);
    }

    private void startQueueing() {
        measureRoundTrips();
        delayMicros = 5 * MILLISECOND;
        measureRoundTrips();
    }

    private void measureRoundTrips() {
        for (int index = 0; index < 1500; index++) {
            scenario.append(1, TOKEN_A - 1 - index);
            scenario.runFor(200);
        }
        scenario.runFor(50 * MILLISECOND);
    }

    /** Sends one write and then {@code laterCount} more, and counts the proposals that precede the first vote. */
    private long countOverlappingTransactions(int laterCount) {
        Interception proposals = scenario.observe(ofType(PreAccept.class).and(sentTo(2)));
        List<Operation> writes = new ArrayList<>(List.of(scenario.append(1, TOKEN_A)));
        scenario.runFor(100);
        for (int index = 0; index < laterCount; index++) {
            writes.add(scenario.append(1, TOKEN_A));
        }
        scenario.runFor(delayMicros + 400);
        long proposalCount = proposals.getPayloads().size();
        writes.forEach(scenario::awaitSuccess);
        return proposalCount;
    }
}
