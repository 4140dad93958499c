package io.rondo.server.routing;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.RequestKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the engine that owns its home token. The callback runs on the event loop that made the
 * request, or else on the engine's, and never inside the engine. Thread-safe.
 */
public final class RoutingDatabase implements Database {
    private final List<LoopMetrics> metrics;
    private final long maxWaitMicros;
    private final HomeTokenSelector homeTokenSelector = new HomeTokenSelector();
    private final ContentionGroups contentionGroups = new ContentionGroups();
    private final ResultsInTransit resultsInTransit =
            new ResultsInTransit(Runtime.getRuntime().maxMemory() / 16);
    private volatile @Nullable EngineGroup engines;

    /**
     * @param metrics one element for each loop
     * @param maxWaitMicros how long a request may wait for the loop of its engine
     */
    public RoutingDatabase(List<LoopMetrics> metrics, long maxWaitMicros) {
        this.maxWaitMicros = maxWaitMicros;
        this.metrics = metrics;
    }

    /** Requests before this call fail as unavailable. */
    public void setEngines(EngineGroup engines) {
        this.engines = engines;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        try {
            // Inside the engine, the same exception would be fatal.
            command.encode();
        } catch (CqlException e) {
            callback.onFailure(Failure.REQUEST_MEMORY);
            return;
        }
        long[] tokens = command.getTokens();
        long homeToken = tokens.length == 1
                ? tokens[0]
                : contentionGroups.getHomeToken(
                        tokens, homeTokenSelector.selectToken(tokens), EventLoop.getMonotonicMicros());
        route(new RoutedRequest<>(RequestKind.WRITE, homeToken, callback) {
            @Override
            void start() {
                Engine engine = getEngine(getToken());
                if (tokens.length > 1 && engine.isContended(tokens)) {
                    contentionGroups.recordContention(tokens, getToken(), EventLoop.getMonotonicMicros());
                }
                engine.submit(command, this);
            }
        });
    }

    @Override
    public boolean hasSeenLargeRows(long[] tokens) {
        EngineGroup group = engines;
        return group != null && group.getLargeRowTokens().containsAny(tokens);
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        route(new RoutedRequest<>(RequestKind.READ, spans.getFirst().getFirstToken(), callback) {
            @Override
            void start() {
                getEngine(getToken()).read(spans, this);
            }
        });
    }

    private void route(RoutedRequest<?> request) {
        EngineGroup group = engines;
        if (group == null) {
            request.refuse(Failure.UNAVAILABLE);
        } else {
            int loopIndex = group.getLoopIndex(request.getToken());
            request.sendTo(group.getLoop(loopIndex), metrics.get(loopIndex), resultsInTransit, maxWaitMicros);
        }
    }

    private Engine getEngine(long token) {
        EngineGroup group = requireNonNull(engines);
        return group.getEngine(group.getLoopIndex(token));
    }
}
