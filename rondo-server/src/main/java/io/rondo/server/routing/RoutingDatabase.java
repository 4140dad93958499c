package io.rondo.server.routing;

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
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the engine that owns its home token. The callback runs on the event loop that made the
 * request, or else on the engine's, and never inside the engine. Thread-safe.
 */
public final class RoutingDatabase implements Database {
    private final List<LoopMetrics> metrics;
    private final HomeTokenSelector homeTokenSelector = new HomeTokenSelector();
    private final ContentionGroups contentionGroups = new ContentionGroups();
    private volatile @Nullable EngineGroup engines;

    /** @param metrics one element for each loop */
    public RoutingDatabase(List<LoopMetrics> metrics) {
        this.metrics = metrics;
    }

    /** Requests before this call fail as unavailable. */
    public void setEngines(EngineGroup engines) {
        this.engines = engines;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        if (command.getTokens().length == 1) {
            route(
                    command.getTokens()[0],
                    RequestKind.WRITE,
                    callback,
                    (engine, answer) -> engine.submit(command, answer));
            return;
        }
        Command reordered = homeTokenSelector.reorder(command);
        long[] tokens = reordered.getTokens();
        long nowMicros = EventLoop.getMonotonicMicros();
        route(contentionGroups.getHomeToken(tokens, nowMicros), RequestKind.WRITE, callback, (engine, answer) -> {
            if (engine.isContended(tokens)) {
                contentionGroups.recordContention(tokens, nowMicros);
            }
            engine.submit(reordered, answer);
        });
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        route(
                spans.getFirst().getFirstToken(),
                RequestKind.READ,
                callback,
                (engine, answer) -> engine.read(spans, answer));
    }

    private <T> void route(long token, RequestKind kind, Callback<T> callback, BiConsumer<Engine, Callback<T>> call) {
        EngineGroup group = engines;
        if (group == null) {
            callback.onFailure(Failure.UNAVAILABLE);
            return;
        }
        int loopIndex = group.getLoopIndex(token);
        EventLoop engineLoop = group.getLoop(loopIndex);
        EventLoop callbackLoop = Objects.requireNonNullElse(EventLoop.findCurrent(), engineLoop);
        Callback<T> answer = new LoopCallback<>(
                callback, callbackLoop, metrics.get(loopIndex), kind, token, EventLoop.getMonotonicMicros());
        if (!engineLoop.offer(() -> call.accept(group.getEngine(loopIndex), answer))) {
            callback.onFailure(Failure.OVERLOADED);
        }
    }
}
