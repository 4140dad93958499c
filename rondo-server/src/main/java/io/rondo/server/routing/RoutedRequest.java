package io.rondo.server.routing;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.RequestKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request on its way to an engine's loop and back. The same object is the task of both hand-offs: it first starts the request,
 * and then passes the engine's response to {@code callback}. An exception there is not fatal, since it cannot affect the engine.
 */
abstract class RoutedRequest<T> implements Runnable, Callback<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoutedRequest.class);

    private final RequestKind kind;
    private final long token;
    private final Callback<T> callback;
    private final long startMicros = EventLoop.getMonotonicMicros();
    private @Nullable EventLoop callbackLoop;
    private @Nullable LoopMetrics metrics;
    private @Nullable ResultsInTransit resultsInTransit;
    private long latestStartMicros;
    private long resultBytes;
    private @Nullable T result;
    private @Nullable Failure failure;

    RoutedRequest(RequestKind kind, long token, Callback<T> callback) {
        this.kind = kind;
        this.token = token;
        this.callback = callback;
    }

    /** Calls the engine, on its loop, with this object as the callback. */
    abstract void start();

    final long getToken() {
        return token;
    }

    final void sendTo(
            EventLoop engineLoop, LoopMetrics engineMetrics, ResultsInTransit nodeResults, long maxWaitMicros) {
        latestStartMicros = startMicros + maxWaitMicros;
        resultsInTransit = nodeResults;
        metrics = engineMetrics;
        callbackLoop = Objects.requireNonNullElse(EventLoop.findCurrent(), engineLoop);
        if (!engineLoop.offer(this)) {
            refuse(Failure.EVENT_LOOP_BACKLOG);
        }
    }

    final void refuse(Failure cause) {
        callback.onFailure(cause);
    }

    @Override
    public final void run() {
        if (result != null) {
            if (resultBytes > 0) {
                requireNonNull(resultsInTransit).remove(resultBytes);
            }
            T response = result;
            // This object stays reachable from the row store while an older read is pending.
            result = null;
            deliverResult(response);
        } else if (failure != null) {
            deliverFailure(failure);
        } else if (EventLoop.getMonotonicMicros() >= latestStartMicros) {
            requireNonNull(metrics).failRequest(this, Failure.EVENT_LOOP_BACKLOG);
        } else {
            start();
        }
    }

    @Override
    public final void onSuccess(T response) {
        resultBytes = ResultsInTransit.countBytes(response);
        if (resultBytes == 0 || requireNonNull(resultsInTransit).tryAdd(resultBytes)) {
            result = response;
        } else {
            failure = Failure.RESULT_MEMORY;
        }
        sendBack();
    }

    @Override
    public final void onFailure(Failure cause) {
        failure = cause;
        sendBack();
    }

    private void sendBack() {
        requireNonNull(metrics).recordRequest(kind, token, startMicros, failure);
        requireNonNull(callbackLoop).execute(this);
    }

    private void deliverResult(T response) {
        try {
            callback.onSuccess(response);
        } catch (RuntimeException e) {
            logFailure(e);
            // Nothing else would answer the client, and only a timeout allows that a write was applied.
            deliverFailure(Failure.TIMEOUT);
        }
    }

    private void deliverFailure(Failure cause) {
        try {
            callback.onFailure(cause);
        } catch (RuntimeException e) {
            logFailure(e);
        }
    }

    private void logFailure(RuntimeException cause) {
        LOGGER.error("The callback of a {} of token {} failed", kind, token, cause);
    }
}
