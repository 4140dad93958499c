package io.rondo.membership;

import io.rondo.membership.clock.ClusterClock;
import io.rondo.membership.gossip.NodeHealth;
import io.rondo.membership.host.MembershipHost;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Register;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the cluster: its identity, the registers, gossip, the cluster clock and range moves. It is
 * deterministic and has no thread of its own. The host calls it on one thread, the membership thread, except where a
 * method says that it is thread-safe, and calls {@link #poll} after any number of inputs or executor tasks.
 */
public final class Membership {
    /**
     * Loads or creates the node's identity, and raises its incarnation durably.
     *
     * @throws CorruptFileException if a file is damaged
     * @throws IllegalArgumentException if a file has an unknown format version, or the zone has changed
     */
    public Membership(MembershipHost host, MembershipConfig config) {}

    /** A decoder for the engines that decodes register commands, which start with 0xF0, and passes on all others. */
    public static CommandDecoder extendDecoder(CommandDecoder other) {
        throw new UnsupportedOperationException();
    }

    /** Handles bytes from {@link ControlNetwork#send}. Malformed messages and those of other clusters are dropped. */
    public void receive(byte[] message) {}

    /** A hint that a connection to {@code nodeId} was refused. Thread-safe. */
    public void onPeerUnreachable(int nodeId) {}

    /** Implements {@code Host.TopologyRequests}. Thread-safe. */
    public void requestTopology(int nodeId, int epoch) {}

    /**
     * Runs due timers.
     *
     * @return the monotonic time at which the host must poll again
     */
    public long poll() {
        throw new UnsupportedOperationException();
    }

    /** Thread-safe. */
    public UUID getHostId() {
        throw new UnsupportedOperationException();
    }

    /** The newest known state, or null until this node has joined. Thread-safe. */
    public @Nullable ClusterState getState() {
        throw new UnsupportedOperationException();
    }

    /** Thread-safe. */
    public ClusterClock getClock() {
        throw new UnsupportedOperationException();
    }

    /** Thread-safe. */
    public Register getRegister(RegisterName name) {
        throw new UnsupportedOperationException();
    }

    /** Thread-safe. */
    public NodeHealth getHealth(int nodeId) {
        throw new UnsupportedOperationException();
    }

    /** The report for {@code admin status}, or null until this node has joined. Thread-safe. */
    public @Nullable ClusterReport createReport() {
        throw new UnsupportedOperationException();
    }

    /** Founds a cluster on {@code hosts}. It succeeds without a change if they already form one. */
    public void initialize(List<Address> hosts, ClusterParameters parameters, Consumer<AdminResult> callback) {}

    /** Starts to move all ranges off a live node, which is then deleted from the directory. */
    public void decommission(int nodeId, Consumer<AdminResult> callback) {}

    /** Starts to rebuild the ranges of a dead node elsewhere, after which it is deleted from the directory. */
    public void remove(int nodeId, Consumer<AdminResult> callback) {}

    /** Reverses the join, decommission or removal of a node. */
    public void cancel(int nodeId, Consumer<AdminResult> callback) {}
}
