package io.rondo.cql.system;

import io.rondo.cql.ddl.Replication;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What clients may know about the cluster. The server implements it. Thread-safe, and no method blocks. */
public interface ClusterView {
    /**
     * A node as drivers see it.
     *
     * @param clientAddress where it serves CQL
     * @param tokens the last token of each of its virtual nodes
     * @param schemaVersion the newest version of the schema register that the node is known to have. Drivers wait
     *     after DDL until it is the same on all nodes that they can reach.
     */
    record Node(
            UUID hostId,
            InetSocketAddress clientAddress,
            InetSocketAddress peerAddress,
            String datacenter,
            String zone,
            List<Long> tokens,
            long schemaVersion) {}

    enum Change {
        ADDED,
        REMOVED,
        /** Its tokens changed. */
        MOVED,
        UP,
        DOWN
    }

    String getClusterName();

    int getReplicationFactor();

    default Replication getReplication() {
        return new Replication(List.of(getLocalNode().datacenter()), getReplicationFactor());
    }

    Ranges getRanges();

    Node getLocalNode();

    /** Every node but the local one. */
    List<Node> getPeers();

    /**
     * The highest {@code Schema.fenceVersion} that this node or a peer has reported. When a database request succeeds, it
     * is at least that of a majority of the request's replicas at its start.
     */
    long getSchemaFence();

    /** How often {@code recover-range} has forced the metadata range. */
    int countMetadataLosses();

    /** See {@link io.rondo.protocol.ring.Topology#getLatestLossMicros}. */
    long getLatestLossMicros();

    /** Whether the nodes write an archive, which a change feed needs. */
    default boolean hasArchive() {
        return false;
    }

    /** Whether so many nodes are down that some range may lack a majority. */
    boolean mayLackMajority();

    FeatureLevel getFeatureLevel();

    /** A time by which every node of a release before 0.6.0 had stopped, or 0 if this cluster never had one. */
    long getIdCutoffMillis();

    /** Why this node refuses to read and write rows for clients, or null if it does not. */
    @Nullable
    String findImpairment();

    /** Whether each majority of each range is known to have a node with schema {@code version} or a later one. */
    CompletableFuture<Boolean> checkSchemaCoverage(long version);

    /** The origin of a write that this node coordinates. */
    WriteOrigin createWriteOrigin(long connectionId, long driverTimestamp);

    /** What the coordinator of {@code origin} knows of its response. Without an answer, it is possibly lost. */
    CompletableFuture<ResponseStatus> fetchResponseStatus(WriteOrigin origin);

    /** Whether the machine of node {@code nodeId} has refused the last connection, so that the sockets of its clients are closed too. */
    default boolean hasExited(int nodeId) {
        return false;
    }

    /** Calls {@code listener} with a peer's client address, on any thread, after {@link #getPeers} shows the change. */
    void addListener(BiConsumer<Change, InetSocketAddress> listener);

    /** The encoded trace that the node {@code nodeId} has under {@code traceId}. Empty if it has none or does not answer. */
    default CompletableFuture<byte[]> fetchTrace(int nodeId, UUID traceId) {
        return CompletableFuture.completedFuture(new byte[0]);
    }
}
