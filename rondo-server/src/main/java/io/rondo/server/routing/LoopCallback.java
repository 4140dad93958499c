package io.rondo.server.routing;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.RequestKind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records an engine's answer in its loop's metrics, and passes it to {@code callback} on {@code callbackLoop}. An exception
 * there is not fatal, since it cannot affect the engine.
 */
record LoopCallback<T>(
        Callback<T> callback,
        EventLoop callbackLoop,
        LoopMetrics metrics,
        RequestKind kind,
        long token,
        long startMicros)
        implements Callback<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopCallback.class);

    @Override
    public void onSuccess(T result) {
        finish(null, () -> deliverResult(result));
    }

    @Override
    public void onFailure(Failure failure) {
        finish(failure, () -> deliverFailure(failure));
    }

    private void finish(@Nullable Failure failure, Runnable delivery) {
        metrics.recordRequest(kind, token, startMicros, failure);
        callbackLoop.execute(delivery);
    }

    private void deliverResult(T result) {
        try {
            callback.onSuccess(result);
        } catch (RuntimeException e) {
            logFailure(e);
            // Nothing else would answer the client, and only a timeout allows that a write was applied.
            deliverFailure(Failure.TIMEOUT);
        }
    }

    private void deliverFailure(Failure failure) {
        try {
            callback.onFailure(failure);
        } catch (RuntimeException e) {
            logFailure(e);
        }
    }

    private void logFailure(RuntimeException cause) {
        LOGGER.error("The callback of a {} of token {} failed", kind, token, cause);
    }
}
