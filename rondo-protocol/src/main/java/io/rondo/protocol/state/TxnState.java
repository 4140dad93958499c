package io.rondo.protocol.state;

import static io.rondo.protocol.Invariants.checkState;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one engine knows of a transaction. It exists while the transaction has a {@link TokenEntry} here. A {@linkplain TxnId#isSliced sliced} transaction has a
 * separate state for each token.
 */
public final class TxnState {
    static final TokenEntry[] NO_ENTRIES = {};
    static final long UNDECIDED = Long.MAX_VALUE;

    final TxnId id;
    private TxnStatus status = TxnStatus.UNDECIDED;
    TokenEntry[] entries = NO_ENTRIES;

    @Nullable
    Definition definition;

    Ballot promised = Ballot.ZERO;

    @Nullable
    Acceptance accepted;

    long witnessedMicros;
    long decidedMicros = UNDECIDED;

    /** Present in the statuses {@code SYNCING_COMMIT} and {@code COMMITTED}. */
    @Nullable
    Commit commit;

    /** The order of an undecided transaction with an anchor. It is not journaled. */
    @Nullable
    Commit order;

    /** Present in the status {@code EXECUTED}. */
    private @Nullable StoreOutcome outcome;

    /** What {@link ReplicaIndexes} counts for the definition or the outcome. */
    long payloadBytes;

    boolean isDefinitionJournaled;
    long firstPosition = ReplicaState.NO_POSITION;

    TxnState(TxnId id) {
        this.id = id;
    }

    public TxnId getId() {
        return id;
    }

    /** In the order of their tokens. The caller must not modify the array. Later changes replace it. */
    public TokenEntry[] getEntries() {
        return entries;
    }

    public @Nullable TokenEntry findEntry(long token) {
        int index = searchEntries(token);
        return index < 0 ? null : entries[index];
    }

    /** Adds {@code entry}, whose token has none. */
    void addEntry(TokenEntry entry) {
        int index = -searchEntries(entry.token.token) - 1;
        TokenEntry[] extended = Arrays.copyOf(entries, entries.length + 1);
        System.arraycopy(entries, index, extended, index + 1, entries.length - index);
        extended[index] = entry;
        entries = extended;
    }

    void removeEntry(TokenEntry entry) {
        int index = searchEntries(entry.token.token);
        TokenEntry[] remaining = entries.length == 1 ? NO_ENTRIES : Arrays.copyOf(entries, entries.length - 1);
        System.arraycopy(entries, index + 1, remaining, index, remaining.length - index);
        entries = remaining;
    }

    /** As {@link Arrays#binarySearch}. */
    private int searchEntries(long token) {
        int low = 0;
        int high = entries.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long middleToken = entries[middle].token.token;
            if (middleToken == token) {
                return middle;
            } else if (middleToken < token) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return -low - 1;
    }

    /** The definition, if known, until the outcome is. */
    public @Nullable Definition getDefinition() {
        return definition;
    }

    /** The highest timestamp that this engine has seen for the transaction. */
    public long getWitnessedMicros() {
        return witnessedMicros;
    }

    public Ballot getPromised() {
        return promised;
    }

    public @Nullable Acceptance getAccepted() {
        return accepted;
    }

    /** The encoded outcome that this engine has accepted for an undecided transaction. */
    public byte @Nullable [] findAcceptedOutcome() {
        return accepted == null ? null : accepted.outcome();
    }

    public TxnStatus getStatus() {
        return status;
    }

    public boolean isDecided() {
        return status != TxnStatus.UNDECIDED && status != TxnStatus.SYNCING_COMMIT;
    }

    public boolean isInvalid() {
        return status == TxnStatus.INVALID;
    }

    public boolean isCommitted() {
        return status == TxnStatus.COMMITTED || hasOutcome();
    }

    /** The commit timestamp of a committed transaction. */
    public Timestamp getTimestamp() {
        return id.toTimestamp(decidedMicros);
    }

    /** The decision with its dependencies, while the transaction still has to be executed. */
    public @Nullable Commit getCommit() {
        return status == TxnStatus.COMMITTED ? commit : null;
    }

    /** The timestamp and dependencies with which a transaction with an anchor commits, unless it becomes invalid. */
    public @Nullable Commit getOrder() {
        return order;
    }

    /** Whether the engine knows no promise, acceptance or decision. */
    boolean hasOnlyVotes() {
        return status == TxnStatus.UNDECIDED && promised.isZero() && accepted == null;
    }

    public boolean hasUnsyncedCommit() {
        return status == TxnStatus.SYNCING_COMMIT;
    }

    /** Whether the transaction is known to have been executed. */
    public boolean hasOutcome() {
        return status == TxnStatus.EXECUTED || status == TxnStatus.REPLICATED;
    }

    /** The whole outcome of a transaction over several tokens, until it is known to be replicated. */
    public @Nullable StoreOutcome getUnreplicatedOutcome() {
        return outcome;
    }

    /** The whole outcome if it is unreplicated, and otherwise the parts that are not yet applied. */
    public List<Outcome> getStoredOutcomes() {
        if (status != TxnStatus.REPLICATED) {
            return outcome == null ? List.of() : List.of(outcome);
        }
        return Stream.of(entries)
                .map(TokenEntry::getOutcome)
                .filter(Objects::nonNull)
                .<Outcome>map(Apply::new)
                .toList();
    }

    public OutcomeReplicated createAnnouncement(long[] tokens) {
        checkState(status == TxnStatus.REPLICATED, "%s is announced as replicated", this);
        return new OutcomeReplicated(id, decidedMicros, tokens);
    }

    void markSyncingCommit(Commit decision) {
        advanceTo(TxnStatus.SYNCING_COMMIT);
        commit = decision;
    }

    /** Does nothing but check the timestamp if the outcome is known. */
    void markCommitted(Commit decision) {
        decide(hasOutcome() ? status : TxnStatus.COMMITTED, decision.micros());
        if (!hasOutcome()) {
            commit = decision;
            definition = decision.definition();
        }
    }

    /** Does nothing but check the timestamp if the outcome is known to be replicated. */
    void markExecuted(StoreOutcome whole) {
        decide(hasOutcome() ? status : TxnStatus.EXECUTED, whole.micros());
        outcome = status == TxnStatus.EXECUTED ? whole : null;
    }

    void markReplicated(long micros) {
        decide(TxnStatus.REPLICATED, micros);
        outcome = null;
    }

    void markInvalid() {
        decide(TxnStatus.INVALID, Acceptance.INVALID);
    }

    private void decide(TxnStatus next, long micros) {
        checkState(!isDecided() || decidedMicros == micros, "%s gets a second decision: %s", this, micros);
        advanceTo(next);
        decidedMicros = micros;
        accepted = null;
        order = null;
        commit = null;
        definition = null;
    }

    private void advanceTo(TxnStatus next) {
        checkState(status.canAdvanceTo(next), "%s cannot advance to %s", this, next);
        status = next;
    }

    @Override
    public String toString() {
        return id + " (" + status + (isCommitted() ? " at " + decidedMicros : "") + ")";
    }
}
