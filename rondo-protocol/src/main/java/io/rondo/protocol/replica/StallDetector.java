package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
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
    private static final int STALL_IN_TIMEOUTS = 4;

    /** A stall lasts at least the request timeout divided by this. */
    private static final int MIN_STALL_DIVISOR = 15;

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final DependencyWaits waits;

    public StallDetector(
            Settings settings, Ring ring, Scheduler scheduler, RoundTrips roundTrips, DependencyWaits waits) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.waits = waits;
    }

    /**
     * Whether {@code token} has applied nothing for long, while a multi-token transaction was
     * pending. That transaction is then resolved, because its coordinator may merely have failed.
     */
    public boolean detectStall(TokenState token) {
        TxnId oldest = findOldestMultiTokenTxn(token);
        if (oldest == null || !token.getRange().isCurrent()) {
            return false;
        }
        long stallMicros = scheduler.getNowMicros() - token.getLastAdvanceMicros();
        if (stallMicros < settings.requestTimeoutMicros() / MIN_STALL_DIVISOR
                || stallMicros < STALL_IN_TIMEOUTS * getTimeoutMicros(token)) {
            return false;
        }
        if (!waits.isAwaited(token.getToken())) {
            waits.await(
                    token.getRange(),
                    token.getToken(),
                    new Dependencies(Timestamp.ZERO, List.of(oldest)),
                    null,
                    _ -> {});
        }
        return true;
    }

    /** The time after which a stall on {@code token} is worth examining again. */
    long getTimeoutMicros(TokenState token) {
        return roundTrips.getTimeoutMicros(ring.getShards(token.getRange().getIndex()));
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
