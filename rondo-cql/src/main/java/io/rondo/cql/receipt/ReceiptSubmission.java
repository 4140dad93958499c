package io.rondo.cql.receipt;

import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.history.Volatility;
import io.rondo.cql.metadata.Refusal;
import io.rondo.cql.metadata.StampedWrite;
import io.rondo.cql.receipt.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.resend.GuardedWrite;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.WriteOrigin;
import org.jspecify.annotations.Nullable;

/** Submits a write as a {@link StampedWriteCommand}, and resolves each {@link Refusal}. */
final class ReceiptSubmission implements Callback<byte[]> {
    /** A check is repeated if an equal write has applied meanwhile, which a busy client could cause indefinitely. */
    private static final int MAX_RESPONSE_CHECK_COUNT = 16;

    private final StampedWrite stamped;
    private final GuardedWrite frame;
    private final Command write;
    private final Volatility volatility;
    private final Callback<byte[]> callback;
    private boolean readsDeletedSpans;
    private EarlierResponse earlierResponse = EarlierResponse.UNCHECKED;
    private @Nullable WriteOrigin checkedOrigin;
    private int responseCheckCount;

    /** The result of the round that found {@link #checkedOrigin}, if the condition failed then. */
    private byte @Nullable [] failedResult;

    ReceiptSubmission(StampedWrite stamped, Command write, Volatility volatility, Callback<byte[]> callback) {
        this.stamped = stamped;
        this.write = write;
        this.volatility = volatility;
        this.callback = callback;
        frame = stamped.getFrame();
    }

    void submitCommand() {
        frame.submitUnchecked(
                StampedWriteCommand.create(
                        write, stamped.getStamp(), volatility, readsDeletedSpans, earlierResponse, checkedOrigin),
                this);
    }

    @Override
    public void onSuccess(byte[] result) {
        Refusal refusal = Refusal.findIn(result);
        if (refusal == null) {
            callback.onSuccess(result);
            return;
        }
        boolean isChecked = Refusal.readOrigin(result).equals(checkedOrigin);
        boolean needsChallenge = refusal == Refusal.POSSIBLY_ABANDONED || refusal == Refusal.SUPERSEDED;
        if (refusal == Refusal.UNREAD_DELETIONS) {
            readsDeletedSpans = true;
            submitCommand();
        } else if (refusal == Refusal.UNCHECKED_RESPONSE || (refusal == Refusal.POSSIBLY_ABANDONED && !isChecked)) {
            checkResponse(refusal, result);
        } else if (needsChallenge && isChecked && failedResult != null && frame.isRetriedIfAbandoned()) {
            // The condition has become true during the check, and an abandoned batch would be retried and applied.
            callback.onSuccess(failedResult);
        } else {
            refuseOrRun(result);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }

    private void checkResponse(Refusal refusal, byte[] result) {
        checkedOrigin = Refusal.readOrigin(result);
        failedResult = Refusal.readFailedResult(result);
        long startMicros = frame.getNowMicros();
        stamped.fetchResponseStatus(checkedOrigin, status -> {
            boolean isSent = status.isSent() && ++responseCheckCount <= MAX_RESPONSE_CHECK_COUNT;
            earlierResponse = isSent ? EarlierResponse.SENT : EarlierResponse.POSSIBLY_LOST;
            if (isSent && refusal == Refusal.POSSIBLY_ABANDONED) {
                refuseOrRun(result);
            } else if (!isSent || !tryChallengeSilentClient(startMicros)) {
                submitCommand();
            }
        });
    }

    /** A paused client could handle a failed condition before the winner's response. */
    private boolean tryChallengeSilentClient(long startMicros) {
        return failedResult != null
                && frame.has(DriverTrait.REUSES_STREAM_IDS)
                && frame.getChallengeCount() == 0
                && !frame.getChannel().hasFrameAfter(startMicros)
                && frame.tryChallengeWithUnprepared();
    }

    private void refuseOrRun(byte[] result) {
        if (!stamped.tryRefuse(result)) {
            frame.submitUnchecked(write, callback);
        }
    }
}
