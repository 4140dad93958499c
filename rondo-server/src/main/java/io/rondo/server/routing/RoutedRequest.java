package io.rondo.server.routing;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.server.loop.Loop;
import io.rondo.server.loop.LoopRuntime;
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

    /** An engine's loop, and what the requests to it share. */
    record Route(LoopRuntime runtime, Loop loop, LoopMetrics metrics, ResultsInTransit resultsInTransit) {}

    private final Route route;
    private final RequestKind kind;
    private final long token;
    private final long startMicros;
    private final long deadlineMicros;
    private final Callback<T> callback;
    private final Loop callbackLoop;
    private @Nullable T result;
    private @Nullable Failure failure;

    RoutedRequest(Route route, RequestKind kind, long token, long deadlineMicros, Callback<T> callback) {
        this.route = route;
        this.kind = kind;
        this.token = token;
        this.deadlineMicros = deadlineMicros;
        this.callback = callback;
        startMicros = route.runtime().getMonotonicMicros();
        callbackLoop = Objects.requireNonNullElse(route.runtime().findCurrentLoop(), route.loop());
    }

    /** Calls the engine, on its loop, with this object as the callback. */
    abstract void start(long homeToken, long requestDeadlineMicros);

    final void send() {
        if (!route.loop().offer(this)) {
            callback.onFailure(Failure.EVENT_LOOP_BACKLOG);
        }
    }

    @Override
    public final void run() {
        if (result != null) {
            long resultBytes = ResultsInTransit.countBytes(result);
            if (resultBytes > 0) {
                route.resultsInTransit().remove(resultBytes);
            }
            T response = result;
            // This object stays reachable from the row store while an older read is pending.
            result = null;
            deliverResult(response);
        } else if (failure != null) {
            deliverFailure(failure);
        } else if (route.runtime().getMonotonicMicros() >= deadlineMicros) {
            route.metrics().failRequest(this, Failure.EVENT_LOOP_BACKLOG);
        } else {
            start(token, deadlineMicros);
        }
    }

    @Override
    public final void onSuccess(T response) {
        long resultBytes = ResultsInTransit.countBytes(response);
        if (resultBytes == 0 || route.resultsInTransit().tryAdd(resultBytes)) {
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
        route.metrics().recordRequest(kind, token, startMicros);
        callbackLoop.execute(this);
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
