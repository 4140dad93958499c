package io.rondo.cql.differential;

import io.rondo.cql.differential.Endpoint.Observation;

/** Recognizes the differences from Cassandra that docs/cql.md lists. */
final class KnownDifferences {
    private KnownDifferences() {}

    static boolean isRefusedOnlyByCassandra(Observation cassandra) {
        return false;
    }

    /** The name of the deliberate difference between the observations, or null if there is none. */
    static String explain(GeneratedStatement statement, Observation cassandra, Observation rondo) {
        return null;
    }
}
