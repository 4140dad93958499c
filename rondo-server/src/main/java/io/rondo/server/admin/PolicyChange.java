package io.rondo.server.admin;

import io.rondo.membership.state.ClusterPolicy;

/** A request that changes the cluster's policy. */
interface PolicyChange {
    /** Throws {@link IllegalArgumentException} if the request is invalid, which does not depend on {@code policy} */
    ClusterPolicy applyTo(ClusterPolicy policy);

    String describeResult();
}
