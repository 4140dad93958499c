package io.rondo.membership.gossip;

import io.rondo.membership.message.NodeStatus;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The newest {@link NodeStatus} of every node in the directory, and the liveness that follows from it. A node is down
 * once it has been suspected for a while without refuting that, so a node that only some peers can reach stays up.
 * The methods of {@link Liveness} and {@link #getHealth} are thread-safe.
 */
public final class StatusTable implements Liveness {
    private static final long REFUTATION_TIMEOUT_MICROS = 1_500_000;
    /** Leaves room for the sequence numbers of one incarnation. An overflow is corrected by refutation. */
    private static final int INCARNATION_SHIFT = 16;

    private record Entry(NodeStatus status, boolean isUp, long downSinceMicros) {}

    private final Context context;
    private final Consumer<NodeStatus> onChange;
    private final Runnable onLivenessChange;
    private final Runnable onAddressChange;
    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
    private final long startMicros;
    private long digest;
    private boolean hasNewAddress;

    StatusTable(Context context, Consumer<NodeStatus> onChange, Runnable onLivenessChange, Runnable onAddressChange) {
        this.context = context;
        this.onChange = onChange;
        this.onLivenessChange = onLivenessChange;
        this.onAddressChange = onAddressChange;
        this.startMicros = context.getNowMicros();
    }

    @Override
    public boolean isUp(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry != null && entry.isUp;
    }

    @Override
    public long getDownMicros(int nodeId) {
        Entry entry = entries.get(nodeId);
        if (entry != null && entry.isUp) {
            return 0;
        }
        return context.getNowMicros() - (entry == null ? startMicros : entry.downSinceMicros);
    }

    public NodeHealth getHealth(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null ? NodeHealth.UNKNOWN : new NodeHealth(entry.isUp, entry.status.schemaVersion());
    }

    /** Replaces the addresses in {@code registered} by the newer ones that nodes have gossiped. */
    public ClusterState applyNewAddresses(ClusterState registered) {
        return registered.withNodes(
                registered.nodes().stream().map(this::applyNewAddress).toList());
    }

    private Node applyNewAddress(Node node) {
        Entry entry = entries.get(node.id());
        NodeDescriptor descriptor = entry == null ? null : entry.status.newDescriptor();
        return descriptor == null ? node : node.withDescriptor(node.descriptor().withEndpoints(descriptor));
    }

    /** Equal at two nodes if their tables are. */
    long getDigest() {
        return digest;
    }

    NodeStatus getOwnStatus() {
        return Objects.requireNonNull(entries.get(context.getNodeId())).status;
    }

    List<NodeStatus> getStatuses() {
        return entries.values().stream().map(Entry::status).toList();
    }

    void publishOwnStatus(long schemaVersion) {
        Entry own = entries.get(context.getNodeId());
        long sequence =
                own == null ? (long) context.identity.incarnation() << INCARNATION_SHIFT : own.status.sequence() + 1;
        storeStatus(new NodeStatus(
                context.getNodeId(), sequence, false, schemaVersion, hasNewAddress ? context.descriptor : null));
    }

    void suspect(int nodeId) {
        Entry entry = entries.get(nodeId);
        if (entry != null) {
            merge(entry.status.withSuspicion(entry.status.sequence(), true));
        }
    }

    void merge(NodeStatus status) {
        Entry entry = entries.get(status.nodeId());
        if (entry == null ? context.getState().findNode(status.nodeId()) == null : !status.supersedes(entry.status)) {
            return;
        }
        if (entry != null && status.nodeId() == context.getNodeId()) {
            storeStatus(entry.status.withSuspicion(status.sequence() + 1, false));
        } else {
            storeStatus(status);
        }
    }

    /** Gossips this node's address from now on if {@code registered} lists another: registering it needs the peers to know it. */
    void publishAddressIfNew(ClusterState registered) {
        Node self = registered.findNode(context.getNodeId());
        // The address of a cancelled replacement has gone back to its predecessor.
        if (self == null
                || (self.state() == NodeState.CANCELLED
                        && self.getAddress().equals(context.descriptor.address().toVacated()))) {
            return;
        }
        if (!hasNewAddress && !self.getAddress().equals(context.descriptor.address())) {
            hasNewAddress = true;
            publishOwnStatus(getHealth(self.id()).schemaVersion());
        }
    }

    /** Forgets the nodes that have left. */
    void retainNodes(ClusterState state) {
        for (NodeStatus status : getStatuses()) {
            if (state.findNode(status.nodeId()) == null) {
                entries.remove(status.nodeId());
                digest ^= hashStatus(status);
            }
        }
    }

    private void storeStatus(NodeStatus status) {
        Entry previous = entries.get(status.nodeId());
        boolean wasUp = previous != null && previous.isUp;
        long downSinceMicros = previous == null ? startMicros : previous.downSinceMicros;
        entries.put(status.nodeId(), new Entry(status, wasUp || !status.isSuspected(), downSinceMicros));
        digest ^= hashStatus(status) ^ (previous == null ? 0 : hashStatus(previous.status));
        onChange.accept(status);
        if (!Objects.equals(status.newDescriptor(), previous == null ? null : previous.status.newDescriptor())) {
            onAddressChange.run();
        }
        if (wasUp && status.isSuspected()) {
            context.scheduler.schedule(REFUTATION_TIMEOUT_MICROS, () -> markDown(status));
        } else if (!wasUp && !status.isSuspected()) {
            reportLiveness(status.nodeId(), true);
        } else if (previous != null
                && wasUp
                && status.nodeId() != context.getNodeId()
                && status.schemaVersion() == previous.status.schemaVersion()) {
            context.host.listener().onStatusRenewal(context.getState().getNode(status.nodeId()));
        }
    }

    private void markDown(NodeStatus suspicion) {
        Entry entry = entries.get(suspicion.nodeId());
        if (entry != null && entry.status.equals(suspicion)) {
            entries.put(suspicion.nodeId(), new Entry(suspicion, false, context.getNowMicros()));
            reportLiveness(suspicion.nodeId(), false);
        }
    }

    private void reportLiveness(int nodeId, boolean isUp) {
        if (nodeId != context.getNodeId()) {
            onLivenessChange.run();
            context.host.listener().onLivenessChange(context.getState().getNode(nodeId), isUp);
        }
    }

    private static long hashStatus(NodeStatus status) {
        long hash = HashCommon.murmurHash3(2L * status.nodeId() + (status.isSuspected() ? 1 : 0));
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + status.sequence()) + status.schemaVersion());
    }
}
