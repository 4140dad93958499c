package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.Engine;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.FilteredScrub;
import io.rondo.protocol.state.ScrubCursor;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import org.junit.jupiter.api.Test;

/** Node 1 scrubs three tokens, each of whose rows fills a chunk. */
class ScrubScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(3);

    ScrubScenarioTest() {
        for (long token : new long[] {TOKEN_A2, TOKEN_A, TOKEN_B}) {
            for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
                writeRow(token, rowIndex);
            }
        }
        scenario.runFor(2 * SECOND);
    }

    @Test
    void onePassRepairsAlteredRows() {
        scenario.alterRow(1, TestRows.getKey(TOKEN_A, 5));
        scenario.alterRow(1, TestRows.getKey(TOKEN_B, 3));
        while (getCursor().lastPassEndMicros() == 0) {
            scrubChunk();
        }

        assertThat(scenario.getEventCount(Event.ROWS_REPAIRED)).isEqualTo(2);
        scenario.finish();
    }

    @Test
    void chunkIsRepeatedIfTheWatermarkMoves() {
        for (int index = 0; index < 3; index++) {
            scrubChunk();
        }
        byte[] expectedKey = getCursor().nextKey();
        Interception digests = scenario.block(Packets.ofType(FilteredScrub.class));
        scrubChunk();
        writeRow(TOKEN_A, 1);
        scenario.runFor(2 * SECOND);
        digests.release();
        scenario.runFor(MILLISECOND);
        assertThat(getCursor().nextKey()).isEqualTo(expectedKey);

        long comparedCount = scenario.getEventCount(Event.SCRUB_COMPARED);
        scrubChunk();
        assertThat(scenario.getEventCount(Event.SCRUB_COMPARED)).isEqualTo(comparedCount + 2);
        scenario.finish();
    }

    @Test
    void replicaThatOnlyAMinorityContradictsKeepsItsRows() {
        scenario.alterRow(2, TestRows.getKey(TOKEN_A, 5));
        while (getCursor().lastPassEndMicros() == 0) {
            scrubChunk();
        }

        assertThat(scenario.getEventCount(Event.SCRUB_COMPARED)).isPositive();
        assertThat(scenario.getEventCount(Event.ROWS_REPAIRED)).isZero();
    }

    @Test
    void cursorSurvivesCheckpointsAndRestart() {
        while (getCursor().getProgress() < 0.5) {
            scrubChunk();
        }
        byte[] expectedKey = getCursor().nextKey();
        for (int index = 0; index < 20; index++) {
            writeRow(TOKEN_A, 1);
            scenario.runFor(100 * MILLISECOND);
        }
        scenario.restart(1);

        assertThat(getCursor().nextKey()).isEqualTo(expectedKey);
        scenario.finish();
    }

    private ScrubCursor getCursor() {
        return scenario.getEngine(1).getScrubCursor();
    }

    private void scrubChunk() {
        scenario.getLoop(1).execute(Engine::scrubNextChunk);
        scenario.runFor(10 * MILLISECOND);
    }

    private void writeRow(long token, int rowIndex) {
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, token, rowIndex, 600)));
    }
}
