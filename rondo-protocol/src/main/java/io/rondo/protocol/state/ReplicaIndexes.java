package io.rondo.protocol.state;

import static io.rondo.protocol.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.CrashVector;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The indexes of an engine's ranges, tokens and transactions, and the changes to them that replay also makes. */
final class ReplicaIndexes {
    /** An entry with its transaction, its token and its references in a barrier. */
    private static final int ENTRY_BYTES = 512;
    /** The same for an {@link AppliedTxn}. */
    private static final int APPLIED_BYTES = 256;

    final Ranges ranges;
    final @Nullable RangeState[] rangesByIndex;
    /** By range index, the journal position up to which writes must be flushed before a file is ingested, or 0. */
    final long[] earlierWritePositions;

    final List<RangeState> heldRanges = new ArrayList<>();

    /** By {@link TxnRef#createStateKey}. */
    final Map<Object, TxnState> txns = new HashMap<>();

    final TokenTable tokens = new TokenTable();
    final RecoveryBounds recoveryBounds = new RecoveryBounds();
    final UnsealedIndex unsealed = new UnsealedIndex();
    ScrubCursor scrubCursor = ScrubCursor.createAtStart(0);
    CrashVector crashVector = CrashVector.EMPTY;

    /** By node ID, the highest incarnation of a notice in any range. Most votes then need no visit to the notices. */
    private final Int2IntMap highestNoticeIncarnations = new Int2IntOpenHashMap();

    /** The total size of the ranges' {@link AppliedLog}s. */
    int appliedCount;
    /**
     * The estimated heap of all entries. A payload counts until it is applied or evicted, because only those steps are
     * journaled, and a replay would hold it that long.
     */
    private long entryBytes;

    ReplicaIndexes(Ranges ranges) {
        this.ranges = ranges;
        this.rangesByIndex = new RangeState[ranges.getCount()];
        this.earlierWritePositions = new long[ranges.getCount()];
    }

    long getStateBytes() {
        return entryBytes + (long) APPLIED_BYTES * appliedCount;
    }

    RangeState getOrCreateRange(int index) {
        RangeState range = rangesByIndex[index];
        if (range == null) {
            range = new RangeState(index);
            rangesByIndex[index] = range;
            heldRanges.add(range);
        }
        return range;
    }

    @Nullable
    TxnState findTxn(TxnId id, long token) {
        return txns.get(TxnRef.createStateKey(id, token));
    }

    @Nullable
    TokenEntry findEntry(TxnId id, long token) {
        TxnState txn = findTxn(id, token);
        return txn == null ? null : txn.findEntry(token);
    }

    /** Most transactions are above their token's frontier, which spares the {@link AppliedLog} its index. */
    boolean hasApplied(RangeState range, TxnId id, long token) {
        return id.micros() < range.appliedBoundMicros
                && id.micros() <= tokens.getLastAppliedMicros(token)
                && range.applied.contains(id, token);
    }

    TokenEntry getOrCreateEntry(RangeState range, TxnId id, long token) {
        TxnState txn = findTxn(id, token);
        if (txn == null) {
            txn = new TxnState(id);
            txns.put(TxnRef.createStateKey(id, token), txn);
        }
        TokenEntry entry = txn.findEntry(token);
        if (entry != null) {
            return entry;
        }
        TokenState tokenState = tokens.getOrCreateState(range, token);
        entry = new TokenEntry(txn, tokenState);
        entry.isApplied = hasApplied(range, id, token);
        txn.addEntry(entry);
        range.addEntry(entry);
        range.oldestPosition = Math.min(range.oldestPosition, txn.firstPosition);
        tokenState.entryCount++;
        entryBytes += ENTRY_BYTES;
        if (!txn.isInvalid() && !entry.isApplied) {
            entry.nextPending = tokenState.firstPending;
            tokenState.firstPending = entry;
            range.pendingCount++;
        }
        txn.witnessedMicros = Math.max(txn.witnessedMicros, id.micros());
        raiseHighest(tokenState, txn.witnessedMicros);
        return entry;
    }

    void putNotice(RangeState range, Notice notice) {
        range.notices.removeIf(other -> other.nodeId() == notice.nodeId());
        range.notices.add(notice);
        highestNoticeIncarnations.mergeInt(notice.nodeId(), notice.incarnation(), Math::max);
    }

    boolean isSuperseded(RangeState range, TxnId id) {
        if (id.getIncarnation() >= highestNoticeIncarnations.get(id.getNodeId())) {
            return false;
        }
        Notice notice = range.findNotice(id.getNodeId());
        return notice != null && notice.supersedes(id);
    }

    void witnessTimestamp(TxnState txn, long micros) {
        if (micros > txn.witnessedMicros) {
            txn.witnessedMicros = micros;
            for (TokenEntry entry : txn.entries) {
                raiseHighest(entry.token, micros);
            }
        }
    }

    void promise(TxnState txn, Ballot ballot) {
        txn.promised = ballot;
        if (!ballot.isZero()) {
            recoveryBounds.add(txn.id);
        }
    }

    void setDefinition(TxnState txn, Definition definition) {
        txn.definition = txn.id.isSliced() ? definition.selectToken(txn.entries[0].token.token) : definition;
        raisePayloadBytes(txn, txn.definition.countBytes());
    }

    void learnInvalidation(TxnState txn) {
        txn.markInvalid();
        for (TokenEntry entry : txn.entries) {
            entry.token.removePending(entry);
        }
    }

    void accept(TxnState txn, Acceptance value) {
        txn.accepted = value;
        raisePayloadBytes(txn, value.countOutcomeBytes());
        witnessTimestamp(txn, value.micros());
    }

    void learnCommit(TxnState txn, Commit commit) {
        if (commit.definition().hasAnchor()) {
            learnOrder(txn, commit);
            return;
        }
        txn.markCommitted(commit);
        raisePayloadBytes(txn, txn.hasOutcome() ? 0 : commit.definition().countBytes());
        witnessTimestamp(txn, commit.micros());
    }

    private void learnOrder(TxnState txn, Commit order) {
        if (!txn.isDecided()) {
            txn.order = order;
            setDefinition(txn, order.definition());
            witnessTimestamp(txn, order.micros());
        }
    }

    /** Returns whether an entry of {@code txn} has received its part. */
    boolean learnOutcome(TxnState txn, Outcome outcome) {
        switch (outcome) {
            case StoreOutcome whole -> {
                txn.markExecuted(whole);
                raisePayloadBytes(txn, whole.countBytes());
            }
            case Apply _, OutcomeReplicated _ -> txn.markReplicated(outcome.micros());
        }
        witnessTimestamp(txn, outcome.micros());
        boolean hasNewPart = false;
        for (TokenEntry entry : txn.entries) {
            if (!entry.isApplied() && entry.outcome == null) {
                entry.outcome = outcome.findPart(entry.token.token);
                if (entry.outcome != null) {
                    hasNewPart = true;
                    // An outcome that waits for a copy keeps no delta, which the memory estimate does not count.
                    entry.outcomeDelta =
                            outcome instanceof Apply apply && entry.token.range.isCurrent() ? apply.delta() : null;
                    raisePayloadBytes(txn, entry.outcome.effect().countBytes());
                }
            }
        }
        removeFinishedEntries(txn);
        return hasNewPart;
    }

    /**
     * Marks {@code part} as applied by a replay or a copy, in both of which an unreplicated outcome comes with its parts. A
     * transaction below the watermark gets no new entry.
     */
    void markApplied(RangeState range, TokenOutcome part, long position) {
        range.appliedBoundMicros = Math.max(range.appliedBoundMicros, part.micros() + 1);
        if (part.micros() < range.getWatermarkMicros(part.token()) && findEntry(part.id(), part.token()) == null) {
            return;
        }
        TokenEntry entry = getOrCreateEntry(range, part.id(), part.token());
        if (!entry.txn.hasOutcome()) {
            entry.txn.markReplicated(part.micros());
            witnessTimestamp(entry.txn, part.micros());
        }
        markApplied(entry, part.getTimestamp(), position);
    }

    void markApplied(TokenEntry entry, Timestamp timestamp, long position) {
        TxnState txn = entry.txn;
        TokenState token = entry.token;
        RangeState range = token.range;
        checkState(txn.decidedMicros == timestamp.micros(), "%s is applied at %s", txn, timestamp.micros());
        if (entry.isApplied) {
            AppliedTxn earlier = requireNonNull(range.findApplied(txn.id, token.token));
            checkState(
                    earlier.micros() == timestamp.micros(), "%s is applied again at %s", earlier, timestamp.micros());
            range.applied.put(
                    new AppliedTxn(txn.id, token.token, timestamp.micros(), position, earlier.votePosition()));
        } else {
            long votePosition = entry.voteMicros == TokenEntry.NO_VOTE ? ReplicaState.NO_POSITION : txn.firstPosition;
            range.applied.append(new AppliedTxn(txn.id, token.token, timestamp.micros(), position, votePosition));
            appliedCount++;
        }
        entry.outcome = null;
        entry.isApplied = true;
        token.removePending(entry);
        token.raiseLastApplied(timestamp);
        tokens.raiseLastApplied(token.token, timestamp);
        range.appliedBoundMicros = Math.max(range.appliedBoundMicros, timestamp.micros() + 1);
        range.oldestPosition = Math.min(range.oldestPosition, position);
        if (txn.getStatus() == TxnStatus.REPLICATED) {
            removeEntry(entry);
        }
    }

    /** Notes that the record at {@code position} shows this replica's vote on {@code id}, if that is applied to {@code token}. */
    void setVotePosition(RangeState range, TxnId id, long token, long position) {
        AppliedTxn txn = range.findApplied(id, token);
        if (txn != null) {
            range.applied.put(new AppliedTxn(id, token, txn.micros(), txn.position(), position));
        }
    }

    /** Leaves the applied entries of a replicated transaction to the {@link AppliedLog}. */
    void removeFinishedEntries(TxnState txn) {
        for (TokenEntry entry : txn.entries) {
            if (entry.isApplied && txn.getStatus() == TxnStatus.REPLICATED) {
                removeEntry(entry);
            }
        }
    }

    void setFirstPosition(TxnState txn, long position) {
        txn.firstPosition = position;
        for (TokenEntry entry : txn.entries) {
            entry.token.range.oldestPosition = Math.min(entry.token.range.oldestPosition, position);
        }
    }

    /** Raises the watermark and evicts what is below it. An applied transaction stays until its commit timestamp is. */
    void evictBelow(RangeState range, Bound watermark) {
        if (range.getWatermark().covers(watermark)) {
            return;
        }
        range.setWatermark(Bound.max(range.getWatermark(), watermark));
        range.fenceMicros = Math.max(range.fenceMicros, watermark.getHighestMicros());
        unsealed.addEvicted(range);
        History history = range.history;
        if (history.getFloorMicros() < watermark.getHighestMicros()) {
            range.findApplied(txn -> txn.micros() >= history.getFloorMicros()
                            && txn.micros() < range.getWatermarkMicros(txn.token()))
                    .forEach(txn -> history.add(txn.micros(), txn.position(), txn.token()));
        }
        if (!range.isCurrent()) {
            history.forgetChangedTokens();
        } else if (history.getChangedTokenCount() > 0) {
            range.applied.forEachToken(history::addChangedToken);
        }
        removeBelow(range, range.getWatermark());
    }

    /** Evicts the entries that {@code range} has kept below its watermark until {@code complete} settled them. */
    void setComplete(RangeState range, Bound complete) {
        boolean wasBehind = !range.getComplete().covers(range.getWatermark());
        range.setComplete(complete);
        if (wasBehind) {
            removeBelow(range, range.getWatermark());
        }
    }

    void evictEntry(TokenEntry entry) {
        entry.token.removePending(entry);
        removeEntry(entry);
    }

    void dropRange(RangeState range) {
        range.isDropped = true;
        removeBelow(range, Bound.of(Long.MAX_VALUE));
        rangesByIndex[range.index] = null;
        heldRanges.remove(range);
    }

    void updateOldestPosition(RangeState range) {
        range.oldestPosition = range.applied.findFirstPosition();
        for (TokenEntry entry : range.getEntries()) {
            range.oldestPosition = Math.min(range.oldestPosition, entry.txn.firstPosition);
        }
    }

    /** The write that erases every row of {@code range}. */
    List<Write> createErasure(RangeState range) {
        return List.of(new Write.DeleteInterval(
                Keys.getTokenStart(ranges.getFirstToken(range.index)),
                Keys.getTokenEnd(ranges.getLastToken(range.index))));
    }

    private void raisePayloadBytes(TxnState txn, long byteCount) {
        if (byteCount > txn.payloadBytes && txn.entries.length > 0) {
            entryBytes += byteCount - txn.payloadBytes;
            txn.payloadBytes = byteCount;
        }
    }

    private void removeBelow(RangeState range, Bound bound) {
        for (TokenEntry entry : range.getEntries()) {
            if (range.isDropped || entry.isEvictable(bound.getMicros(entry.token.token))) {
                evictEntry(entry);
            }
        }
        appliedCount -= range.applied.size();
        range.applied.evictBelow(bound, tokens::evictThrough);
        appliedCount += range.applied.size();
        updateOldestPosition(range);
    }

    /** {@code entry} is not pending. */
    private void removeEntry(TokenEntry entry) {
        entry.token.range.removeEntry(entry);
        if (--entry.token.entryCount == 0) {
            tokens.removeState(entry.token.token);
        }
        TxnState txn = entry.txn;
        entryBytes -= ENTRY_BYTES;
        txn.removeEntry(entry);
        if (txn.entries.length == 0) {
            entryBytes -= txn.payloadBytes;
            txns.remove(TxnRef.createStateKey(txn.id, entry.token.token));
        }
    }

    private static void raiseHighest(TokenState token, long micros) {
        token.highestMicros = Math.max(token.highestMicros, micros);
        token.range.highestMicros = Math.max(token.range.highestMicros, micros);
    }
}
