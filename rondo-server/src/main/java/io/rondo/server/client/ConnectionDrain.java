package io.rondo.server.client;

import io.rondo.cql.CqlException;
import io.rondo.cql.request.RequestFrame;
import io.rondo.cql.request.UnpreparedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Refuses the requests of a connection that is about to close. The close fails those that are still on their way, and the native
 * protocol cannot ask a client to stop sending. Confined to the connection's loop. See journal/sick-nodes.md.
 */
final class ConnectionDrain {
    /** The Java driver tries a busy node last once that has sent no response for 200 ms. */
    private static final long HOLD_MILLIS = 250;

    private final BiConsumer<Integer, CqlException> responder;
    private final List<RequestFrame> heldFrames = new ArrayList<>();
    private boolean isJavaDriver;
    private boolean isHolding;

    /** @param responder receives the stream ID and the error of each refused request */
    ConnectionDrain(BiConsumer<Integer, CqlException> responder) {
        this.responder = responder;
    }

    /** Diverts the Java driver, which prefers the replica with fewer requests in flight. Prompt refusals would attract it. */
    void holdRefusals(ScheduledExecutorService loop, Runnable onRelease) {
        isJavaDriver = true;
        isHolding = true;
        Runnable release = () -> {
            isHolding = false;
            heldFrames.forEach(this::refuseRequest);
            heldFrames.clear();
            onRelease.run();
        };
        var _ = loop.schedule(release, HOLD_MILLIS, TimeUnit.MILLISECONDS);
    }

    boolean isHolding() {
        return isHolding;
    }

    /**
     * After {@code Unprepared}, the Java driver sends a {@code PREPARE}, so its count of requests in flight stays high until the
     * close. When the {@code PREPARE} fails, the request goes to the next node, idempotent or not.
     */
    void refuseRequest(RequestFrame frame) {
        if (isHolding) {
            heldFrames.add(frame);
            return;
        }
        byte[] preparedId = isJavaDriver ? frame.findPreparedId() : null;
        responder.accept(
                frame.streamId(),
                preparedId != null
                        ? new UnpreparedException(preparedId)
                        : CqlException.unavailable("This node is closing the connection; nothing was applied"));
    }
}
