package io.rondo.server.admin;

import io.netty.handler.codec.http.HttpHeaders;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and the node for which a request is intended, since its address may have passed to another. Each field is the
 * value of an optional header, and null matches any.
 */
public record Recipient(
        @Nullable String clusterId, @Nullable String nodeId) {
    public static final Recipient ANY = new Recipient(null, null);
    public static final String CLUSTER_ID_HEADER = "Rondo-Cluster-Id";
    public static final String NODE_ID_HEADER = "Rondo-Node-Id";

    static Recipient fromHeaders(HttpHeaders headers) {
        return new Recipient(headers.get(CLUSTER_ID_HEADER), headers.get(NODE_ID_HEADER));
    }

    /** Why the node {@code hostId} is not the recipient, or null if it is. {@code state} is null until it has joined. */
    @Nullable
    String findMismatch(@Nullable ClusterState state, UUID hostId) {
        if (clusterId != null
                && (state == null || !clusterId.equals(state.clusterId().toString()))) {
            return "the node at this address is not a member of cluster " + clusterId;
        }
        Node self = state == null ? null : state.findNode(hostId);
        return nodeId != null && (self == null || !nodeId.equals(Integer.toString(self.id())))
                ? "the node at this address is not node " + nodeId
                : null;
    }
}
