package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.protocol.api.WriteOrigin;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a request that a {@link WriteReceipt} has refused as a possible copy. */
final class RefusalHandler {
    private final Execution execution;
    private final StampedFrame frame;
    private final CheckTimer timer;
    private @Nullable WriteOrigin checkedOrigin;

    RefusalHandler(Execution execution, StampedFrame frame) {
        this.execution = execution;
        this.frame = frame;
        timer = new CheckTimer(execution.getClock());
    }

    /** Records the end of a round whose result is not passed to {@link #handleRefusal}. */
    void recordRound() {
        timer.finishRound();
    }

    /** Fails the request, unless the {@link Refusal} in {@code result} needs a {@code retry} with the {@link EarlierResponse}. */
    void handleRefusal(byte[] result, Consumer<EarlierResponse> retry) {
        timer.finishRound();
        WriteOrigin origin = Refusal.readOrigin(result);
        switch (Refusal.findIn(result)) {
            case UNCHECKED_RESPONSE -> checkResponse(origin, retry);
            // Another copy has run since the check. The driver would resend this one only because it still waits for
            // that.
            case Refusal refusal
            when refusal == Refusal.POSSIBLY_ABANDONED && !origin.equals(checkedOrigin) ->
                checkResponse(origin, response -> {
                    if (response == EarlierResponse.SENT) {
                        requestResend(origin, result);
                    } else {
                        retry.accept(response);
                    }
                });
            case Refusal refusal
            when refusal == Refusal.DUPLICATE && isDistinctByRenewal() ->
                frame.requestResend(frame.getStamp().getTimestamp(), false);
            // The error must not overtake the response to the first copy.
            case DUPLICATE ->
                frame.checkResponseSent(
                        origin,
                        _ -> frame.refuseDuplicate(
                                CqlException.writeTimeout(
                                        "A write with the same statement, values and driver timestamp "
                                                + frame.getStamp().getTimestamp()
                                                + " has already run, and may have been applied. It was not repeated; use a request ID to get the first result")));
            case UNANSWERED ->
                execution.fail(
                        CqlException.writeTimeout(
                                "This client's write with the same statement and values has already run through node "
                                        + origin.nodeId()
                                        + ", whose response may be lost, and its rows have changed since. It was not repeated; send it again if it is a new write"));
            case SUPERSEDED, POSSIBLY_ABANDONED -> requestResend(origin, result);
            case null, default -> throw new IllegalArgumentException("result has the unexpected tag " + result[0]);
        }
    }

    private void requestResend(WriteOrigin origin, byte[] result) {
        long intervalMicros = frame.getStamp().getTimestamp() - origin.timestamp();
        frame.requestResend(origin.timestamp(), timer.isLate(Refusal.readDelayMicros(result), intervalMicros));
    }

    private void checkResponse(WriteOrigin origin, Consumer<EarlierResponse> action) {
        checkedOrigin = origin;
        frame.checkResponseSent(origin, isSent -> {
            timer.finishStep();
            action.accept(isSent ? EarlierResponse.SENT : EarlierResponse.POSSIBLY_LOST);
        });
    }

    /** Whether equal timestamps are those of two writes, because the driver can repeat one, but not in a copy. */
    private boolean isDistinctByRenewal() {
        return !frame.getStamp().isUnique() && frame.getStamp().renewal() != Renewal.RARE;
    }
}
