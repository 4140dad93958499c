package io.rondo.membership.state;

/** The stage of a node's membership. A node that has left is deleted from the directory. */
public enum NodeState {
    /** Registered. It gets no ranges yet, so that nodes that start together are planned together. */
    PENDING,
    /** Receiving ranges. */
    JOINING,
    ACTIVE,
    /** Alive, and handing over its ranges. */
    LEAVING,
    /** Presumed dead. Its ranges are being rebuilt from the other replicas. */
    REMOVING,
    /** Its join was cancelled, and it is returning the ranges that it had received. */
    CANCELLED;

    /** Whether the node has yet to receive some of its ranges. */
    public boolean isJoining() {
        return this == PENDING || this == JOINING;
    }

    /** Whether the node is to own ranges once all moves have finished. */
    public boolean isOwner() {
        return isJoining() || this == ACTIVE;
    }
}
