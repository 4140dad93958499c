package io.rondo.server.routing;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.DeadlineDatabase;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.ResponseQueries;
import io.rondo.server.loop.Loop;
import io.rondo.server.loop.LoopRuntime;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.RequestKind;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the engine that owns its home token. The callback runs on the event loop that made the
 * request, or else on the engine's, and never inside the engine. Thread-safe.
 */
public final class RoutingDatabase implements DeadlineDatabase {
    private record Routes(EngineDirectory engines, List<RoutedRequest.Route> byLoopIndex) {
        RoutedRequest.Route getRoute(long token) {
            return byLoopIndex.get(engines.getLoopIndex(token));
        }
    }

    private final LoopRuntime runtime;
    private final List<LoopMetrics> metrics;
    private final long requestTimeoutMicros;
    private final HomeTokenSelector homeTokenSelector = new HomeTokenSelector();

    private final ResultsInTransit resultsInTransit =
            new ResultsInTransit(Runtime.getRuntime().maxMemory() / 16);
    private volatile @Nullable Routes routes;
    private volatile Function<WriteOrigin, CompletableFuture<ResponseStatus>> responseStatusSource =
            _ -> CompletableFuture.completedFuture(ResponseStatus.UNREACHABLE);

    /**
     * @param metrics one element for each loop
     * @param requestTimeoutMicros sets the deadline of the node's own requests, which bring none
     */
    public RoutingDatabase(LoopRuntime runtime, List<LoopMetrics> metrics, long requestTimeoutMicros) {
        this.runtime = runtime;
        this.metrics = metrics;
        this.requestTimeoutMicros = requestTimeoutMicros;
    }

    /** Requests before this call fail as unavailable. */
    public void setEngines(EngineDirectory engines) {
        routes = new Routes(
                engines,
                IntStream.range(0, metrics.size())
                        .mapToObj(index -> new RoutedRequest.Route(
                                runtime, engines.getLoop(index), metrics.get(index), resultsInTransit))
                        .toList());
        for (int index = 0; index < metrics.size(); index++) {
            Loop loop = engines.getLoop(index);
            ResponseQueries queries = engines.getEngine(index).getResponseQueries();
            loop.execute(() -> queries.setSource((origin, callback) -> {
                CompletableFuture<ResponseStatus> status = responseStatusSource.apply(origin);
                var _ = status.isDone() ? status.thenAccept(callback) : status.thenAcceptAsync(callback, loop);
            }));
        }
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        submit(command, runtime.getMonotonicMicros() + requestTimeoutMicros, callback);
    }

    @Override
    public void submit(Command command, long deadlineMicros, Callback<byte[]> callback) {
        try {
            // Inside the engine, the same exception would be fatal.
            command.encode();
        } catch (CqlException e) {
            callback.onFailure(Failure.REQUEST_MEMORY);
            return;
        }
        Routes current = routes;
        if (current == null) {
            callback.onFailure(Failure.UNAVAILABLE);
            return;
        }
        long[] tokens = command.getTokens();
        long token = tokens.length == 1 ? tokens[0] : homeTokenSelector.selectToken(tokens);
        new RoutedRequest<>(current.getRoute(token), RequestKind.WRITE, token, deadlineMicros, callback) {
            @Override
            void start(long homeToken, long requestDeadlineMicros) {
                getEngine(homeToken).submit(command, requestDeadlineMicros, this);
            }
        }.send();
    }

    @Override
    public boolean hasSeenLargeRows(long[] tokens) {
        Routes current = routes;
        return current != null && current.engines().hasSeenLargeRows(tokens);
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        read(spans, runtime.getMonotonicMicros() + requestTimeoutMicros, callback);
    }

    @Override
    public void read(List<Span> spans, long deadlineMicros, Callback<ReadResult> callback) {
        Routes current = routes;
        if (current == null) {
            callback.onFailure(Failure.UNAVAILABLE);
            return;
        }
        long token = spans.getFirst().getFirstToken();
        new RoutedRequest<>(current.getRoute(token), RequestKind.READ, token, deadlineMicros, callback) {
            @Override
            void start(long homeToken, long requestDeadlineMicros) {
                getEngine(homeToken).read(spans, requestDeadlineMicros, this);
            }
        }.send();
    }

    @Override
    public void setResponseStatusSource(Function<WriteOrigin, CompletableFuture<ResponseStatus>> source) {
        responseStatusSource = source;
    }

    @Override
    public CompletableFuture<ResponseStatus> tryFetchResponseStatus(long token, WriteOrigin origin) {
        Routes current = routes;
        if (current == null) {
            return CompletableFuture.completedFuture(ResponseStatus.UNREACHABLE);
        }
        CompletableFuture<ResponseStatus> status = new CompletableFuture<>();
        Loop loop = current.getRoute(token).loop();
        Loop callbackLoop = Objects.requireNonNullElse(runtime.findCurrentLoop(), loop);
        loop.execute(() -> getEngine(token)
                .getResponseQueries()
                .fetchStatus(token, origin, result -> callbackLoop.execute(() -> status.complete(result))));
        return status;
    }

    private Engine getEngine(long token) {
        EngineDirectory engines = requireNonNull(routes).engines();
        return engines.getEngine(engines.getLoopIndex(token));
    }
}
