package io.rondo.membership.host;

import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.UUID;
import java.util.function.Consumer;

/** Called on the membership thread. */
public interface MembershipListener {
    /**
     * The node is a member and the cluster clock is trustworthy, so the host starts its engines on {@code state}. Called
     * once. Membership uses the database and the range statuses only afterwards.
     */
    void onReady(ClusterState state, int nodeId, int incarnation);

    /**
     * A newer state is durable, or a node has gossiped a new address, so the host passes {@code state} to every engine. Only called
     * after {@link #onReady}.
     */
    void onStateChange(ClusterState state);

    /** Another node came up or went down. Every node starts as down. */
    void onLivenessChange(Node node, boolean isUp);

    /** Another node that is up has restarted, refuted a suspicion, or called {@code Membership.renewStatus}. */
    default void onStatusRenewal(Node node) {}

    /** This node has been deleted from the directory. It holds no range, and the host stops it. */
    void onRemoved();

    /** Runs {@code action} on any thread if the archive's store has the whole log that this node, which holds no range, has kept for it. */
    default void runIfLogUploaded(Runnable action) {
        action.run();
    }

    /** Passes on the status of this node's response to a client's write in this incarnation, at once or later, on the calling thread. */
    default void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> callback) {
        callback.accept(ResponseStatus.SENT);
    }

    /** A condition that the operator should see, such as a wrong clock or a refused join. */
    void onWarning(String message);

    /** This node's trace of a client request, or no bytes if it has none with {@code traceId}. */
    default byte[] encodeTrace(UUID traceId) {
        return new byte[0];
    }
}
