package io.rondo.simulator.cluster;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.simulator.core.Invariant;
import io.rondo.storage.table.LayerMerge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** A file that holds the engine to the order of calls and keys that {@link RowFile} requires. */
final class SimulatedRowFile implements RowFile {
    private enum Phase {
        OPEN,
        BUSY,
        FINISHED,
        CLOSED
    }

    private final SimulatedRowStore store;
    private final List<Write> rows = new ArrayList<>();
    private Phase phase = Phase.OPEN;

    SimulatedRowFile(SimulatedRowStore store) {
        this.store = store;
    }

    @Override
    public void append(List<Write.Put> newRows, Runnable onWritten) {
        for (Write.Put row : newRows) {
            Invariant.NO_INTERNAL_ERROR.require(
                    rows.isEmpty() || Keys.ORDER.compare(rows.getLast().key(), row.key()) < 0,
                    "the keys of a row file do not ascend");
            rows.add(row);
        }
        runStep(Phase.OPEN, onWritten);
    }

    @Override
    public void appendBlocks(RowBlocks blocks, Runnable onWritten) {
        Invariant.NO_INTERNAL_ERROR.require(!rows.isEmpty(), "a row file starts with blocks");
        List<Write.Put> newRows = new ArrayList<>();
        try (LayerMerge merge = new LayerMerge(blocks)) {
            while (merge.advance()) {
                byte[] value = new byte[merge.getValue().remaining()];
                merge.getValue().get(value);
                newRows.add(new Write.Put(merge.getKey(), value));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        append(newRows, onWritten);
    }

    @Override
    public void finish(Runnable onFinished) {
        runStep(Phase.FINISHED, onFinished);
    }

    @Override
    public void ingest(long journalPosition, LongConsumer onDurable) {
        changePhase(Phase.FINISHED, Phase.CLOSED);
        store.ingest(journalPosition, rows, onDurable);
    }

    @Override
    public void discard() {
        Invariant.NO_INTERNAL_ERROR.require(phase != Phase.CLOSED, "a closed row file is discarded");
        phase = Phase.CLOSED;
    }

    private void runStep(Phase nextPhase, Runnable callback) {
        changePhase(Phase.OPEN, Phase.BUSY);
        store.runLater(() -> {
            phase = phase == Phase.BUSY ? nextPhase : phase;
            callback.run();
        });
    }

    private void changePhase(Phase expected, Phase next) {
        Invariant.NO_INTERNAL_ERROR.require(phase == expected, "a row file is %s, not %s", phase, expected);
        phase = next;
    }
}
