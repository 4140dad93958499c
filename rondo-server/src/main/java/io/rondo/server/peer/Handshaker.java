package io.rondo.server.peer;

import io.rondo.membership.rollback.Observations;
import io.rondo.membership.rollback.Progress;
import io.rondo.membership.rollback.RollbackCheck;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.server.disk.InvalidDiskException;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.peer.Handshake.Status;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and judges the handshakes of engine connections. Thread-safe. */
public final class Handshaker {
    private static final Logger LOGGER = LoggerFactory.getLogger(Handshaker.class);

    /** Exceeds the round trips in which a node with an old disk learns the address at which its cluster lists it. */
    private static final long STATE_FETCH_MILLIS = 500;

    private static final Address UNLISTED_ADDRESS = new Address("", 0);

    private final Supplier<@Nullable ClusterState> states;
    private final LongSupplier schemaVersion;
    private final Predicate<Address> isOwnAddress;
    private final Observations observations;
    private final Consumer<Throwable> failureHandler;
    private final Set<Integer> refusedNodeIds = ConcurrentHashMap.newKeySet();
    private volatile @Nullable LocalMember member;

    /** @param failureHandler receives an {@link InvalidDiskException} when a peer proves that the disk was rolled back */
    public Handshaker(
            Supplier<@Nullable ClusterState> states,
            LongSupplier schemaVersion,
            Predicate<Address> isOwnAddress,
            Observations observations,
            Consumer<Throwable> failureHandler) {
        this.states = states;
        this.schemaVersion = schemaVersion;
        this.isOwnAddress = isOwnAddress;
        this.observations = observations;
        this.failureHandler = failureHandler;
    }

    /** Until this call, the node only tells its peers what it has observed of them. */
    public void setMember(LocalMember member) {
        this.member = member;
    }

    /**
     * Asks what {@code peer} has observed of this node. The result is empty after a failure or a timeout, and if another
     * node has the address. Call on {@code loop}.
     */
    public CompletableFuture<Optional<RollbackCheck.Answer>> askPeer(EventLoop loop, Connector connector, Node peer) {
        Handshake request = create(Status.NOT_READY, peer.id(), 0);
        Connection connection = connector.connect(loop, peer.getAddress(), request);
        return connection
                .getPeerHandshake()
                .whenComplete((_, _) -> connection.close())
                .thenCompose(answer -> answer.nodeId() != peer.id() || hasSameEndpoints(answer)
                        ? CompletableFuture.completedFuture(answer)
                        : new CompletableFuture<Handshake>()
                                .completeOnTimeout(answer, STATE_FETCH_MILLIS, TimeUnit.MILLISECONDS))
                .handle((answer, failure) -> failure == null
                                && answer.clusterId().equals(request.clusterId())
                                && answer.nodeId() == peer.id()
                                && hasSameEndpoints(answer)
                        ? Optional.of(
                                new RollbackCheck.Answer(answer.epoch(), answer.schemaVersion(), answer.observed()))
                        : Optional.empty());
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
                observations.getProgress(destinationNodeId),
                state.getEpoch(),
                schemaVersion.getAsLong(),
                List.of(getAddress(state, local == null ? 0 : local.nodeId()), getAddress(state, destinationNodeId)));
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
        } else if (received.messageVersion() < MessageCodec.VERSION
                && state.hasReleaseBefore(FeatureLevel.RELEASE_0_7)) {
            // That peer would relay this node's commands to nodes that cannot decode them.
            logIncompleteUpgrade(received.nodeId());
            return Status.NOT_READY;
        } else if (local == null) {
            return Status.NOT_READY;
        } else if (received.destinationNodeId() != local.nodeId() || received.nodeId() == local.nodeId()) {
            // A node reaches itself at the address of the node that it replaces.
            return Status.WRONG_NODE;
        } else if (!hasSameEndpoints(received)) {
            return Status.NOT_READY;
        } else if (!received.observed().isCoveredBy(local.identity().runs())) {
            failureHandler.accept(new InvalidDiskException(
                    "the disk was rolled back: a peer has seen this node at %s, but it starts at %s"
                            .formatted(received.observed(), local.getRun())));
            return Status.NOT_READY;
        }
        observations.rejectEarlierRuns(received.nodeId(), received.incarnation());
        return received.status() == Status.READY ? Status.READY : Status.NOT_READY;
    }

    /** False for a node of a clone, which has the same IDs, and for a member until gossip has carried a new address. */
    private boolean hasSameEndpoints(Handshake received) {
        ClusterState state = states.get();
        Node sender = state == null ? null : state.findNode(received.nodeId());
        List<Address> endpoints = received.endpoints();
        return endpoints.isEmpty()
                || (sender != null
                        && sender.getAddress().equals(endpoints.getFirst())
                        && isOwnAddress.test(endpoints.getLast()));
    }

    private void logIncompleteUpgrade(int nodeId) {
        if (refusedNodeIds.add(nodeId)) {
            LOGGER.error(
                    "Refusing node {} of release 0.7.0, because the cluster lists members of an earlier release. {}",
                    nodeId,
                    Handshake.UPGRADE_STEP);
        }
    }

    private static Address getAddress(ClusterState state, int nodeId) {
        Node node = state.findNode(nodeId);
        return node == null ? UNLISTED_ADDRESS : node.getAddress();
    }

    static boolean isRemoved(ClusterState state, int nodeId) {
        return (nodeId > 0 && nodeId < state.nextNodeId() && state.findNode(nodeId) == null)
                || state.topology().isLost(nodeId);
    }
}
