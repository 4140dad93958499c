package io.rondo.protocol.state;

import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order of the transactions on one token. It exists while the token has an {@link TokenEntry}. */
public final class TokenState {
    private static final int MAX_ENTRIES_OF_EXCEPTION = 1 << 17;

    final long token;
    final RangeState range;
    long highestMicros;
    long lastAdvanceMicros;

    @Nullable
    TokenEntry firstPending;

    int entryCount;

    private Timestamp lastApplied;

    TokenState(long token, RangeState range, Timestamp lastApplied) {
        this.token = token;
        this.range = range;
        this.lastApplied = lastApplied;
        this.highestMicros = lastApplied.micros();
    }

    public long getToken() {
        return token;
    }

    public RangeState getRange() {
        return range;
    }

    /** The highest timestamp witnessed. */
    public long getHighestMicros() {
        return highestMicros;
    }

    /** The monotonic time since which transactions have been pending, and none was applied. */
    public long getLastAdvanceMicros() {
        return lastAdvanceMicros;
    }

    /** The head of the list of entries that are neither applied nor invalid. */
    public @Nullable TokenEntry getFirstPending() {
        return firstPending;
    }

    /** What this replica tells others that it has applied. */
    public Timestamp getFrontier() {
        return range.getFrontier(token, lastApplied);
    }

    /**
     * The dependencies of {@code self} if it commits at {@code micros}. Of the transactions that are committed below that,
     * only the highest is listed, so the set stays small even on a replica that cannot apply.
     */
    public Dependencies getDependencies(@Nullable TxnId self, long micros) {
        List<TxnId> pending = List.of();
        TxnState highestCommitted = null;
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            TxnState txn = entry.txn;
            if (txn.id.micros() > micros || txn.id.equals(self)) {
                continue;
            }
            if (!txn.isCommitted() || txn.decidedMicros >= micros) {
                pending = append(pending, txn.id);
            } else if (highestCommitted == null || txn.getTimestamp().isAfter(highestCommitted.getTimestamp())) {
                highestCommitted = txn;
            }
        }
        return highestCommitted == null
                ? new Dependencies(getFrontier(), pending)
                : new Dependencies(
                        Timestamp.max(getFrontier(), highestCommitted.getTimestamp()),
                        append(pending, highestCommitted.id));
    }

    /** The pending entry with the lowest commit timestamp, before which no other committed one can be applied. */
    public @Nullable TokenEntry findLowestCommitted() {
        TokenEntry lowest = null;
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            if (entry.txn.isCommitted()
                    && (lowest == null || lowest.txn.getTimestamp().isAfter(entry.txn.getTimestamp()))) {
                lowest = entry;
            }
        }
        return lowest;
    }

    /** Whether an applied or stored outcome leaves no position for the unapplied {@code id} at {@code micros}. */
    public boolean hasSkipped(TxnId id, long micros) {
        Timestamp timestamp = new Timestamp(micros, id.origin(), id.sequence());
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            TokenOutcome part = entry.getOutcome();
            if (part != null
                    && part.getTimestamp().isAfter(timestamp)
                    && timestamp.isAfter(part.effect().predecessor())) {
                return true;
            }
        }
        // Below the watermark, copied rows may contain the transaction.
        return id.micros() >= range.getWatermarkMicros(token) && range.isCurrent() && lastApplied.isAfter(timestamp);
    }

    /** The number of pending transactions that a barrier has passed, and that are therefore long overdue. */
    public int countOverdue() {
        int count = 0;
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            count += entry.txn.id.micros() < range.fenceMicros ? 1 : 0;
        }
        return count;
    }

    /**
     * Whether a transaction that is stuck on another range keeps new ones from executing, which would then block their other
     * tokens too, or has kept too many from being evicted.
     */
    public boolean isBlocked() {
        Bound complete = range.getComplete();
        if (!range.hasExceptions() || complete.getMicros(token) == complete.micros()) {
            return false;
        }
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            if (entry.txn.id.micros() < complete.micros()) {
                return true;
            }
        }
        return range.getTxnCount() >= MAX_ENTRIES_OF_EXCEPTION;
    }

    /**
     * Orders {@code id} before the later proposals of this engine whose dependencies are open, and returns the timestamp that it must
     * exceed to follow all other transactions.
     */
    long orderBeforeOpenProposals(TxnId id) {
        long closedMicros = lastApplied.micros();
        for (TokenEntry entry = firstPending; entry != null; entry = entry.nextPending) {
            if (!entry.hasOpenDependencies()) {
                closedMicros = Math.max(closedMicros, entry.txn.witnessedMicros);
            } else if (id.micros() <= entry.txn.id.micros()) {
                entry.memberDependencies =
                        entry.memberDependencies.merge(new Dependencies(Timestamp.ZERO, List.of(id)));
            }
        }
        return closedMicros;
    }

    void raiseLastApplied(Timestamp timestamp) {
        lastApplied = Timestamp.max(lastApplied, timestamp);
    }

    void removePending(TokenEntry entry) {
        TokenEntry previous = null;
        for (TokenEntry current = firstPending; current != null; previous = current, current = current.nextPending) {
            if (current == entry) {
                if (previous == null) {
                    firstPending = entry.nextPending;
                } else {
                    previous.nextPending = entry.nextPending;
                }
                entry.nextPending = null;
                range.pendingCount--;
                return;
            }
        }
    }

    private static List<TxnId> append(List<TxnId> ids, TxnId id) {
        List<TxnId> result = ids.isEmpty() ? new ArrayList<>(2) : ids;
        result.add(id);
        return result;
    }
}
