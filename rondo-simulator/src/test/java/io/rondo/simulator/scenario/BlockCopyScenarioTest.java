package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 copies a range of several chunks. {@code TOKEN_A2} comes first, and a chunk of blocks holds two rows. */
class BlockCopyScenarioTest {
    private static final int ROW_BYTES = 1000;
    private static final NodeSet TARGET = NodeSet.of(1, 2, 4);

    private final Scenario scenario = Scenario.withThreeReplicas(4);
    private final Interception blockChunks = scenario.observe(packet ->
            packet.payload() instanceof CatchUpChunk chunk && chunk.status().blocks() != null);

    BlockCopyScenarioTest() {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            write(Statement.Kind.PUT, TOKEN_A2, rowIndex);
            write(Statement.Kind.PUT, TOKEN_A, rowIndex);
        }
        scenario.runFor(2 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void writesOnBothSidesOfTheCursorSurviveAReplay(int chunkIndex) {
        Interception requests = startCopyUntilChunk(chunkIndex);
        for (long token : new long[] {TOKEN_A2, TOKEN_A}) {
            write(Statement.Kind.PUT, token, 1);
            write(Statement.Kind.DELETE, token, 2);
            write(Statement.Kind.DELETE, token, 5);
        }
        requests.release();
        scenario.awaitPhase(4);
        scenario.restart(4);
        finishMove();
    }

    @Test
    void copyOfBlocksContinuesAtAnotherSource() {
        Interception requests = startCopyUntilChunk(3);
        write(Statement.Kind.DELETE, TOKEN_A2, 1);
        write(Statement.Kind.DELETE, TOKEN_A, 1);
        scenario.runFor(4 * SECOND);
        requests.remove();
        finishMove();

        assertThat(scenario.getEventCount(Event.SNAPSHOT_RESUMED)).isPositive();
    }

    @Test
    void outcomeAheadOfTheCursorStoresNoRow() {
        write(Statement.Kind.PUT, TOKEN_A, 1);
        Interception requests = startCopyUntilChunk(1);

        assertThat(scenario.getMachine(4)
                        .getDataDirectory()
                        .readRows(new Ranges(2), TestRows.getTokenSpan(TOKEN_A))
                        .rows())
                .isEmpty();
        requests.release();
        finishMove();
    }

    private Interception startCopyUntilChunk(int chunkIndex) {
        Interception requests = scenario.block(
                packet -> packet.payload() instanceof CatchUpRequest request && request.chunkIndex() == chunkIndex);
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
        scenario.runUntil(requests::hasPackets);
        return requests;
    }

    private void finishMove() {
        scenario.moveRange(TARGET, 1, 2, 3, 4);
        scenario.finish();
        assertThat(blockChunks.hasPackets()).isTrue();
    }

    private void write(Statement.Kind kind, long token, int rowIndex) {
        scenario.awaitSuccess(scenario.submit(2, new Statement(kind, token, rowIndex, ROW_BYTES)));
    }
}
