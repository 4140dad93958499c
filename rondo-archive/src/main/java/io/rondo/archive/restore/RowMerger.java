package io.rondo.archive.restore;

import io.rondo.archive.format.WriteSource;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.util.Map;

/** Applies outcomes to rows in bounded memory. */
public final class RowMerger {
    private RowMerger() {}

    /**
     * Passes each resulting row to {@code output} once, as a put. It reads both sources once for each interval of keys whose outcomes
     * fit {@code maxBytes}.
     */
    public static void mergeRows(WriteSource rows, WriteSource outcomes, long maxBytes, RowVisitor output)
            throws IOException, InterruptedException {
        byte[] startKey = new byte[0];
        while (startKey != null) {
            OutcomeOverlay overlay = new OutcomeOverlay(startKey, maxBytes);
            outcomes.readWrites(overlay::addWrite);
            rows.readWrites(write -> {
                if (write instanceof Write.Put row
                        && overlay.coversKey(row.key())
                        && !overlay.supersedesKey(row.key())) {
                    output.visitRow(row);
                }
            });
            for (Map.Entry<byte[], byte[]> row : overlay.getRows().entrySet()) {
                output.visitRow(new Write.Put(row.getKey(), row.getValue()));
            }
            startKey = overlay.getEndKey();
        }
    }
}
