package io.rondo.protocol.state;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.txn.TokenOutcome;
import java.util.List;

/** Journals the state again, so that older records can be released. */
public final class CheckpointWriter {
    private final ReplicaIndexes indexes;
    private final JournalRecords records;
    private final Observer observer;

    CheckpointWriter(ReplicaIndexes indexes, JournalRecords records, Observer observer) {
        this.indexes = indexes;
        this.records = records;
        this.observer = observer;
    }

    /** Returns the position of the checkpoint's first record. */
    public long startCheckpoint() {
        return records.appendBoundary();
    }

    public void saveRange(RangeState range) {
        records.appendRange(range);
    }

    public void saveScrubCursor() {
        records.appendScrubCursor();
    }

    public void saveCrashVector() {
        records.appendCrashVector();
    }

    public void saveRecoveryBounds() {
        records.appendRecoveryBounds();
    }

    /** Journals again all but the applied outcome of each entry that needs a record below {@code position}. */
    public void relocateTransactions(RangeState range, long position) {
        for (TokenEntry entry : range.getEntries()) {
            if (entry.txn.firstPosition < position) {
                entry.txn.firstPosition = ReplicaState.NO_POSITION;
                entry.txn.isDefinitionJournaled = false;
                records.appendTransaction(entry.txn);
                observer.countEvent(Event.RECORD_RELOCATED);
            }
        }
        indexes.updateOldestPosition(range);
    }

    /** Journals again those of {@code outcomes}, read from this journal, that are still unevicted. */
    public void relocateApplied(RangeState range, List<TokenOutcome> outcomes) {
        for (TokenOutcome part : outcomes) {
            AppliedTxn txn = range.findApplied(part.id(), part.token());
            if (txn != null) {
                long position = records.appendRelocated(part, txn.hasVote());
                range.applied.put(new AppliedTxn(
                        txn.id(),
                        txn.token(),
                        txn.micros(),
                        position,
                        txn.hasVote() ? position : ReplicaState.NO_POSITION));
            }
        }
        indexes.updateOldestPosition(range);
    }
}
