package io.rondo.cql.resend;

import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.history.Finding;
import io.rondo.cql.history.HistoryEntry;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reports a condition that has failed after an equal write won. If both are copies of one request, the driver returns the response
 * that it handles first, so the failure must follow the winner's response.
 */
record FailedCondition(GuardedWrite frame, Finding.ConditionFailed failure, Callback<byte[]> callback) {
    void report(EarlyWinnerQueries.@Nullable Replies earlyReplies) {
        HistoryEntry winner = failure.winner();
        if (!winner.isRecent(failure.commitMicros()) && !frame.mayBeRenewedResend()) {
            callback.onSuccess(failure.result());
            return;
        }
        CompletableFuture<ResponseStatus> earlyReply =
                earlyReplies == null ? null : earlyReplies.statuses().get(winner.coordinator());
        // If equal writes have won repeatedly, an early reply may be about an earlier one.
        if (earlyReplies == null || earlyReply == null || !failure.isOnlyWinner()) {
            checkWinner();
            return;
        }
        frame.request.continueAfter(earlyReply, status -> {
            if (status == ResponseStatus.POSSIBLY_LOST) {
                checkWinner();
            } else {
                resolveStatus(status, earlyReplies.startMicros());
            }
        });
    }

    private WitnessQuery.Winner createQuery() {
        return new WitnessQuery.Winner(frame.fingerprint, failure.winner().sequence(), frame.channel.clockId);
    }

    private void checkWinner() {
        Witnesses.WinnerCheck check =
                frame.guard.witnesses.checkWinner(failure.winner().coordinator(), createQuery(), frame);
        frame.request.continueAfter(check.status(), status -> resolveStatus(status, check.startMicros()));
    }

    private void resolveStatus(ResponseStatus status, long queryMicros) {
        if (!status.isSent()) {
            frame.guard.witnesses.settleWinner(createQuery());
            frame.refuse("an equal write has been applied through node "
                    + failure.winner().coordinator().nodeId() + ", whose response may be lost");
        } else if (!tryChallenge(status, queryMicros)) {
            callback.onSuccess(failure.result());
        }
    }

    private boolean tryChallenge(ResponseStatus status, long queryMicros) {
        if (frame.retry != null
                && frame.retry.isPlausible()
                && frame.retry.challenge().state() == Finding.NO_STATE) {
            frame.guard.witnesses.settleWinner(createQuery());
            return false;
        }
        boolean acknowledgesResponses = frame.has(DriverTrait.REUSES_STREAM_IDS);
        if (frame.mayBeRenewedResend() && !acknowledgesResponses) {
            frame.challengeFirstAttempt(Challenge.of(failure), frame.driverTimestamp);
            return true;
        }
        // A paused client finds both responses when it resumes, and may handle either first.
        boolean isClientRunning = acknowledgesResponses && frame.channel.hasFrameAfter(queryMicros);
        return status != ResponseStatus.RECEIVED
                && !isClientRunning
                && !frame.isRetriedIfAbandoned()
                && frame.tryChallengeWithUnprepared(Challenge.of(failure));
    }
}
