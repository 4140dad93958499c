package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.WriteOrigin;
import org.jspecify.annotations.Nullable;

/** Submits a write as a {@link StampedWriteCommand}, and reports a refusal. */
public final class StampedSubmission implements Callback<byte[]> {
    /** A check is repeated if an equal write has applied meanwhile, which a busy client could cause indefinitely. */
    private static final int MAX_RESPONSE_CHECK_COUNT = 16;

    private final Execution execution;
    private final WriteCommand write;
    private final Volatility volatility;
    private final StampedFrame frame;
    private final RefusalHandler refusalHandler;
    private final Callback<byte[]> callback;
    private boolean readsDeletedSpans;
    private EarlierResponse earlierResponse = EarlierResponse.UNCHECKED;
    private @Nullable WriteOrigin checkedOrigin;
    private int responseCheckCount;

    /** The result of the round that found {@link #checkedOrigin}, if the condition failed then. */
    private byte @Nullable [] failedResult;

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
        refusalHandler = new RefusalHandler(execution, frame);
        this.callback = callback;
    }

    public void start() {
        submitRound(false);
    }

    /** A client that may be paused could process a failed condition before the winner's response, so it must resend the write. */
    private void submitRound(boolean mayClientBePaused) {
        WriteStamp stamp = mayClientBePaused ? frame.getStamp().withCanAlwaysResend() : frame.getStamp();
        InputSizeCheck.submit(
                execution,
                StampedWriteCommand.create(write, stamp, volatility, readsDeletedSpans, earlierResponse, checkedOrigin),
                this);
    }

    @Override
    public void onSuccess(byte[] result) {
        switch (Refusal.findIn(result)) {
            case null -> callback.onSuccess(result);
            case UNREAD_DELETIONS -> {
                refusalHandler.recordRound();
                readsDeletedSpans = true;
                start();
            }
            // The condition has become true during the check, and an abandoned batch would be resent and applied.
            case Refusal refusal
            when failedResult != null
                    && frame.getStamp().isResentIfAbandoned()
                    && (refusal == Refusal.POSSIBLY_ABANDONED || refusal == Refusal.SUPERSEDED)
                    && Refusal.readOrigin(result).equals(checkedOrigin) ->
                callback.onSuccess(requireNonNull(failedResult));
            default ->
                refusalHandler.handleRefusal(result, response -> {
                    earlierResponse =
                            ++responseCheckCount > MAX_RESPONSE_CHECK_COUNT ? EarlierResponse.POSSIBLY_LOST : response;
                    checkedOrigin = Refusal.readOrigin(result);
                    failedResult = Refusal.readFailedResult(result);
                    if (failedResult == null || earlierResponse != EarlierResponse.SENT) {
                        start();
                    } else {
                        frame.checkClientPause(this::submitRound);
                    }
                });
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }
}
