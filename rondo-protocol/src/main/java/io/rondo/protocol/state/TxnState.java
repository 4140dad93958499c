package io.rondo.protocol.state;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one engine knows of a transaction. It exists while the transaction has an {@link Entry} here.
 *
 * <p>Its status only advances: undecided (with any promise and acceptance), then either invalid or committed. A committed
 * transaction holds its {@code Commit} until the outcome is known, and its outcome until that is replicated.
 */
public final class TxnState {
    static final Entry[] NO_ENTRIES = {};
    static final long UNDECIDED = Long.MAX_VALUE;

    final TxnId id;
    Entry[] entries = NO_ENTRIES;

    @Nullable
    Definition definition;

    @Nullable
    TxnState nextInChain;

    Ballot promised = Ballot.ZERO;

    @Nullable
    Acceptance accepted;

    long witnessedMicros;
    long decidedMicros = UNDECIDED;

    @Nullable
    Commit commit;
    /** A quorum fast-path commit whose record is not yet synced. Nothing about it may be revealed. */
    @Nullable
    Commit unsyncedCommit;

    @Nullable
    Apply outcome;

    boolean hasOutcome;
    boolean isDefinitionJournaled;
    long firstPosition = ReplicaState.NO_POSITION;

    TxnState(TxnId id) {
        // The copy is allocated next to this object, which saves a cache miss in each later lookup, barrier and
        // eviction.
        this.id = new TxnId(id.micros(), id.origin(), id.sequence());
    }

    public TxnId getId() {
        return id;
    }

    public int getEntryCount() {
        return entries.length;
    }

    public Entry getEntry(int index) {
        return entries[index];
    }

    public @Nullable Entry findEntry(long token) {
        for (Entry entry : entries) {
            if (entry.token.token == token) {
                return entry;
            }
        }
        return null;
    }

    /** The definition, if known, until the outcome is. */
    public @Nullable Definition getDefinition() {
        return definition;
    }

    public Ballot getPromised() {
        return promised;
    }

    public @Nullable Acceptance getAccepted() {
        return accepted;
    }

    public boolean isDecided() {
        return decidedMicros != UNDECIDED;
    }

    public boolean isInvalid() {
        return decidedMicros == Acceptance.INVALID;
    }

    public boolean isCommitted() {
        return isDecided() && !isInvalid();
    }

    /** The commit timestamp of a committed transaction. */
    public Timestamp getTimestamp() {
        return id.toTimestamp(decidedMicros);
    }

    /** The decision with its dependencies, while the transaction still has to be executed. */
    public @Nullable Commit getCommit() {
        return commit;
    }

    public boolean hasUnsyncedCommit() {
        return unsyncedCommit != null;
    }

    /** Whether the transaction is known to have been executed. */
    public boolean hasOutcome() {
        return hasOutcome;
    }

    /** The whole outcome of a transaction over several tokens, until it is known to be replicated. */
    public @Nullable Apply getUnreplicatedOutcome() {
        return outcome;
    }

    /** The whole outcome if it is held, and otherwise the parts that are not yet applied. */
    public List<Apply> getStoredOutcomes() {
        if (!hasOutcome || outcome != null) {
            return outcome == null ? List.of() : List.of(outcome);
        }
        return Stream.of(entries)
                .<Apply>mapMulti((entry, parts) -> {
                    if (entry.outcome != null) {
                        parts.accept(entry.outcome);
                    }
                })
                .toList();
    }
}
