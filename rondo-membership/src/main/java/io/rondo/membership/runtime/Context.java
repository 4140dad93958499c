package io.rondo.membership.runtime;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.host.MembershipHost;
import io.rondo.membership.message.ControlCodec;
import io.rondo.membership.message.ControlMessage;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node's environment, identity and newest cluster state. Confined to the membership thread, except as noted. */
public final class Context {
    public final MembershipHost host;
    public final NodeDescriptor descriptor;
    public final Files files;
    public final Identity identity;
    public final ClusterClock clock;
    public final Scheduler scheduler;

    private volatile @Nullable ClusterState state;
    private volatile @Nullable ClusterState registeredState;
    private int nodeId;
    private boolean isReady;

    public Context(MembershipHost host, NodeDescriptor descriptor, Identity identity) {
        this.host = host;
        this.descriptor = descriptor;
        this.files = new Files(host.files());
        this.identity = identity;
        this.clock = new ClusterClock(host.clock());
        this.scheduler = new Scheduler(clock);
    }

    /** The newest state with the gossiped addresses, or null until the node has joined. Thread-safe. */
    public @Nullable ClusterState findState() {
        return state;
    }

    public ClusterState getState() {
        return requireNonNull(state, "the node has not joined");
    }

    /** The value of the cluster register, from which the next epoch is derived. */
    public ClusterState getRegisteredState() {
        return requireNonNull(registeredState, "the node has not joined");
    }

    public boolean isAddressRegistered() {
        return descriptor.address().equals(findRegisteredAddress());
    }

    /** This node's address in the cluster register, or null if that does not list it. Thread-safe. */
    public @Nullable Address findRegisteredAddress() {
        ClusterState registered = registeredState;
        Node self = registered == null ? null : registered.findNode(nodeId);
        return self == null ? null : self.getAddress();
    }

    public void setRegisteredState(ClusterState newState) {
        if (nodeId == 0) {
            Node self = newState.findNode(identity.hostId());
            nodeId = self == null ? 0 : self.id();
        }
        registeredState = newState;
    }

    public void setState(ClusterState newState) {
        clock.setGaps(newState.topology().clockGaps());
        state = newState;
    }

    /** 0 until the node has joined. */
    public int getNodeId() {
        return nodeId;
    }

    /** Whether the engines run, so that the database may be used. */
    public boolean isReady() {
        return isReady;
    }

    public void markReady() {
        isReady = true;
    }

    public long getNowMicros() {
        return clock.getMonotonicMicros();
    }

    public void send(Address address, ControlMessage message) {
        host.network().send(address, encodeMessage(message));
    }

    public void sendToAll(Collection<Node> nodes, ControlMessage message) {
        byte[] bytes = encodeMessage(message);
        nodes.forEach(node -> host.network().send(node.getAddress(), bytes));
    }

    /** A callback for any thread that continues on the membership thread. */
    public <T> Callback<T> createCallback(Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                host.executor().execute(() -> onSuccess.accept(result));
            }

            @Override
            public void onFailure(Failure failure) {
                host.executor().execute(() -> onFailure.accept(failure));
            }
        };
    }

    private byte[] encodeMessage(ControlMessage message) {
        ClusterState current = state;
        return ControlCodec.encode(
                new Envelope(current == null ? null : current.clusterId(), nodeId, descriptor.address(), message));
    }
}
