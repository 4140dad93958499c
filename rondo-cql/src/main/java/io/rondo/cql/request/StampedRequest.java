package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's write without a request ID.
 *
 * @param preparedId that of a statement of {@code request} that the driver can prepare again
 * @param isRetry whether it probably follows a {@link ResendException}, so that the driver would not retry another
 */
record StampedRequest(
        Environment environment, Request request, WriteStamp stamp, byte @Nullable [] preparedId, boolean isRetry)
        implements StampedFrame {
    private static final long PREPARATION_POLL_MILLIS = 2;
    private static final int MAX_PREPARATION_POLL_COUNT = 25;
    private static final long PAUSE_DETECTION_MILLIS = 20;

    /** So soon after a {@code PREPARE}, a write may be a resend, and further ones could exceed the driver's timeout. */
    private static final long RESEND_WINDOW_MICROS = 1_000_000;

    /** A counter that is busy enough for two processes to update it in one microsecond changes again within this time. */
    private static final long PYTHON_CHECK_DELAY_MILLIS = 50;

    @Override
    public WriteStamp getStamp() {
        return stamp;
    }

    @Override
    public void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> action) {
        Executor executor = request.getSession().getDriver().isPython()
                ? CompletableFuture.delayedExecutor(
                        PYTHON_CHECK_DELAY_MILLIS, TimeUnit.MILLISECONDS, environment.executor())
                : environment.executor();
        request.continueAfter(
                environment.cluster().fetchResponseStatus(origin).thenApplyAsync(Function.identity(), executor),
                // A driver that has lost this connection may have resent this very request.
                status -> action.accept(request.getSession().isClosed() ? ResponseStatus.POSSIBLY_LOST : status));
    }

    @Override
    public void checkClientPause(Consumer<Boolean> action) {
        Session session = request.getSession();
        long nowMicros = environment.clock().getMonotonicMicros();
        if (!session.getDriver().isJava()
                || preparedId == null
                || session.getLastPrepareMicros() > nowMicros - RESEND_WINDOW_MICROS
                || !environment.preparationTracker().canPrepareAgain(session, preparedId, nowMicros)) {
            action.accept(false);
            return;
        }
        long frameCount = session.getFrameCount();
        request.continueAfter(
                CompletableFuture.supplyAsync(
                        () -> session.getFrameCount() == frameCount,
                        CompletableFuture.delayedExecutor(
                                PAUSE_DETECTION_MILLIS, TimeUnit.MILLISECONDS, environment.executor())),
                action);
    }

    /** A driver that renews its timestamps repeats none, so this one and all lower ones are then the application's. */
    @Override
    public void refuseDuplicate(CqlException error) {
        long marginMicros = stamp.renewal() == Renewal.RARE ? 0 : WriteStamp.MAX_REORDERING_MICROS + 1;
        request.getSession().setRefusedTimestamp(Math.max(stamp.getTimestamp(), stamp.getTimestamp() + marginMicros));
        request.fail(error);
    }

    @Override
    public void requestResend(long earlierTimestamp, boolean isLate) {
        // After UNPREPARED, gocql resends even a batch that it has abandoned. Its connection must confirm the delay,
        // because the earlier write may be that of another clock.
        if (isLate && isLateBatchOfGocql()) {
            if (stamp.getTimestamp() < earlierTimestamp) {
                request.getSession().setRefusedTimestamp(stamp.getTimestamp());
            }
            request.fail(createResendException(earlierTimestamp));
        } else {
            requestResend(earlierTimestamp, MAX_PREPARATION_POLL_COUNT);
        }
    }

    private boolean isLateBatchOfGocql() {
        Session session = request.getSession();
        return request.getMessage() instanceof BatchMessage
                && session.getDriver().isGocql()
                && session.getFrameDelays()
                                .getDelayMicros(
                                        stamp.getTimestamp(),
                                        environment.clock().getMonotonicMicros())
                        > WriteStamp.MAX_REORDERING_MICROS;
    }

    /** Waits briefly to send {@code UNPREPARED}, because the driver does not retry a {@link ResendException} after another retry. */
    private void requestResend(long earlierTimestamp, int remainingPollCount) {
        Session session = request.getSession();
        long nowMicros = environment.clock().getMonotonicMicros();
        boolean canPrepare = preparedId != null
                && (isRetry || environment.preparationTracker().canPrepareAgain(session, preparedId, nowMicros));
        boolean isPrepared = canPrepare && session.tryRequestPreparation(nowMicros);
        if (!isPrepared && canPrepare && remainingPollCount > 0) {
            CompletableFuture.delayedExecutor(PREPARATION_POLL_MILLIS, TimeUnit.MILLISECONDS, environment.executor())
                    .execute(() -> requestResend(earlierTimestamp, remainingPollCount - 1));
            return;
        }
        // The receipt permits the retry of a higher timestamp. That of any other can keep it, and needs an exemption.
        if (stamp.getTimestamp() <= earlierTimestamp) {
            // Timestamps that are not unique can come from several clocks, so even a new one can be below
            // earlierTimestamp.
            boolean mayHaveOtherClock = !stamp.isUnique() && Driver.isFarLower(stamp.getTimestamp(), earlierTimestamp);
            LongConsumer exempt =
                    isPrepared ? session::setRefusedTimestampAtNextPreparation : session::setRefusedTimestamp;
            exempt.accept(mayHaveOtherClock ? earlierTimestamp : stamp.getTimestamp());
        }
        if (preparedId != null && !canPrepare) {
            session.getExpectedRetries().addRetry(stamp.hash(), environment.clock());
        }
        // gocql resends any request after UNPREPARED, and none after another error.
        request.fail(
                isPrepared || session.getDriver().isGocql()
                        ? new UnpreparedException(Objects.requireNonNullElse(preparedId, new byte[0]))
                        : createResendException(earlierTimestamp));
    }

    private static ResendException createResendException(long earlierTimestamp) {
        return new ResendException("This client has sent the same write with the driver timestamp " + earlierTimestamp
                + ", and its rows have changed since; nothing was applied");
    }
}
