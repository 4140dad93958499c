package io.rondo.cql.resend;

import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.history.Finding;
import io.rondo.cql.history.HistoryEntry;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;

/**
 * Reports a condition that has failed after an equal write won. If both are copies of one request, the driver returns the response
 * that it handles first, so the failure must follow the winner's response.
 */
final class FailedCondition {
    private FailedCondition() {}

    static void report(GuardedWrite frame, Finding.ConditionFailed failure, Callback<byte[]> callback) {
        HistoryEntry winner = failure.winner();
        if (!winner.isRecent(failure.commitMicros()) && !frame.mayBeRenewedResend()) {
            callback.onSuccess(failure.result());
            return;
        }
        WitnessQuery.Winner query =
                new WitnessQuery.Winner(frame.fingerprint, winner.sequence(), frame.channel.clockId);
        Witnesses.WinnerCheck check =
                frame.guard.witnesses.checkWinner(winner.coordinator(), query, frame.channel, frame.getNowMicros());
        frame.request.continueAfter(check.status(), status -> {
            if (!status.isSent()) {
                frame.guard.witnesses.settleWinner(query);
                frame.refuse("an equal write has been applied through node "
                        + winner.coordinator().nodeId() + ", whose response may be lost");
            } else if (!tryChallenge(frame, check, status)) {
                callback.onSuccess(failure.result());
            }
        });
    }

    private static boolean tryChallenge(GuardedWrite frame, Witnesses.WinnerCheck check, ResponseStatus status) {
        if (frame.retry != null && frame.retry.isPlausible() && frame.retry.challengedState() == Finding.NO_STATE) {
            frame.guard.witnesses.settleWinner(check.query());
            return false;
        }
        boolean acknowledgesResponses = frame.has(DriverTrait.REUSES_STREAM_IDS);
        if (frame.mayBeRenewedResend() && !acknowledgesResponses) {
            frame.challengeFirstAttempt(null);
            return true;
        }
        // A paused client finds both responses when it resumes, and may handle either first.
        boolean isClientRunning = acknowledgesResponses && frame.channel.hasFrameAfter(check.startMicros());
        return status != ResponseStatus.RECEIVED
                && !isClientRunning
                && !frame.isRetriedIfAbandoned()
                && frame.tryChallengeWithUnprepared(Finding.NO_STATE);
    }
}
