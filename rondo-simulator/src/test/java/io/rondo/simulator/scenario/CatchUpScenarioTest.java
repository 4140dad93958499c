package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import org.junit.jupiter.api.Test;

/** Node 3 returns after its peers' journals have moved on. Each large row fills a chunk. */
class CatchUpScenarioTest {
    private static final int ROW_BYTES = 1000;
    private static final int TOKEN_BYTES = 5 * ROW_BYTES;

    private final Scenario scenario = Scenario.withThreeReplicas(3);

    CatchUpScenarioTest() {
        writeLargeRows();
        scenario.runFor(2 * SECOND);
        scenario.crash(3);
    }

    @Test
    void onlyChangedRowsAreCopiedAndOthersStay() {
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.DELETE, TOKEN_A2, 5, 0)));
        exceedHistory();
        Interception requests = restartUntilThirdRow();
        assertThat(scenario.getMachine(3)
                        .getDataDirectory()
                        .readRows(new Ranges(2), TestRows.getTokenSpan(TOKEN_A2))
                        .rows())
                .hasSize(TestRows.ROW_COUNT);
        requests.release();
        scenario.finish();

        assertThat(scenario.getEventCount(Event.SNAPSHOT_COMPARED_BYTES)).isGreaterThan(TOKEN_BYTES);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_BYTES)).isLessThan(2 * ROW_BYTES);
    }

    @Test
    void unchangedTokensAreNotRead() {
        exceedHistory();
        scenario.restart(3);
        scenario.finish();

        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isEqualTo(1);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_COMPARED_BYTES)).isBetween(1L, (long) ROW_BYTES);
    }

    @Test
    void tokensThatChangeBeforeAndAfterTheHistoryLimitAreCopied() {
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.DELETE, TOKEN_A2, 5, 0)));
        exceedHistory();
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A + 1, 1, 10)));
        scenario.runFor(5 * SECOND);
        scenario.restart(3);
        scenario.finish();

        assertThat(scenario.getEventCount(Event.SNAPSHOT_OF_CHANGED_TOKENS)).isEqualTo(1);
    }

    @Test
    void restartedSourcesCompareAllTokens() {
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.DELETE, TOKEN_A2, 5, 0)));
        exceedHistory();
        scenario.restart(1);
        scenario.restart(2);
        exceedHistory();
        scenario.restart(3);
        scenario.finish();

        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isEqualTo(1);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_OF_CHANGED_TOKENS)).isZero();
    }

    @Test
    void writeBehindTheCursorInItsTokenIsStored() {
        exceedHistory();
        scenario.restart(1);
        scenario.restart(2);
        exceedHistory();
        scenario.runFor(2 * SECOND);
        Interception requests = restartUntilThirdRow();
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A2, 1, 10)));
        scenario.runFor(10 * MILLISECOND);
        requests.release();
        scenario.finish();

        assertThat(scenario.getEventCount(Event.SNAPSHOT_OF_CHANGED_TOKENS)).isZero();
    }

    @Test
    void snapshotResumesAtAnotherSourceUnderWrites() {
        writeLargeRows();
        exceedHistory();
        restartUntilThirdRow().remove();
        scenario.crash(1);
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A2, 1, 10)));
        writeSmallRows(20, 200 * MILLISECOND);

        assertThat(scenario.getEventCount(Event.SNAPSHOT_RESUMED)).isEqualTo(1);
        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isEqualTo(1);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_BYTES)).isLessThan(TOKEN_BYTES + ROW_BYTES);
        scenario.finish();
    }

    @Test
    void barriersStaySmallWhileNoMajorityIsCurrent() {
        exceedHistory();
        scenario.block(Packets.ofType(CatchUpRequest.class));
        scenario.restart(3);
        scenario.runFor(SECOND);
        scenario.crash(1);
        writeSmallRows(300, 10 * MILLISECOND);
        Interception replies = scenario.observe(Packets.ofType(BarrierReply.class));
        writeSmallRows(100, 10 * MILLISECOND);

        assertThat(replies.getPayloads().stream()
                        .mapToInt(reply -> ((BarrierReply) reply).witnessed().size())
                        .max()
                        .orElseThrow())
                .isLessThan(100);
        scenario.finish();
    }

    @Test
    void slowEndOfSnapshotNeedsNoSecondSnapshot() {
        exceedHistory();
        Interception lastChunks =
                scenario.block(packet -> packet.payload() instanceof CatchUpChunk chunk && chunk.isLast());
        scenario.restart(3);
        scenario.runUntil(lastChunks::hasPackets);
        writeSmallRows(5, 200 * MILLISECOND);
        lastChunks.release();
        scenario.finish();

        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isEqualTo(1);
    }

    @Test
    void snapshotSurvivesRestartOfItsReceiver() {
        writeLargeRows();
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.DELETE, TOKEN_A2, 5, 0)));
        exceedHistory();
        restartUntilThirdRow().remove();
        scenario.restart(3);
        scenario.finish();

        assertThat(scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT)).isEqualTo(1);
    }

    private Interception restartUntilThirdRow() {
        Interception requests = scenario.block(
                packet -> packet.payload() instanceof CatchUpRequest request && request.chunkIndex() == 3);
        scenario.restart(3);
        scenario.runUntil(requests::hasPackets);
        return requests;
    }

    private void writeLargeRows() {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A2, rowIndex, ROW_BYTES)));
        }
    }

    private void exceedHistory() {
        writeSmallRows(400, 10 * MILLISECOND);
    }

    private void writeSmallRows(int writeCount, long intervalMicros) {
        for (int index = 0; index < writeCount; index++) {
            scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 10)));
            scenario.runFor(intervalMicros);
        }
    }
}
