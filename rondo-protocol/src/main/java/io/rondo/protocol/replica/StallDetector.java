package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds tokens whose multi-token transaction may be stuck on another range, long before a barrier does. A further
 * multi-token transaction that committed behind it would be stuck too, and block its other tokens. See
 * journal/watermark-exceptions.md.
 */
public final class StallDetector {

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final ReplicaState state;
    private final DependencyWaits waits;

    public StallDetector(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            RoundTrips roundTrips,
            ReplicaState state,
            DependencyWaits waits) {
        this.state = state;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.waits = waits;
    }

    /** Whether a new transaction on {@code token} would wait for one that may be stuck. */
    public boolean isBlocked(long token, boolean isMultiToken) {
        TokenState tokenState = findCurrentToken(token);
        return tokenState != null && (tokenState.isBlocked() || (isMultiToken && isStalled(tokenState, null)));
    }

    /** The length of the chain on {@code token} that a barrier has passed, and that a new transaction could only extend. */
    public int countPendingBelowFence(long token) {
        TokenState tokenState = findCurrentToken(token);
        return tokenState == null ? 0 : tokenState.countOverdue();
    }

    /** Resolves the oldest multi-token transaction on {@code token}, whose coordinator may merely have failed. */
    public void resolveBlocker(long token) {
        TokenState tokenState = findCurrentToken(token);
        TxnId oldest = tokenState == null ? null : findOldestMultiTokenTxn(tokenState);
        if (tokenState != null && oldest != null && !waits.isAwaited(token)) {
            waits.await(tokenState.getRange(), token, new Dependencies(Timestamp.ZERO, List.of(oldest)), null, _ -> {});
        }
    }

    /**
     * Whether {@code token} has applied nothing for long, and has a stuck transaction that may need another range than {@code successor}.
     * The batches of a drop need only their anchor, so they stall neither that token nor each other.
     */
    boolean isStalled(TokenState token, @Nullable Definition successor) {
        return isOverdue(token) && token.getRange().isCurrent() && hasStuckForeignTxn(token, successor);
    }

    /** Whether {@code token} is stalled, and {@code read} waits for a transaction that the replicas of {@code token} cannot decide alone. */
    boolean waitsForStalledTxn(TokenState token, Definition definition, ReadRows read) {
        return isStalled(token, definition)
                && read.dependencies().pending().stream()
                        .anyMatch(id -> needsOtherRange(id, token)
                                && state.isBlocking(
                                        token.getRange(),
                                        token.getToken(),
                                        id,
                                        read.id().toTimestamp(read.micros())));
    }

    private boolean needsOtherRange(TxnId id, TokenState token) {
        TxnState txn = state.findTxn(id, token.getToken());
        Definition definition = txn == null ? null : txn.getDefinition();
        return definition != null
                && ring.spansReplicaSets(
                        definition.hasAnchor()
                                ? new long[] {definition.getAnchorToken(), token.getToken()}
                                : definition.tokens());
    }

    /** Whether {@code token} has applied nothing for longer than the recovery from a failed coordinator takes. */
    boolean isOverdue(TokenState token) {
        return scheduler.getNowMicros() - token.getLastAdvanceMicros()
                >= settings.limits().minStallMicros();
    }

    /** Whether {@code token} has applied nothing for one timeout. */
    boolean isLate(TokenState token) {
        long stallMicros = scheduler.getNowMicros() - token.getLastAdvanceMicros();
        return stallMicros >= settings.minRetryMicros() && stallMicros >= getTimeoutMicros(token);
    }

    private @Nullable TokenState findCurrentToken(long token) {
        TokenState tokenState = state.findToken(token);
        return tokenState != null && tokenState.getRange().isCurrent() ? tokenState : null;
    }

    /** The time after which a stall on {@code token} is worth examining again. */
    long getTimeoutMicros(TokenState token) {
        return roundTrips.getTimeoutMicros(ring.getShards(token.getRange().getIndex()));
    }

    private boolean hasStuckForeignTxn(TokenState token, @Nullable Definition successor) {
        long anchorToken = successor != null && successor.hasAnchor() ? successor.getAnchorToken() : token.getToken();
        for (TokenEntry entry = token.getFirstPending(); entry != null; entry = entry.getNextPending()) {
            Definition definition = entry.getTxn().getDefinition();
            if (definition != null
                    && definition.tokens().length > 1
                    && !(definition.hasAnchor()
                            && (definition.getAnchorToken() == anchorToken
                                    || definition.getAnchorToken() == token.getToken()))
                    && waits.getVerdict(definition.id(), token.getToken()) == DependencyWaits.Verdict.STUCK) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable TxnId findOldestMultiTokenTxn(TokenState token) {
        TxnId oldest = null;
        for (TokenEntry entry = token.getFirstPending(); entry != null; entry = entry.getNextPending()) {
            Definition definition = entry.getTxn().getDefinition();
            if (definition != null
                    && definition.tokens().length > 1
                    && (oldest == null || definition.id().micros() < oldest.micros())) {
                oldest = definition.id();
            }
        }
        return oldest;
    }
}
