package io.rondo.protocol.barrier;

import io.rondo.protocol.Settings;
import io.rondo.protocol.catchup.CatchUpSource;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.state.AppliedTxn;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import java.util.ArrayDeque;

/**
 * Bounds the journal. A checkpoint writes every range's state again, and releases the records that neither a transaction
 * in memory nor a lagging replica needs. Past the history limit, lagging replicas are left to snapshots, and transactions
 * that are still in memory are written again.
 */
public final class Checkpointer {
    /** A range's changed tokens travel in one message. */
    private static final int MAX_CHANGED_TOKENS = 1 << 19;

    /** A token takes 11 to 21 bytes, so all together take at most two thirds as much heap as the transactions may. */
    private static final int STATE_BYTES_PER_CHANGED_TOKEN = 32;

    private record Mark(long nodeBytes, long position) {}

    private final Identity self;
    private final Settings settings;
    private final Outbox outbox;
    private final Observer observer;
    private final Journal journal;
    private final ReplicaState state;
    private final CatchUpSource catchUpSource;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private long dueNodeBytes = Long.MIN_VALUE;
    private long limitPosition;
    private long checkpointPosition;
    private long releasedPosition;
    private boolean hasRelocated;

    public Checkpointer(
            Identity self,
            Settings settings,
            Outbox outbox,
            Observer observer,
            Journal journal,
            ReplicaState state,
            CatchUpSource catchUpSource) {
        this.self = self;
        this.settings = settings;
        this.outbox = outbox;
        this.observer = observer;
        this.journal = journal;
        this.state = state;
        this.catchUpSource = catchUpSource;
    }

    /** An idle engine also releases what its last checkpoint had to retain, because its journal may not grow again. */
    public void checkpointIfDue(boolean isIdle) {
        long nodeBytes = journal.getNodeBytes();
        if (nodeBytes < dueNodeBytes && !(isIdle && (hasRelocated || findNeededPosition() > releasedPosition))) {
            return;
        }
        observer.countEvent(Event.CHECKPOINT);
        checkpointPosition = state.getCheckpointWriter().startCheckpoint();
        long startBytes = journal.getAppendedBytes() - (journal.getEndPosition() - checkpointPosition);
        advanceLimit(new Mark(nodeBytes, checkpointPosition));
        catchUpSource.trimSessions(limitPosition);
        hasRelocated = false;
        dueNodeBytes = nodeBytes + settings.checkpointBytes();
        for (RangeState range : state.getRanges()) {
            boolean keepsPinned =
                    journal.hasSpace() && range.getHistory().isFollowedByBackup(state.getCurrentMicros(range));
            range.getHistory().forgetRecordsBelow(limitPosition, keepsPinned);
            if (range.getHistory().getChangedTokenCount() > getMaxChangedTokenCount()) {
                range.getHistory().forgetChangedTokens();
            }
            if (range.getOldestPosition() < limitPosition) {
                hasRelocated = true;
                state.getCheckpointWriter().relocateTransactions(range, limitPosition);
                relocateApplied(range);
            }
            state.getCheckpointWriter().saveRange(range);
        }
        state.getArchiveBacklog().saveCheckpoint(limitPosition);
        state.getCheckpointWriter().saveRecoveryBounds();
        state.getCheckpointWriter().saveCrashVector();
        state.getCheckpointWriter().saveScrubCursor();
        excludeOwnWrites(startBytes);
        long neededPosition = findNeededPosition();
        releasedPosition = neededPosition;
        outbox.runAfterSync(() -> journal.release(neededPosition));
    }

    /** The first record that a replay from the last checkpoint, a copy in progress, the archive or a lagging replica needs. */
    private long findNeededPosition() {
        long position = Math.min(checkpointPosition, catchUpSource.getOldestPosition());
        position = Math.min(position, state.getArchiveBacklog().getOldestPosition());
        for (RangeState range : state.getRanges()) {
            position = Math.min(
                    position,
                    Math.min(range.getOldestPosition(), range.getHistory().getOldestPosition()));
        }
        return position;
    }

    private long getMaxChangedTokenCount() {
        return Math.min(
                MAX_CHANGED_TOKENS,
                settings.maxStateBytes()
                        / STATE_BYTES_PER_CHANGED_TOKEN
                        / state.getRanges().size());
    }

    private void advanceLimit(Mark newest) {
        long historyBytes = settings.historyBytes();
        marks.add(newest);
        limitPosition = Math.max(limitPosition, newest.position() - historyBytes);
        while (!marks.isEmpty() && marks.element().nodeBytes() < newest.nodeBytes() - historyBytes) {
            limitPosition = Math.max(limitPosition, marks.remove().position());
        }
    }

    private void relocateApplied(RangeState range) {
        long[] positions = range.findApplied(txn -> txn.getFirstPosition() < limitPosition).stream()
                .mapToLong(AppliedTxn::position)
                .toArray();
        state.readParts(positions, outcomes -> {
            long startBytes = journal.getAppendedBytes();
            state.getCheckpointWriter().relocateApplied(range, outcomes);
            excludeOwnWrites(startBytes);
            if (outcomes.size() < positions.length) {
                relocateApplied(range);
            }
        });
    }

    /** Keeps the checkpoints of the node's engines from triggering each other without end. */
    private void excludeOwnWrites(long startBytes) {
        dueNodeBytes += 2 * (journal.getAppendedBytes() - startBytes) * self.getLoopCount();
    }
}
