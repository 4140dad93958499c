package io.rondo.protocol.state;

import static io.rondo.protocol.Invariants.checkState;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The indexes of an engine's ranges, tokens and transactions, and the changes to them that replay also makes. */
final class Tables {
    final Ranges ranges;
    final @Nullable RangeState[] rangesByIndex;
    /** By range index, the journal position of the last erasure that a replay may repeat, or 0. */
    final long[] erasurePositions;

    final List<RangeState> heldRanges = new ArrayList<>();
    final Long2ObjectMap<TokenState> tokens = new Long2ObjectOpenHashMap<>();
    final TxnIndex txns = new TxnIndex();
    final RecoveryBounds recoveryBounds = new RecoveryBounds();

    /** By node ID, the highest incarnation of a notice in any range. Most votes then need no visit to the notices. */
    private final Int2IntMap highestNoticeIncarnations = new Int2IntOpenHashMap();

    Tables(Ranges ranges) {
        this.ranges = ranges;
        this.rangesByIndex = new RangeState[ranges.getCount()];
        this.erasurePositions = new long[ranges.getCount()];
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
    Entry findEntry(TxnId id, long token) {
        TxnState txn = txns.find(id);
        return txn == null ? null : txn.findEntry(token);
    }

    Entry getOrCreateEntry(RangeState range, TxnId id, long token) {
        TxnState txn = txns.find(id);
        if (txn == null) {
            txn = new TxnState(id);
            txns.add(txn);
        }
        Entry entry = txn.findEntry(token);
        if (entry != null) {
            return entry;
        }
        TokenState tokenState = tokens.get(token);
        if (tokenState == null) {
            tokenState = new TokenState(token, range);
            tokens.put(token, tokenState);
        }
        entry = new Entry(txn, tokenState);
        txn.entries = Arrays.copyOf(txn.entries, txn.entries.length + 1);
        txn.entries[txn.entries.length - 1] = entry;
        range.entries.add(entry);
        range.oldestPosition = Math.min(range.oldestPosition, txn.firstPosition);
        tokenState.entryCount++;
        if (!txn.isInvalid()) {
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
            for (Entry entry : txn.entries) {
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

    void learnInvalidation(TxnState txn) {
        txn.markInvalid();
        for (Entry entry : txn.entries) {
            entry.token.removePending(entry);
        }
    }

    void learnCommit(TxnState txn, Commit commit) {
        txn.markCommitted(commit);
        witnessTimestamp(txn, commit.micros());
    }

    /** Returns whether an entry of {@code txn} has received its part. */
    boolean learnOutcome(TxnState txn, Outcome outcome) {
        switch (outcome) {
            case StoreOutcome whole -> txn.markExecuted(whole);
            case Apply _, OutcomeReplicated _ -> txn.markReplicated(outcome.micros());
        }
        witnessTimestamp(txn, outcome.micros());
        boolean hasNewPart = false;
        for (Entry entry : txn.entries) {
            if (!entry.isApplied() && entry.outcome == null) {
                entry.outcome = outcome.findPart(entry.token.token);
                hasNewPart |= entry.outcome != null;
            }
        }
        return hasNewPart;
    }

    /**
     * Marks {@code part} as applied by a replay or a copy, in both of which an unreplicated outcome comes with its parts. A
     * transaction below the watermark leaves no entry.
     */
    void markApplied(RangeState range, TokenOutcome part, long position) {
        range.appliedBoundMicros = Math.max(range.appliedBoundMicros, part.micros() + 1);
        if (part.micros() >= range.getWatermarkMicros(part.token())) {
            Entry entry = getOrCreateEntry(range, part.id(), part.token());
            if (!entry.txn.hasOutcome()) {
                entry.txn.markReplicated(part.micros());
                witnessTimestamp(entry.txn, part.micros());
            }
            markApplied(entry, part, position);
        }
    }

    void markApplied(Entry entry, TokenOutcome part, long position) {
        checkState(entry.txn.decidedMicros == part.micros(), "%s is applied at %s", entry.txn, part.micros());
        TokenState token = entry.token;
        entry.outcome = null;
        entry.appliedPosition = position;
        token.removePending(entry);
        token.raiseLastApplied(part.getTimestamp());
        token.range.appliedBoundMicros = Math.max(token.range.appliedBoundMicros, part.micros() + 1);
        token.range.oldestPosition = Math.min(token.range.oldestPosition, position);
    }

    void setFirstPosition(TxnState txn, long position) {
        txn.firstPosition = position;
        for (Entry entry : txn.entries) {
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
        History history = range.history;
        if (history.getFloorMicros() < watermark.getHighestMicros()) {
            for (Entry entry : range.findApplied(Tables::isBelowWatermark)) {
                if (entry.txn.decidedMicros >= history.getFloorMicros()) {
                    history.add(entry.txn.decidedMicros, entry.appliedPosition);
                }
            }
        }
        removeEntries(range, Tables::isBelowWatermark);
    }

    void dropRange(RangeState range) {
        removeEntries(range, _ -> true);
        range.isDropped = true;
        rangesByIndex[range.index] = null;
        heldRanges.remove(range);
    }

    void updateOldestPosition(RangeState range) {
        range.oldestPosition = ReplicaState.NO_POSITION;
        for (Entry entry : range.entries) {
            range.oldestPosition =
                    Math.min(range.oldestPosition, Math.min(entry.txn.firstPosition, entry.appliedPosition));
        }
    }

    /** The write that erases every row of {@code range}. */
    List<Write> createErasure(RangeState range) {
        return List.of(new Write.DeleteInterval(
                Keys.getTokenStart(ranges.getFirstToken(range.index)),
                Keys.getTokenEnd(ranges.getLastToken(range.index))));
    }

    private void removeEntries(RangeState range, Predicate<Entry> filter) {
        int retainedCount = 0;
        for (int index = 0; index < range.entries.size(); index++) {
            Entry entry = range.entries.get(index);
            if (filter.test(entry)) {
                unlinkEntry(entry);
            } else {
                range.entries.set(retainedCount++, entry);
            }
        }
        range.entries.subList(retainedCount, range.entries.size()).clear();
        updateOldestPosition(range);
    }

    private void unlinkEntry(Entry entry) {
        if (!entry.isApplied()) {
            entry.token.removePending(entry);
        }
        if (--entry.token.entryCount == 0) {
            tokens.remove(entry.token.token);
        }
        TxnState txn = entry.txn;
        if (txn.entries.length == 1) {
            txns.remove(txn);
            txn.entries = TxnState.NO_ENTRIES;
            return;
        }
        Entry[] remaining = Arrays.copyOf(txn.entries, txn.entries.length - 1);
        int index = Arrays.asList(remaining).indexOf(entry);
        if (index >= 0) {
            remaining[index] = txn.entries[remaining.length];
        }
        txn.entries = remaining;
    }

    private static boolean isBelowWatermark(Entry entry) {
        long micros = entry.isApplied() ? entry.txn.decidedMicros : entry.txn.id.micros();
        return micros < entry.token.range.getWatermarkMicros(entry.token.token);
    }

    private static void raiseHighest(TokenState token, long micros) {
        token.highestMicros = Math.max(token.highestMicros, micros);
        token.range.highestMicros = Math.max(token.range.highestMicros, micros);
    }
}
