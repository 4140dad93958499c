package io.rondo.cql.ddl;

import io.rondo.cql.CqlException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** How the cluster replicates every keyspace. */
public record Replication(String datacenter, int factor) {
    private static final String CLASS_PREFIX = "org.apache.cassandra.locator.";
    private static final String NETWORK_TOPOLOGY = "NetworkTopologyStrategy";
    private static final String DEFAULT_FACTOR_KEY = "replication_factor";

    /** The options from which drivers compute the replicas of a token. */
    public Map<String, String> toOptions() {
        return new TreeMap<>(Map.of("class", CLASS_PREFIX + NETWORK_TOPOLOGY, datacenter, Integer.toString(factor)));
    }

    /** Refuses options that ask for more than the cluster gives, and warns of those that ask for less. */
    void checkOptions(Map<String, String> options, Collection<String> warnings) {
        String strategy = options.getOrDefault("class", "").replace(CLASS_PREFIX, "");
        boolean isSimple = strategy.equals("SimpleStrategy");
        if (!isSimple && !strategy.equals(NETWORK_TOPOLOGY)) {
            throw CqlException.configuration(
                    "The replication 'class' must be NetworkTopologyStrategy or SimpleStrategy, but is '" + strategy
                            + "'");
        }
        for (String key : options.keySet()) {
            if (!key.equals("class") && !key.equals(DEFAULT_FACTOR_KEY) && (isSimple || !key.equals(datacenter))) {
                throw CqlException.configuration("Unrecognized option '" + key + "' of " + strategy
                        + "; this cluster's only datacenter is '" + datacenter + "'");
            }
        }
        String requested =
                options.getOrDefault(datacenter, options.getOrDefault(DEFAULT_FACTOR_KEY, Integer.toString(factor)));
        if (!requested.matches("[0-9]{1,9}")) {
            throw CqlException.configuration(
                    "The replication factor must be a non-negative integer, but is '" + requested + "'");
        }
        if (Integer.parseInt(requested) > factor) {
            throw CqlException.configuration(
                    "Replication factor " + requested + " exceeds the cluster's replication factor " + factor);
        }
        if (Integer.parseInt(requested) < factor) {
            warnings.add("The keyspace gets the cluster's replication factor " + factor + " instead of " + requested);
        }
    }
}
