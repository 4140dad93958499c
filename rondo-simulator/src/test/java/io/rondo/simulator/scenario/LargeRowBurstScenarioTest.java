package io.rondo.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.simulator.workload.Statement;
import io.rondo.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The first burst of short commands that each write a large row. Their size is known only after they have committed. */
class LargeRowBurstScenarioTest {
    private static final int ROW_BYTES = 3_000_000;
    private static final int WRITE_COUNT = 24;

    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void outcomesThatNoPeerHasReceivedAreBounded() {
        Interception outcomes =
                scenario.block(Packets.ofType(StoreOutcome.class).and(Packets.sentTo(2, 3)));
        submitBurst();
        scenario.runFor(20_000);

        assertThat(outcomes.hasPackets()).isTrue();
        long outcomeCount = outcomes.getPayloads().stream()
                .map(payload -> ((StoreOutcome) payload).id())
                .distinct()
                .count();
        KnownBug.expectFailure("K13", () -> assertThat(outcomeCount).isLessThan(WRITE_COUNT));
    }

    @Test
    void firstUpdatesOfKnownLargeRowsStartOneAtATime() {
        int rowCount = 4;
        for (int index = 0; index < rowCount; index++) {
            scenario.awaitSuccess(
                    scenario.submit(2, new Statement(Statement.Kind.PUT, Scenario.TOKEN_A + index, 2, ROW_BYTES)));
        }
        scenario.runFor(Scenario.SECOND);
        Interception proposals = scenario.block(Packets.ofType(PreAccept.class));

        for (int index = 0; index < rowCount; index++) {
            scenario.submit(1, new Statement(Statement.Kind.APPEND, Scenario.TOKEN_A + index, 2, 0));
        }
        scenario.runFor(Scenario.MILLISECOND);

        assertThat(proposals.getPayloads().stream()
                        .map(payload -> ((PreAccept) payload).id())
                        .distinct())
                .hasSize(1);
    }

    private void submitBurst() {
        for (int index = 0; index < WRITE_COUNT; index++) {
            scenario.submit(
                    1,
                    new Statement(Statement.Kind.PUT, Scenario.TOKEN_A + index, 2, ROW_BYTES),
                    Statement.createAppend(Scenario.TOKEN_B + index));
        }
    }
}
