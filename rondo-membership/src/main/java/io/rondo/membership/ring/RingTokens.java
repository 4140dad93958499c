package io.rondo.membership.ring;

import io.rondo.membership.state.ClusterState;
import java.util.List;
import java.util.Map;

/** The tokens from which a driver's {@code NetworkTopologyStrategy} computes the true replicas. */
public final class RingTokens {
    private RingTokens() {}

    /** The tokens by node ID. Drivers are told only of the nodes in this map. */
    public static Map<Integer, List<Long>> compute(ClusterState state) {
        throw new UnsupportedOperationException();
    }
}
