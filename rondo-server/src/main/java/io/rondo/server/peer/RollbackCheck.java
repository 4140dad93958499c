package io.rondo.server.peer;

import io.rondo.membership.state.ClusterState;
import io.rondo.server.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the nodes that share ranges with this one what they have seen of it, before its engines start. Every later
 * handshake repeats the check, so a peer that does not answer in time is asked before it exchanges a message.
 */
public final class RollbackCheck {
    private static final long TIMEOUT_MILLIS = 1000;

    private RollbackCheck() {}

    /** Call on {@code loop}. A rollback reaches the failure handler of {@code handshaker} before the result completes. */
    public static CompletableFuture<Void> run(
            EventLoop loop, Connector connector, Handshaker handshaker, ClusterState state, int localNodeId) {
        CompletableFuture<?>[] answers = state.topology().placements().stream()
                .filter(placement -> placement.isHolder(localNodeId))
                .flatMapToInt(placement -> placement.source().union(placement.target()).stream())
                .distinct()
                .filter(nodeId -> nodeId != localNodeId && state.findNode(nodeId) != null)
                .mapToObj(nodeId -> {
                    Handshake request = handshaker.create(Handshake.Status.NOT_READY, nodeId, 0);
                    Connection connection =
                            connector.connect(loop, state.getNode(nodeId).getAddress(), request);
                    var _ = loop.getIo().schedule(connection::close, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                    return connection
                            .getPeerHandshake()
                            .thenAccept(handshaker::validateHandshake)
                            .exceptionally(_ -> null);
                })
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers);
    }
}
