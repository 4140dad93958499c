package io.rondo.protocol.catchup;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.message.AppliedOutcomes;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.TokenOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the chunks of one copy. A snapshot of more than one chunk goes into sorted files, so that its rows reach the
 * disk once. An outcome must be written after the rows that were read before it, and so waits for the open file.
 */
final class ChunkWriter {
    private static final int MAX_CHUNKS_PER_FILE = 1024;
    /** The size of the outcomes that wait for a file, in chunks. */
    private static final int MAX_DEFERRED_CHUNKS = 8;

    private static final int OUTCOME_OVERHEAD_BYTES = 128;

    private final Context context;
    private final ReplicaState state;
    private final RangeState range;
    private final BooleanSupplier continuationCheck;
    private final List<AppliedOutcomes> deferredOutcomes = new ArrayList<>();
    private long deferredBytes;
    private boolean usesFiles;
    private @Nullable RowFile file;
    private int fileChunkCount;

    /** @param continuationCheck asked after every wait; if it returns false, the copy has ended */
    ChunkWriter(Context context, ReplicaState state, RangeState range, BooleanSupplier continuationCheck) {
        this.context = context;
        this.state = state;
        this.range = range;
        this.continuationCheck = continuationCheck;
    }

    /** Calls {@code onStored}, perhaps at once, when the next chunk may follow. A chunk without rows leaves no file open. */
    void store(CatchUpChunk chunk, Runnable onStored) {
        if (chunk.chunkIndex() == 0) {
            usesFiles = Write.countBytes(chunk.rows()) >= context.getSettings().chunkBytes();
            state.startCopy(range, chunk.isSnapshot(), usesFiles);
        }
        deferOutcomes(chunk);
        if (usesFiles && !chunk.rows().isEmpty()) {
            appendRows(chunk.rows(), onStored);
        } else if (file != null) {
            ingestFile(file, onStored);
        } else {
            storeOutcomes();
            if (!chunk.rows().isEmpty()) {
                state.copyRows(chunk.rows());
            }
            onStored.run();
        }
    }

    void discardFile() {
        if (file != null) {
            file.discard();
            file = null;
        }
    }

    private void deferOutcomes(CatchUpChunk chunk) {
        deferredOutcomes.add(chunk.applied());
        for (TokenOutcome part : chunk.applied().parts()) {
            deferredBytes +=
                    OUTCOME_OVERHEAD_BYTES + Write.countBytes(part.effect().writes());
        }
    }

    private void storeOutcomes() {
        deferredOutcomes.forEach(this::storeApplied);
        deferredOutcomes.clear();
        deferredBytes = 0;
    }

    /** A client of this node may still wait for the results, which the other replicas have evicted. */
    private void storeApplied(AppliedOutcomes applied) {
        state.copyApplied(range, applied);
        applied.unreplicated().forEach(context::deliverLocally);
        for (Outcome outcome : applied.toMessages()) {
            if (outcome.id().getNodeId() == context.getNodeId()
                    && !outcome.results().isEmpty()) {
                context.getOutbox().send(Address.ofCoordinator(outcome.id()), outcome);
            }
        }
    }

    private void appendRows(List<Write.Put> rows, Runnable onStored) {
        if (file == null) {
            file = context.getHost().rowStore().createFile();
            fileChunkCount = 0;
        }
        RowFile openFile = file;
        boolean isFull = ++fileChunkCount == MAX_CHUNKS_PER_FILE
                || deferredBytes
                        >= (long) MAX_DEFERRED_CHUNKS * context.getSettings().chunkBytes();
        openFile.append(rows, guard(isFull ? () -> ingestFile(openFile, onStored) : onStored));
    }

    private void ingestFile(RowFile fullFile, Runnable onStored) {
        Runnable onDurable = guard(() -> {
            context.count(Event.SNAPSHOT_FILE_INGESTED);
            storeOutcomes();
            onStored.run();
        });
        Runnable onErasureFlushed = guard(() -> {
            file = null;
            state.ingestRows(range, fullFile, onDurable);
        });
        fullFile.finish(guard(() -> state.flushErasure(range, onErasureFlushed)));
    }

    private Runnable guard(Runnable step) {
        return () -> {
            if (continuationCheck.getAsBoolean()) {
                step.run();
            }
        };
    }
}
