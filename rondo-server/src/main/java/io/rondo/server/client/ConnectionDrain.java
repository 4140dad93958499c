package io.rondo.server.client;

import com.datastax.oss.protocol.internal.request.Prepare;
import io.rondo.cql.CqlException;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.request.RequestFrame;
import io.rondo.cql.request.UnpreparedException;
import io.rondo.cql.resend.NodeRefusalException;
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

    private enum Phase {
        AWAITING_RESPONSES,
        /** No request has diverted the driver yet, so it could send one during the close. */
        AWAITING_REQUEST,
        HOLDING,
        FINISHED
    }

    private final Driver driver;
    private final boolean prefersIdleReplica;
    private final ScheduledExecutorService loop;
    private final BiConsumer<Integer, CqlException> responder;
    private final Runnable onRelease;
    private final List<RequestFrame> heldFrames = new ArrayList<>();
    private Phase phase = Phase.AWAITING_RESPONSES;
    private boolean mayStayOpen = true;

    /**
     * @param responder receives the stream ID and the error of each refused request
     * @param onRelease runs after the held refusals, and must lead to another {@link #tryFinish}
     */
    ConnectionDrain(
            Driver driver,
            boolean isControlConnection,
            ScheduledExecutorService loop,
            BiConsumer<Integer, CqlException> responder,
            Runnable onRelease) {
        this.driver = driver;
        prefersIdleReplica = driver.has(DriverTrait.PREFERS_IDLE_REPLICA) && !isControlConnection;
        this.loop = loop;
        this.responder = responder;
        this.onRelease = onRelease;
    }

    /**
     * Call when no request is pending. Returns whether the connection may close. The Java driver prefers the replica with fewer
     * requests in flight, so prompt refusals attract it, and it is first diverted by held ones.
     */
    boolean tryFinish() {
        if (prefersIdleReplica && phase == Phase.AWAITING_RESPONSES) {
            phase = Phase.AWAITING_REQUEST;
        }
        if (isAwaitingRequest() && !mayStayOpen) {
            startHolding();
        }
        return !isAwaitingRequest() && phase != Phase.HOLDING;
    }

    /** Makes the connection close even if it is idle. */
    void requireClose() {
        mayStayOpen = false;
    }

    boolean isAwaitingRequest() {
        return phase == Phase.AWAITING_REQUEST;
    }

    /** Whether the connection may serve again, as if the drain had not begun. */
    boolean isCancellable() {
        return mayStayOpen && phase.compareTo(Phase.HOLDING) < 0;
    }

    /**
     * After {@code Unprepared}, the Java driver sends a {@code PREPARE}, so its count of requests in flight stays high until the
     * close. When the {@code PREPARE} fails, the request goes to the next node, idempotent or not.
     */
    void refuseRequest(RequestFrame frame) {
        if (isAwaitingRequest()) {
            startHolding();
        }
        if (phase == Phase.HOLDING) {
            heldFrames.add(frame);
            return;
        }
        byte[] preparedId = phase == Phase.FINISHED ? frame.findPreparedId() : null;
        responder.accept(
                frame.streamId(),
                preparedId != null
                        ? new UnpreparedException(preparedId)
                        : NodeRefusalException.create(
                                driver,
                                prefersIdleReplica
                                        && frame.requestId() == null
                                        && !(frame.message() instanceof Prepare),
                                frame.hasPagingState(),
                                "This node is closing the connection; nothing was applied"));
    }

    private void startHolding() {
        phase = Phase.HOLDING;
        var _ = loop.schedule(this::releaseRefusals, HOLD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void releaseRefusals() {
        phase = Phase.FINISHED;
        heldFrames.forEach(this::refuseRequest);
        heldFrames.clear();
        onRelease.run();
    }
}
