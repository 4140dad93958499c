package io.rondo.archive.restore;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.format.WriteSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Applies outcomes to sorted rows in bounded memory. */
public final class RowMerger {
    private final WriteSource outcomes;
    private final long maxBytes;
    private final RowVisitor output;
    private OutcomeOverlay overlay;

    private RowMerger(WriteSource outcomes, long maxBytes, RowVisitor output) {
        this.outcomes = outcomes;
        this.maxBytes = maxBytes;
        this.output = output;
        this.overlay = new OutcomeOverlay(new byte[0], maxBytes);
    }

    /**
     * Passes the resulting rows to {@code output} in key order. It reads {@code rows} once, and {@code outcomes} once for each interval
     * of keys whose outcomes fit {@code maxBytes}.
     */
    public static void mergeRows(WriteSource rows, WriteSource outcomes, long maxBytes, RowVisitor output)
            throws IOException, InterruptedException {
        RowMerger merger = new RowMerger(outcomes, maxBytes, output);
        outcomes.readWrites(merger.overlay::addWrite);
        rows.readWrites(write -> merger.addRow((Write.Put) write));
        while (merger.overlay.getEndKey() != null) {
            merger.loadNextOverlay();
        }
        merger.emitOverlayRows(null);
    }

    private void addRow(Write.Put row) throws IOException, InterruptedException {
        while (!overlay.coversKey(row.key())) {
            loadNextOverlay();
        }
        emitOverlayRows(row.key());
        if (!overlay.supersedesKey(row.key())) {
            output.visitRow(row);
        }
    }

    private void loadNextOverlay() throws IOException, InterruptedException {
        emitOverlayRows(null);
        overlay = new OutcomeOverlay(requireNonNull(overlay.getEndKey()), maxBytes);
        outcomes.readWrites(overlay::addWrite);
    }

    /** Moves the overlay's rows below {@code endKey}, or all if that is null, to the output. */
    private void emitOverlayRows(byte @Nullable [] endKey) throws IOException, InterruptedException {
        NavigableMap<byte[], byte[]> rows = overlay.getRows();
        while (!rows.isEmpty() && (endKey == null || Keys.ORDER.compare(rows.firstKey(), endKey) < 0)) {
            Map.Entry<byte[], byte[]> row = requireNonNull(rows.pollFirstEntry());
            output.visitRow(new Write.Put(row.getKey(), row.getValue()));
        }
    }
}
