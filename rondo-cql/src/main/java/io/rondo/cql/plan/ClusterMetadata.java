package io.rondo.cql.plan;

import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.ring.FeatureLevel;

/** What the node of an {@link Execution} currently knows about its cluster. Thread-safe. */
public interface ClusterMetadata {
    /** Decides which commands and syntax every node understands. */
    FeatureLevel getFeatureLevel();

    /** A request ID up to this time may have been used before release 0.6.0. It keeps a stored outcome, and otherwise never runs. */
    default long getIdCutoffMillis() {
        return -1;
    }

    /** See {@link io.rondo.protocol.ring.Topology#getLatestLossMicros}. */
    default long getLatestLossMicros() {
        return 0;
    }

    /** The schema from which the plan was made, or a later one. */
    Schema getSchema();

    /** The outcomes that a restore or an earlier release may have lost. */
    InheritedHorizon getInheritedHorizon();
}
