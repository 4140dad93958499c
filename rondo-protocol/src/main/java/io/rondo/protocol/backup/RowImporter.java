package io.rondo.protocol.backup;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.DiskSpaceGuard;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.History;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of a cluster restore at one replica, without a transaction. No client can read or write during such a restore.
 *
 * <p>The caller starts an import at every replica of a range, gives each the same rows, and waits until all have stored them. Only then does it
 * ask each whether its import {@linkplain RangeImport#isComplete is still valid}. If all are, no replica has taken rows from one that lacked some, and every
 * later copy has a complete source. Otherwise the caller commits the same rows with {@link RestoreCommand}, which makes the replicas equal.
 */
public final class RowImporter {
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final DiskSpaceGuard diskSpaceGuard;
    private final RowStore rowStore;
    private final LongSupplier schemaFence;
    private final ReplicaState state;

    public RowImporter(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Outbox outbox,
            DiskSpaceGuard diskSpaceGuard,
            RowStore rowStore,
            LongSupplier schemaFence,
            ReplicaState state) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.diskSpaceGuard = diskSpaceGuard;
        this.rowStore = rowStore;
        this.schemaFence = schemaFence;
        this.state = state;
    }

    /** Invalidates earlier imports of the range. Returns null unless this engine holds it in {@code epoch}, it does not move, and the restore is not fenced. */
    public @Nullable RangeImport startImport(int rangeIndex, int epoch) {
        RangeState range = state.findRange(rangeIndex);
        if (range == null || !acceptsRows(range, epoch)) {
            return null;
        }
        state.getCopyWriter().startCopy(range);
        return new RangeImport(range, epoch);
    }

    /** Neither the archive's log nor a backup's outcomes would have imported rows. */
    private boolean acceptsRows(RangeState range, int epoch) {
        int index = range.getIndex();
        return ring.getEpoch() == epoch
                && ring.getPlacement(index).phase() == Placement.Phase.STABLE
                && ring.getArchiveEpoch() == ArchiveConfig.NO_EPOCH
                && range.getHistory().getPinnedMicros() == History.NOT_PINNED
                && schemaFence.getAsLong() <= RestoreCommand.SCHEMA_VERSION
                && range.isCurrent()
                && diskSpaceGuard.mayStoreRows(ring.getShards(index))
                && !state.getDamage()
                        .intersects(
                                ring.getRanges().getStartKey(index),
                                ring.getRanges().getEndKey(index));
    }

    /** The import of one range. Call its methods on the engine's loop. Once it is invalid, it stores nothing, but still runs its callbacks. */
    public final class RangeImport {
        private final RangeState range;
        private final int epoch;
        private final int copyCount;
        private final long appliedBoundMicros;
        private final long replacedPosition;
        private @Nullable RowFile file;
        private long fileBytes;

        /** The calls of {@link #appendRows} whose rows are not written yet, and the files that are not ingested yet. */
        private int pendingStepCount;

        private @Nullable Runnable afterSteps;
        private boolean isDurable;
        private boolean isCancelled;

        private RangeImport(RangeState range, int epoch) {
            this.range = range;
            this.epoch = epoch;
            this.copyCount = range.getCopyCount();
            this.appliedBoundMicros = range.getAppliedBoundMicros();
            this.replacedPosition = state.getCopyWriter().getReplacedPosition(range);
        }

        /** Whether this import has stored all its rows so far, and no copy, repair or transaction has changed the range since its start. */
        public boolean isValid() {
            isCancelled |= !acceptsRows(range, epoch)
                    || range.getCopyCount() != copyCount
                    || range.getAppliedBoundMicros() != appliedBoundMicros
                    || state.getCopyWriter().getReplacedPosition(range) != replacedPosition;
            return !isCancelled;
        }

        /** Whether all rows are durable, and the import is still valid. */
        public boolean isComplete() {
            return isDurable && isValid();
        }

        /** Adds rows in ascending order. The next call must wait for {@code onWritten}. */
        public void appendRows(List<Write.Put> rows, boolean isLast, Runnable onWritten) {
            pendingStepCount++;
            writeRows(rows, isLast, () -> {
                onStepEnded();
                onWritten.run();
            });
        }

        private void writeRows(List<Write.Put> rows, boolean isLast, Runnable onWritten) {
            if (!isValid()) {
                cancelImport();
                onWritten.run();
            } else if (rows.isEmpty()) {
                closeFileIfDue(isLast);
                onWritten.run();
            } else if (rowStore.isBacklogged()) {
                scheduler.schedule(settings.minRetryMicros(), () -> writeRows(rows, isLast, onWritten));
            } else if (file == null && isLast && Write.countBytes(rows) < RowFile.getMinBytes(settings)) {
                state.getCopyWriter().copyRows(rows);
                onWritten.run();
            } else {
                file = file == null ? rowStore.createFile() : file;
                fileBytes += Write.countBytes(rows);
                file.append(rows, () -> {
                    closeFileIfDue(isLast);
                    onWritten.run();
                });
            }
        }

        /** Call once, after the last call of {@link #appendRows}. */
        public void runWhenDurable(Runnable onDurable) {
            afterSteps = () -> {
                isDurable = file == null;
                onDurable.run();
            };
            reportIfDurable();
        }

        public void cancelImport() {
            isCancelled = true;
            if (file != null) {
                file.discard();
                file = null;
            }
        }

        private void closeFileIfDue(boolean isLast) {
            RowFile fullFile = file;
            if (fullFile != null && (isLast || fileBytes >= RowFile.getMaxBytes(settings))) {
                file = null;
                fileBytes = 0;
                pendingStepCount++;
                fullFile.finish(guardStep(
                        fullFile,
                        () -> state.getCopyWriter()
                                .flushEarlierWrites(
                                        range,
                                        guardStep(
                                                fullFile,
                                                () -> state.getCopyWriter()
                                                        .ingestRows(range, fullFile, this::onStepEnded)))));
            }
        }

        private Runnable guardStep(RowFile fullFile, Runnable step) {
            return () -> {
                if (isValid()) {
                    step.run();
                } else {
                    fullFile.discard();
                    onStepEnded();
                }
            };
        }

        private void onStepEnded() {
            pendingStepCount--;
            reportIfDurable();
        }

        private void reportIfDurable() {
            if (pendingStepCount == 0 && afterSteps != null) {
                outbox.runAfterSync(afterSteps);
            }
        }
    }
}
