package io.rondo.protocol.catchup;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.message.AppliedOutcomes;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.TokenOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the chunks of one copy. Half a chunk of changed rows opens a sorted file, so that the rows reach the
 * disk once. An outcome must be written after the rows that were read before it, and so waits for the open file.
 */
final class ChunkWriter {

    /** The size of the outcomes that wait for a file, in chunks. */
    private static final int MAX_DEFERRED_CHUNKS = 8;

    private static final int OUTCOME_OVERHEAD_BYTES = 128;

    private final Identity self;
    private final Settings settings;
    private final Outbox outbox;
    private final Observer observer;
    private final RowStore rowStore;
    private final ReplicaState state;
    private final RangeState range;
    private final BooleanSupplier continuationCheck;
    private final LongPredicate isCopiedLater;
    private final List<AppliedOutcomes> deferredOutcomes = new ArrayList<>();
    private long deferredBytes;

    private @Nullable RowFile file;
    private long fileBytes;
    /** Null unless an append to {@code file} is in progress. */
    private @Nullable Runnable afterAppend;

    /**
     * @param continuationCheck asked after every wait; if it returns false, the copy has ended
     * @param isCopiedLater whether the copy has yet to request all rows of a token
     */
    ChunkWriter(
            Identity self,
            Settings settings,
            Outbox outbox,
            Observer observer,
            RowStore rowStore,
            ReplicaState state,
            RangeState range,
            BooleanSupplier continuationCheck,
            LongPredicate isCopiedLater) {
        this.self = self;
        this.settings = settings;
        this.outbox = outbox;
        this.observer = observer;
        this.rowStore = rowStore;
        this.state = state;
        this.range = range;
        this.continuationCheck = continuationCheck;
        this.isCopiedLater = isCopiedLater;
    }

    boolean hasOpenFile() {
        return file != null;
    }

    /** Calls {@code onStored}, perhaps at once, when the next chunk may follow. The last chunk has no rows, and closes the file. */
    void store(CatchUpChunk chunk, RowCursor.Changes changes, Runnable onStored) {
        if (chunk.isSnapshot() && chunk.chunkIndex() == 0) {
            state.getCopyWriter().flushAbandonedCopy(range, guard(() -> writeChunk(chunk, changes, onStored)));
        } else {
            writeChunk(chunk, changes, onStored);
        }
    }

    private void writeChunk(CatchUpChunk chunk, RowCursor.Changes changes, Runnable onStored) {
        deferOutcomes(chunk);
        if (file == null) {
            storeOutcomes();
        }
        state.getCopyWriter().copyRows(changes.deletions());
        if (file == null && Write.countBytes(changes.puts()) < RowFile.getMinBytes(settings)) {
            state.getCopyWriter().copyRows(changes.puts());
            onStored.run();
        } else {
            appendRows(changes.puts(), chunk.status().blocks(), chunk.isLast(), onStored);
        }
    }

    void discardUnwritten() {
        if (file != null) {
            file.discard();
            afterAppend = null;
            file = null;
        }
        deferredOutcomes.clear();
        deferredBytes = 0;
    }

    private void deferOutcomes(CatchUpChunk chunk) {
        if (!chunk.applied().parts().isEmpty()) {
            deferredOutcomes.add(chunk.applied());
        }
        for (TokenOutcome part : chunk.applied().parts()) {
            deferredBytes += OUTCOME_OVERHEAD_BYTES + part.effect().countBytes();
        }
    }

    private void storeOutcomes() {
        deferredOutcomes.forEach(this::storeApplied);
        deferredOutcomes.clear();
        deferredBytes = 0;
    }

    /** A client of this node may still wait for the results, which the other replicas have evicted. */
    private void storeApplied(AppliedOutcomes applied) {
        state.getCopyWriter().copyApplied(range, applied, isCopiedLater);
        applied.unreplicated().forEach(outbox::deliverLocally);
        for (Outcome outcome : applied.toMessages()) {
            if (outcome.id().getNodeId() == self.getNodeId()
                    && !outcome.results().isEmpty()) {
                outbox.send(Address.ofCoordinator(outcome.id()), outcome);
            }
        }
    }

    private void appendRows(List<Write.Put> rows, @Nullable RowBlocks blocks, boolean isLast, Runnable onStored) {
        if (file == null) {
            file = rowStore.createFile();
            fileBytes = 0;
        }
        RowFile openFile = file;
        fileBytes += blocks == null ? Write.countBytes(rows) : blocks.countBytes();
        long chunkBytes = settings.chunkBytes();
        boolean isFull =
                fileBytes >= RowFile.getMaxBytes(settings) || deferredBytes >= MAX_DEFERRED_CHUNKS * chunkBytes;
        runAfterAppend(() -> {
            if (blocks != null) {
                openFile.appendBlocks(blocks, startAppend(openFile));
            } else if (!rows.isEmpty()) {
                openFile.append(rows, startAppend(openFile));
            }
            if (isFull || isLast) {
                runAfterAppend(() -> ingestFile(openFile, onStored));
            } else {
                onStored.run();
            }
        });
    }

    /** Returns the callback of an append, which overlaps the request for the next chunk. */
    private Runnable startAppend(RowFile openFile) {
        afterAppend = () -> {};
        return guard(() -> {
            Runnable nextStep = afterAppend;
            if (openFile.equals(file) && nextStep != null) {
                afterAppend = null;
                nextStep.run();
            }
        });
    }

    private void runAfterAppend(Runnable step) {
        if (afterAppend == null) {
            step.run();
        } else {
            afterAppend = step;
        }
    }

    private void ingestFile(RowFile fullFile, Runnable onStored) {
        Runnable onDurable = guard(() -> {
            observer.countEvent(Event.SNAPSHOT_FILE_INGESTED);
            storeOutcomes();
            onStored.run();
        });
        Runnable onFlushed = guard(() -> {
            file = null;
            state.getCopyWriter().ingestRows(range, fullFile, onDurable);
        });
        fullFile.finish(guard(() -> state.getCopyWriter().flushEarlierWrites(range, onFlushed)));
    }

    private Runnable guard(Runnable step) {
        return () -> {
            if (continuationCheck.getAsBoolean()) {
                step.run();
            }
        };
    }
}
