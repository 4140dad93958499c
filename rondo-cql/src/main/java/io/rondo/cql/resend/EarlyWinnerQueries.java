package io.rondo.cql.resend;

import io.rondo.cql.history.CoordinatorId;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the winner of a conditional write while that is still in its transaction, if conditions on its token have recently lost to
 * equal writes. A loser then waits for no further round trip. Thread-safe.
 */
final class EarlyWinnerQueries {
    /** The replies by witness, and when they were requested. */
    record Replies(long startMicros, Map<CoordinatorId, CompletableFuture<ResponseStatus>> statuses) {}

    private static final long INTERVAL_MICROS = 100_000;

    /** A node with more such writes in an interval is busy. Its queues then outweigh the round trip, and the queries would lengthen them. */
    private static final int MAX_WRITE_COUNT = 150;

    private final RepeatHints contendedTokens = new RepeatHints();
    private final Witnesses witnesses;
    private long intervalEndMicros;
    private int writeCount;
    private boolean isBusy;

    EarlyWinnerQueries(Witnesses witnesses) {
        this.witnesses = witnesses;
    }

    void recordLoss(long token, CoordinatorId witness, long nowMicros) {
        RepeatHints.Hint hint = contendedTokens.findHint(token, nowMicros);
        if (hint == null || !hint.witnesses().contains(witness)) {
            contendedTokens.addWitness(token, witness, false, nowMicros);
        }
    }

    /** Null if nothing was asked. */
    @Nullable
    Replies sendQueries(GuardedWrite frame) {
        RepeatHints.Hint hint = contendedTokens.findHint(frame.token, frame.arrivalMicros);
        if (hint == null || !tryCountWrite(frame.arrivalMicros)) {
            return null;
        }
        WitnessQuery query = new WitnessQuery.AnyWinner(frame.fingerprint, frame.driverTimestamp);
        Replies replies = new Replies(frame.getNowMicros(), new HashMap<>());
        hint.witnesses()
                .forEach(witness -> replies.statuses().put(witness, witnesses.fetchStatus(witness, query, frame)));
        return replies;
    }

    private synchronized boolean tryCountWrite(long nowMicros) {
        if (nowMicros >= intervalEndMicros) {
            intervalEndMicros = nowMicros + INTERVAL_MICROS;
            isBusy = writeCount > MAX_WRITE_COUNT;
            writeCount = 0;
        }
        return ++writeCount <= MAX_WRITE_COUNT && !isBusy;
    }
}
