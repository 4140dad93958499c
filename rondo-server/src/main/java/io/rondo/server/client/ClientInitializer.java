package io.rondo.server.client;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.response.Event;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.rondo.cql.request.RequestProcessor;
import io.rondo.server.loop.Loop;
import io.rondo.server.loop.LoopRuntime;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleSupplier;

/** Serves the native protocol on channels that run on a {@link Loop}. One serves a node. */
public final class ClientInitializer extends ChannelInitializer<Channel> {

    private final LoopRuntime runtime;
    private final RequestProcessor processor;
    private final ClientLimits limits;
    private final ConnectionLimit connectionLimit;
    private final DoubleSupplier joinProgress;
    private final Semaphore largeFrameBytes;
    private final Semaphore pendingRequestBytes;
    private final ResponseBacklog responseBacklog;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private final Map<Loop, RequestIntake> intakes = new HashMap<>();
    private boolean isDraining;
    private boolean allowsConnections = true;

    /** @param joinProgress the finished share of a join in progress, or 1 */
    public ClientInitializer(
            LoopRuntime runtime, RequestProcessor processor, ClientLimits limits, DoubleSupplier joinProgress) {
        this.runtime = runtime;
        this.joinProgress = joinProgress;
        this.processor = processor;
        this.limits = limits;
        connectionLimit = new ConnectionLimit(limits.maxConnections());
        largeFrameBytes = new Semaphore(limits.maxLargeRequestBytes());
        pendingRequestBytes = new Semaphore(limits.maxLargeRequestBytes());
        responseBacklog = new ResponseBacklog(limits.maxUnsentResponseBytes());
        processor.addEventListener(this::sendEvent);
    }

    private synchronized void sendEvent(Event event) {
        connections.forEach(connection -> connection.sendEvent(event));
    }

    @Override
    public synchronized void initChannel(Channel channel) {
        if (isDraining
                || !allowsConnections
                || !connectionLimit.tryAdmit(
                        channel, connections.size(), processor.getClock().getMonotonicMicros())) {
            var _ = channel.close();
            return;
        }
        Loop loop = requireNonNull(runtime.findCurrentLoop());
        ClientConnection connection = new ClientConnection(
                channel,
                loop,
                processor,
                limits,
                intakes.computeIfAbsent(loop, this::createIntake),
                largeFrameBytes,
                pendingRequestBytes,
                responseBacklog,
                new AnnouncementDelay(channel, limits.announcementWindow(), joinProgress));
        connections.add(connection);
        channel.pipeline().addLast(connection);
        var _ = channel.closeFuture().addListener(_ -> removeConnection(connection));
    }

    public ConnectionLimit getConnectionLimit() {
        return connectionLimit;
    }

    private RequestIntake createIntake(Loop loop) {
        return new RequestIntake(
                loop,
                processor.getClock()::getMonotonicMicros,
                limits.requestTimeout().toNanos() / 1000,
                limits.maxWaitingBytes());
    }

    public synchronized int getConnectionCount() {
        return connections.size();
    }

    /** Refuses new connections, and goes on serving. The future completes when the clients have closed the others. */
    public synchronized CompletableFuture<?> awaitDisconnection() {
        isDraining = true;
        connections.forEach(ClientConnection::drainIfControlConnection);
        completeIfDrained();
        return drained;
    }

    /** Refuses new connections and requests. The future completes when every connection has answered and closed. */
    public synchronized CompletableFuture<?> drain() {
        drainOpenConnections();
        return awaitDisconnection();
    }

    /** While this is false, new connections are refused, and the open ones are drained once they are in use. */
    public synchronized void setAllowsConnections(boolean isAllowed) {
        if (allowsConnections != isAllowed) {
            connections.forEach(isAllowed ? ClientConnection::cancelDrain : ClientConnection::drainUnlessIdle);
        }
        allowsConnections = isAllowed;
    }

    /** Closes each connection once its requests are answered. */
    public synchronized void drainOpenConnections() {
        connections.forEach(ClientConnection::drain);
    }

    /** Ends the connections whose blocked event loop has not begun to drain them. */
    public synchronized void abortBlockedConnections() {
        connections.forEach(ClientConnection::abortUnlessDraining);
    }

    private synchronized void removeConnection(ClientConnection connection) {
        connections.remove(connection);
        completeIfDrained();
    }

    private void completeIfDrained() {
        if (isDraining && connections.isEmpty()) {
            drained.complete(true);
        }
    }
}
