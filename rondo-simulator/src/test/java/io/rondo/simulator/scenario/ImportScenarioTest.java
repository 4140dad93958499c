package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.backup.RestoreCommand;
import io.rondo.protocol.backup.RowImporter.RangeImport;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Write;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports one row of range 0, as a cluster restore does. */
class ImportScenarioTest {
    private static final int FILE_ROW_BYTES = 1000;

    private final Scenario scenario = Scenario.withThreeReplicas(4);

    @ParameterizedTest
    @ValueSource(ints = {10, FILE_ROW_BYTES})
    void importedRowsSurvivePowerLossAndReachAJoiner(int rowBytes) {
        List<RangeImport> imports =
                IntStream.of(1, 2, 3).mapToObj(this::startImport).toList();
        IntStream.of(1, 2, 3).forEach(nodeId -> storeRow(nodeId, imports.get(nodeId - 1), rowBytes));
        assertThat(imports).allMatch(RangeImport::isComplete);

        IntStream.of(3, 2, 1).forEach(scenario::restart);
        scenario.moveRange(NodeSet.of(1, 3, 4), 1, 2, 3, 4);
        assertThat(IntStream.of(1, 3, 4).map(this::countRows)).containsOnly(1);
    }

    /** W134: the end of a job cancels its imports, which must have nothing left to store. */
    @ParameterizedTest
    @ValueSource(ints = {10, FILE_ROW_BYTES})
    void importIsDurableOnlyAfterItsLastRows(int rowBytes) {
        RangeImport rangeImport = startImport(1);
        storeRow(1, rangeImport, rowBytes);
        assertThat(rangeImport.isComplete()).isTrue();
        rangeImport.cancelImport();
        scenario.restart(1);

        assertThat(countRows(1)).isOne();
    }

    @Test
    void copyFromAReplicaWithoutTheRowsInvalidatesTheImport() {
        RangeImport rangeImport = startImport(3);
        storeRow(3, rangeImport, FILE_ROW_BYTES);
        scenario.block(Packets.sentTo(3));
        for (int index = 0; index < 400; index++) {
            scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 10)));
            scenario.runFor(10 * MILLISECOND);
        }
        scenario.healNetwork();
        scenario.runUntil(() -> scenario.getEventCount(Event.CATCH_UP_FROM_SNAPSHOT) > 0);

        assertThat(rangeImport.isValid()).isFalse();
    }

    @Test
    void moveInvalidatesTheImport() {
        RangeImport rangeImport = startImport(1);
        storeRow(1, rangeImport, FILE_ROW_BYTES);
        scenario.publish(Placement.Phase.LEARNING, NodeSet.of(1, 2, 4), 1, 2, 3, 4);
        scenario.runFor(10 * MILLISECOND);

        assertThat(rangeImport.isValid()).isFalse();
        assertThat(scenario.getEngine(1).getRowImporter().startImport(0, 2)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, FILE_ROW_BYTES})
    void abandonedImportStoresNothingAfterTheFence(int rowBytes) {
        RangeImport rangeImport = startImport(1);
        scenario.getMachine(1).raiseSchemaFence(RestoreCommand.SCHEMA_VERSION + 1);
        storeRow(1, rangeImport, rowBytes);

        assertThat(countRows(1)).isZero();
    }

    private RangeImport startImport(int nodeId) {
        return requireNonNull(scenario.getEngine(nodeId).getRowImporter().startImport(0, 1));
    }

    private void storeRow(int nodeId, RangeImport rangeImport, int rowBytes) {
        AtomicBoolean isDurable = new AtomicBoolean();
        List<Write.Put> rows = List.of(new Write.Put(TestRows.getKey(TOKEN_A2, 1), new byte[rowBytes]));
        scenario.getLoop(nodeId).execute(_ -> {
            rangeImport.appendRows(rows, true, () -> {});
            rangeImport.runWhenDurable(() -> isDurable.set(true));
        });
        scenario.runUntil(isDurable::get);
    }

    private int countRows(int nodeId) {
        return scenario.getMachine(nodeId)
                .getDataDirectory()
                .readRows(new Ranges(2), TestRows.getTokenSpan(TOKEN_A2))
                .rows()
                .size();
    }
}
