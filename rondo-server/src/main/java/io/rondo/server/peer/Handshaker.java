package io.rondo.server.peer;

import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.server.disk.InvalidDiskException;
import io.rondo.server.disk.Observations;
import io.rondo.server.disk.Progress;
import io.rondo.server.peer.Handshake.Status;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates and judges the handshakes of engine connections. Thread-safe. */
public final class Handshaker {
    private final Supplier<@Nullable ClusterState> states;
    private final Observations observations;
    private final Consumer<Throwable> failureHandler;
    private volatile @Nullable LocalMember member;

    /** @param failureHandler receives an {@link InvalidDiskException} when a peer proves that the disk was rolled back */
    public Handshaker(
            Supplier<@Nullable ClusterState> states, Observations observations, Consumer<Throwable> failureHandler) {
        this.states = states;
        this.observations = observations;
        this.failureHandler = failureHandler;
    }

    /** Until this call, the node only tells its peers what it has observed of them. */
    public void setMember(LocalMember member) {
        this.member = member;
    }

    Handshake create(Status status, int destinationNodeId, int loopIndex) {
        ClusterState state = states.get();
        if (state == null || status == Status.WRONG_CLUSTER) {
            return Handshake.createAnonymous(status);
        }
        LocalMember local = member;
        Progress run = local == null ? Progress.NONE : local.getRun();
        return new Handshake(
                MessageCodec.VERSION,
                status,
                state.clusterId(),
                local == null ? 0 : local.nodeId(),
                run.incarnation(),
                run.runId(),
                loopIndex,
                local == null ? 1 : local.identity().loopCount(),
                destinationNodeId,
                observations.get(destinationNodeId));
    }

    /** Returns {@code READY} if engine messages may flow on the connection that delivered {@code received}. */
    Status validateHandshake(Handshake received) {
        ClusterState state = states.get();
        LocalMember local = member;
        if (state == null) {
            return Status.NOT_READY;
        } else if (!received.clusterId().equals(state.clusterId())) {
            return Status.WRONG_CLUSTER;
        } else if (isRemoved(state, received.nodeId())) {
            return Status.REMOVED;
        } else if (local == null) {
            return Status.NOT_READY;
        } else if (received.destinationNodeId() != local.nodeId()) {
            return Status.WRONG_NODE;
        } else if (!local.identity().covers(received.observed())) {
            failureHandler.accept(new InvalidDiskException(
                    "the disk was rolled back: a peer has seen this node at %s, but it starts at %s"
                            .formatted(received.observed(), local.getRun())));
            return Status.NOT_READY;
        }
        return received.status() == Status.READY ? Status.READY : Status.NOT_READY;
    }

    /** Call only for a frame after the handshake, which shows that its sender has passed the check of its disk. */
    void recordProgress(Handshake peer, long journalOffset) {
        observations.record(peer.nodeId(), new Progress(peer.incarnation(), peer.runId(), journalOffset));
    }

    static boolean isRemoved(ClusterState state, int nodeId) {
        return (nodeId > 0 && nodeId < state.nextNodeId() && state.findNode(nodeId) == null)
                || state.topology().isLost(nodeId);
    }
}
