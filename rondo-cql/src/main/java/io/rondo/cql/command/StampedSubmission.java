package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;

/** Submits a write as a {@link StampedWriteCommand}, and reports a refusal. */
public final class StampedSubmission implements Callback<byte[]> {
    private final Execution execution;
    private final WriteCommand write;
    private final Volatility volatility;
    private final StampedFrame frame;
    private final Callback<byte[]> callback;
    private boolean readsDeletedSpans;
    private EarlierResponse earlierResponse = EarlierResponse.UNCHECKED;

    /** Creates a submission whose {@code callback} gets any result but a refusal. */
    public StampedSubmission(
            Execution execution,
            WriteCommand write,
            Volatility volatility,
            StampedFrame frame,
            Callback<byte[]> callback) {
        this.volatility = volatility;
        this.execution = execution;
        this.write = write;
        this.frame = frame;
        this.callback = callback;
    }

    public void start() {
        InputSizeCheck.submit(
                execution,
                StampedWriteCommand.create(write, frame.getStamp(), volatility, readsDeletedSpans, earlierResponse),
                this);
    }

    @Override
    public void onSuccess(byte[] result) {
        switch (Refusal.findIn(result)) {
            case null -> callback.onSuccess(result);
            case UNREAD_DELETIONS -> {
                readsDeletedSpans = true;
                start();
            }
            case UNCHECKED_RESPONSE ->
                frame.checkResponseSent(Refusal.readOrigin(result), isSent -> {
                    earlierResponse = isSent ? EarlierResponse.SENT : EarlierResponse.POSSIBLY_LOST;
                    start();
                });
            case Refusal refusal
            when refusal == Refusal.DUPLICATE && isDistinctByRenewal() ->
                frame.requestResend(frame.getStamp().getTimestamp());
            // The error must not overtake the response to the first copy.
            case DUPLICATE ->
                frame.checkResponseSent(
                        Refusal.readOrigin(result),
                        _ -> frame.refuseDuplicate(
                                CqlException.writeTimeout(
                                        "A write with the same statement, values and driver timestamp "
                                                + frame.getStamp().getTimestamp()
                                                + " has already run, and may have been applied. It was not repeated; use a request ID to get the first result")));
            case UNANSWERED ->
                execution.fail(
                        CqlException.writeTimeout(
                                "This client's write with the same statement and values has already run through node "
                                        + Refusal.readOrigin(result).nodeId()
                                        + ", whose response may be lost, and its rows have changed since. It was not repeated; send it again if it is a new write"));
            case SUPERSEDED, POSSIBLY_ABANDONED ->
                frame.requestResend(Refusal.readOrigin(result).timestamp());
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }

    /** Whether equal timestamps are those of two writes, because the driver can repeat one, but not in a copy. */
    private boolean isDistinctByRenewal() {
        return !frame.getStamp().isUnique() && frame.getStamp().renewal() != Renewal.RARE;
    }
}
