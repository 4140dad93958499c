package io.rondo.server.restore;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.backup.RowImporter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.BlockingCalls;
import io.rondo.server.backup.RowSink;
import io.rondo.server.routing.EngineGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Distributes ascending rows to the {@linkplain RowImporter imports} of some ranges of this node. Its methods block, and one thread at a time may add rows. */
final class NodeImport implements RowSink {
    private static final int BATCH_BYTES = 512 << 10;

    /** The heap of a row besides its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final EngineGroup engines;
    private final Ranges ranges;
    private final Map<Integer, RowImporter.RangeImport> importsByRange = new ConcurrentHashMap<>();
    private CompletableFuture<Boolean> lastAppend = CompletableFuture.completedFuture(true);
    private List<Write.Put> batch = new ArrayList<>();
    private long batchBytes;
    private int currentRange = -1;
    private boolean isCurrentRangeHeld;

    /** Null after the last row. A key out of order would make the row store fail. */
    private byte @Nullable [] lastKey = new byte[0];

    NodeImport(EngineGroup engines, Ranges ranges, ImportRequest request) throws IOException {
        this.engines = engines;
        this.ranges = ranges;
        awaitValid(request.ranges().stream()
                .map(range -> {
                    CompletableFuture<Boolean> isStarted = new CompletableFuture<>();
                    engines.runOnOwner(
                            range,
                            engine -> isStarted.complete(importsByRange.computeIfAbsent(
                                            range, _ -> engine.getRowImporter().startImport(range, request.epoch()))
                                    != null));
                    return isStarted;
                })
                .toList());
    }

    /** Ignores the rows of other ranges. */
    @Override
    public void addRow(Write.Put row) throws IOException {
        if (lastKey == null || Keys.ORDER.compare(lastKey, row.key()) >= 0) {
            throw new IOException("the keys of an import must ascend, and precede its end");
        }
        lastKey = row.key();
        int range = ranges.getRange(Keys.getToken(row.key()));
        if (range != currentRange) {
            sendBatch(true);
            currentRange = range;
            isCurrentRangeHeld = importsByRange.containsKey(range);
        } else if (batchBytes >= BATCH_BYTES) {
            sendBatch(false);
        }
        if (isCurrentRangeHeld) {
            batch.add(row);
            batchBytes += ROW_OVERHEAD_BYTES + row.key().length + row.value().length;
        }
    }

    @Override
    public void flushRows() throws IOException {
        sendBatch(true);
        isCurrentRangeHeld = false;
        lastKey = null;
        awaitValid(importsByRange.keySet().stream()
                .map(range -> startStep(range, RowImporter.RangeImport::runWhenDurable))
                .toList());
    }

    void checkCompleteness() throws IOException {
        awaitValid(importsByRange.entrySet().stream()
                .map(entry -> {
                    CompletableFuture<Boolean> isComplete = new CompletableFuture<>();
                    engines.runOnOwner(
                            entry.getKey(),
                            _ -> isComplete.complete(entry.getValue().isComplete()));
                    return isComplete;
                })
                .toList());
    }

    void cancelImports() {
        importsByRange.forEach((range, rangeImport) -> engines.runOnOwner(range, _ -> rangeImport.cancelImport()));
    }

    /** One batch is written while the next one is collected. */
    private void sendBatch(boolean isLast) throws IOException {
        if (isCurrentRangeHeld) {
            List<Write.Put> rows = batch;
            awaitValid(List.of(lastAppend));
            lastAppend = startStep(
                    currentRange, (rangeImport, onWritten) -> rangeImport.appendRows(rows, isLast, onWritten));
            batch = new ArrayList<>(rows.size());
            batchBytes = 0;
        }
    }

    /** The result tells whether the import is valid after {@code step}. */
    private CompletableFuture<Boolean> startStep(int range, BiConsumer<RowImporter.RangeImport, Runnable> step) {
        RowImporter.RangeImport rangeImport = requireNonNull(importsByRange.get(range));
        CompletableFuture<Boolean> isValid = new CompletableFuture<>();
        engines.runOnOwner(range, _ -> step.accept(rangeImport, () -> isValid.complete(rangeImport.isValid())));
        return isValid;
    }

    private static void awaitValid(List<CompletableFuture<Boolean>> results) throws IOException {
        for (CompletableFuture<Boolean> isValid : results) {
            if (!BlockingCalls.awaitResult(isValid)) {
                throw new IOException(
                        "the node lags, lacks disk space, or has damaged rows; or the ring has changed; or an archive or a backup is running");
            }
        }
    }
}
