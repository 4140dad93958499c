package io.rondo.membership.state;

import io.rondo.protocol.ring.NodeSet;

/** One node's opinion of which nodes are running. No safety rule depends on it. */
public interface Liveness {
    boolean isUp(int nodeId);

    /** How long {@code nodeId} has been down as far as this node has seen; 0 if it is up. */
    long getDownMicros(int nodeId);

    default boolean hasMajority(NodeSet replicas) {
        return replicas.stream().filter(this::isUp).count() > replicas.size() / 2;
    }
}
