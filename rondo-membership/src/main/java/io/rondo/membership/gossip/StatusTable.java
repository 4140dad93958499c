package io.rondo.membership.gossip;

import io.rondo.membership.message.NodeStatus;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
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
    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
    private final long startMicros;
    private long digest;

    StatusTable(Context context, Consumer<NodeStatus> onChange, Runnable onLivenessChange) {
        this.context = context;
        this.onChange = onChange;
        this.onLivenessChange = onLivenessChange;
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

    /** Equal at two nodes if their tables are. */
    long getDigest() {
        return digest;
    }

    List<NodeStatus> getStatuses() {
        return entries.values().stream().map(Entry::status).toList();
    }

    void publishOwnStatus(long schemaVersion) {
        Entry own = entries.get(context.getNodeId());
        long sequence =
                own == null ? (long) context.identity.incarnation() << INCARNATION_SHIFT : own.status.sequence() + 1;
        storeStatus(new NodeStatus(context.getNodeId(), sequence, false, schemaVersion));
    }

    void suspect(int nodeId) {
        Entry entry = entries.get(nodeId);
        if (entry != null) {
            merge(new NodeStatus(nodeId, entry.status.sequence(), true, entry.status.schemaVersion()));
        }
    }

    void merge(NodeStatus status) {
        Entry entry = entries.get(status.nodeId());
        if (entry == null ? context.getState().findNode(status.nodeId()) == null : !status.supersedes(entry.status)) {
            return;
        }
        if (entry != null && status.nodeId() == context.getNodeId()) {
            storeStatus(new NodeStatus(status.nodeId(), status.sequence() + 1, false, entry.status.schemaVersion()));
        } else {
            storeStatus(status);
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
        if (wasUp && status.isSuspected()) {
            context.scheduler.schedule(REFUTATION_TIMEOUT_MICROS, () -> markDown(status));
        } else if (!wasUp && !status.isSuspected()) {
            reportLiveness(status.nodeId(), true);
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
