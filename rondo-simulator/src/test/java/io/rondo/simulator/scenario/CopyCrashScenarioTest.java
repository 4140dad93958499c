package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.cluster.DiskRowStore;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 4 copies range 0 into the production row store. Its rows must equal the source's, both before and after a replay. */
class CopyCrashScenarioTest {
    private static final NodeSet TARGET = NodeSet.of(1, 2, 4);
    private static final long[] TOKENS = {TOKEN_A2, TOKEN_A};

    /** After each of them, the copy starts again from a source that no longer has the outcomes. */
    enum Fault {
        CRASH,
        PAUSE
    }

    @TempDir
    private Path directory;

    private Scenario scenario;
    private int rowBytes = 1000;
    private int runCount;
    private boolean hasCopyEndedFirst;

    /** Rows of 1,000 bytes arrive as blocks and enter the store in files. Empty ones pass through the journal. */
    @ParameterizedTest
    @CsvSource({"CRASH, 1000", "PAUSE, 1000", "CRASH, 0", "PAUSE, 0"})
    void copySurvivesAFaultAfterEachStep(Fault fault, int rowBytes) {
        this.rowBytes = rowBytes;
        while (!hasCopyEndedFirst) {
            int faultStep = runCount;
            runScenario(() -> interruptCopy(fault, faultStep));
        }
        assertThat(runCount).isGreaterThan(5);
    }

    /** The write of row 5 is the last of a flush, so a replay repeats it, although a file has since brought a newer row. */
    @Test
    void replayAfterARestartedCopyUndoesNoUpdateOfAFile() {
        runScenario(() -> {
            for (int rowIndex = 2; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
                write(Statement.Kind.PUT, TOKEN_A, rowIndex);
            }
            scenario.runFor(2 * SECOND);
            Interception firstRequest = blockRequestsFrom(1);
            startCopy();
            scenario.runUntil(firstRequest::hasPackets);
            write(Statement.Kind.PUT, TOKEN_A, 5);
            scenario.runFor(MILLISECOND);
            Interception secondRequest = blockRequestsFrom(2);
            firstRequest.release();
            scenario.runUntil(secondRequest::hasPackets);
            getRowStore().getStore().requestFlush();
            for (int index = 0; index < 6; index++) {
                write(Statement.Kind.PUT, TOKEN_A, 1);
            }
            write(Statement.Kind.DELETE, TOKEN_A, 1);
            write(Statement.Kind.PUT, TOKEN_A, 5);
            scenario.runFor(10 * MILLISECOND);
            secondRequest.release();
            scenario.runUntil(() -> scenario.getEventCount(Event.SNAPSHOT_FILE_INGESTED) > 0);
            Interception requests = blockRequestsFrom(0);
            exceedHistory();
            requests.remove();
            finishCopy("an update in a file");
        });
    }

    private void runScenario(Runnable script) {
        scenario = Scenario.withThreeReplicas(4);
        scenario.getMachine(4).setRowDirectory(directory.resolve(String.valueOf(runCount++)));
        scenario.restart(4);
        try {
            script.run();
        } finally {
            scenario.crash(4);
        }
    }

    /** A step is a chunk, a journal sync, or a task of the row store. */
    private void interruptCopy(Fault fault, int faultStep) {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            int index = rowIndex;
            forEachToken(token -> write(Statement.Kind.PUT, token, index));
        }
        scenario.runFor(2 * SECOND);
        forEachToken(token -> write(Statement.Kind.PUT, token, 1));
        Interception chunks = scenario.observe(ofType(CatchUpChunk.class));
        startCopy();
        forEachToken(token -> scenario.submit(2, new Statement(Statement.Kind.PUT, token, 4, rowBytes)));
        for (int step = 0; step < faultStep && !hasRows(); step++) {
            long progress = measureProgress(chunks);
            scenario.runUntil(() -> measureProgress(chunks) != progress || hasRows());
        }
        hasCopyEndedFirst = hasRows();

        Interception packets = scenario.block(sentTo(4));
        if (fault == Fault.CRASH) {
            scenario.crash(4);
        } else {
            scenario.getMachine(4).getProcess().pause();
        }
        forEachToken(token -> write(Statement.Kind.DELETE, token, 1));
        forEachToken(token -> write(Statement.Kind.PUT, token, 4));
        exceedHistory();
        packets.remove();
        scenario.getMachine(4).start();
        scenario.getMachine(4).getProcess().resume();
        finishCopy(fault + " after step " + faultStep);
    }

    private long measureProgress(Interception chunks) {
        return chunks.getPayloads().size()
                + getRowStore().getStepCount()
                + scenario.getLoop(4).getSyncedPosition();
    }

    private void startCopy() {
        scenario.publish(Placement.Phase.LEARNING, TARGET, 1, 2, 3, 4);
    }

    private Interception blockRequestsFrom(int chunkIndex) {
        return scenario.block(
                packet -> packet.payload() instanceof CatchUpRequest request && request.chunkIndex() >= chunkIndex);
    }

    private void exceedHistory() {
        for (int index = 0; index < 40; index++) {
            scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_B, 1, 1000)));
            scenario.runFor(SECOND / 4);
        }
    }

    private void finishCopy(String description) {
        scenario.runFor(MILLISECOND);
        scenario.runUntil(this::hasRows);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_RESUMED)).isZero();
        scenario.restart(4);
        scenario.moveRange(TARGET, 1, 2, 3, 4);
        scenario.runFor(2 * SECOND);
        forEachToken(token -> assertRowsEqualSource(token, description));
        scenario.restart(4);
        forEachToken(token -> assertRowsEqualSource(token, description + " and a replay"));
    }

    private boolean hasRows() {
        return scenario.getEngine(4).getRangeStatuses().stream()
                .anyMatch(status -> status.range() == 0 && status.isCurrent());
    }

    private void assertRowsEqualSource(long token, String description) {
        Span span = TestRows.getTokenSpan(token);
        List<Page> pages = new ArrayList<>();
        scenario.getLoop(4)
                .execute(_ -> getRowStore().getStore().getRowStore(0).readIgnoringDamage(span, 1 << 20, pages::add));
        scenario.runUntil(() -> !pages.isEmpty());
        assertThat(describeRows(pages.getFirst()))
                .as("rows of token %s after %s", token, description)
                .isEqualTo(
                        describeRows(scenario.getMachine(1).getDataDirectory().readRows(new Ranges(2), span)));
    }

    private static List<String> describeRows(Page page) {
        return page.rows().stream()
                .map(row ->
                        "row %d by %d".formatted(row.key()[row.key().length - 1], TestRows.getWriterId(row.value())))
                .toList();
    }

    private DiskRowStore getRowStore() {
        return scenario.getLoop(4).getStorage().findDiskRowStore();
    }

    private static void forEachToken(Consumer<Long> action) {
        for (long token : TOKENS) {
            action.accept(token);
        }
    }

    private void write(Statement.Kind kind, long token, int rowIndex) {
        scenario.awaitSuccess(scenario.submit(2, new Statement(kind, token, rowIndex, rowBytes)));
    }
}
