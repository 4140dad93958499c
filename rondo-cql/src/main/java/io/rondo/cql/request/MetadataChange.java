package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.MetadataReceiptCommand;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a change of the schema or the roles, unless it is a driver's copy of one that has run. */
record MetadataChange(Environment environment, Request request, StampedFrame frame, Runnable change)
        implements Callback<byte[]> {
    /** Lets the response to the first copy arrive before the error of a speculative execution. */
    private static final long REFUSAL_DELAY_SECONDS = 2;

    static void runOnce(Environment environment, Request request, Runnable change) {
        StampedFrame frame = request.supportsRelease06() ? request.stampFrame() : null;
        if (frame == null || frame.getStamp().renewal() != Renewal.RARE) {
            change.run();
            return;
        }
        environment
                .database()
                .submit(
                        new MetadataReceiptCommand(
                                frame.getStamp().hash(),
                                frame.getStamp().origin().connectionId()),
                        new MetadataChange(environment, request, frame, change));
    }

    @Override
    public void onSuccess(byte[] result) {
        if (!MetadataReceiptCommand.isDuplicate(result)) {
            environment.executor().execute(request.wrapWithErrorHandler(change));
            return;
        }
        CompletableFuture.delayedExecutor(REFUSAL_DELAY_SECONDS, TimeUnit.SECONDS, environment.executor())
                .execute(() ->
                        frame.refuseDuplicate(CqlException.writeTimeout("The same statement with the driver timestamp "
                                + frame.getStamp().getTimestamp()
                                + " has already run, and may have been applied. It was not repeated")));
    }

    /** The change has not started, even if its receipt commits. */
    @Override
    public void onFailure(Failure failure) {
        request.fail(CqlException.ofWriteFailure(failure == Failure.TIMEOUT ? Failure.UNAVAILABLE : failure));
    }
}
