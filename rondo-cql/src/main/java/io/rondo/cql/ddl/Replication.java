package io.rondo.cql.ddl;

import io.rondo.cql.CqlException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How the cluster replicates every keyspace.
 *
 * @param datacenters if there are several, each has one replica
 */
public record Replication(List<String> datacenters, int factor) {
    private static final String CLASS_PREFIX = "org.apache.cassandra.locator.";
    private static final String NETWORK_TOPOLOGY = "NetworkTopologyStrategy";
    private static final String DEFAULT_FACTOR_KEY = "replication_factor";

    /** The options that are not the name of a datacenter. */
    public static final List<String> RESERVED_KEYS = List.of("class", DEFAULT_FACTOR_KEY);

    /** The options from which drivers compute the replicas of a token. */
    public Map<String, String> toOptions() {
        Map<String, String> options = new TreeMap<>(Map.of("class", CLASS_PREFIX + NETWORK_TOPOLOGY));
        datacenters.forEach(datacenter -> options.put(datacenter, Integer.toString(getDatacenterFactor())));
        return options;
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
        int requestedCount = 0;
        for (Map.Entry<String, String> option : options.entrySet()) {
            String key = option.getKey();
            if (RESERVED_KEYS.contains(key)) {
                continue;
            }
            if (isSimple || !datacenters.contains(key)) {
                throw CqlException.configuration(
                        "Unrecognized option '" + key + "' of " + strategy + "; this cluster's "
                                + (datacenters.size() == 1 ? "only datacenter is '" : "datacenters are '")
                                + String.join("', '", datacenters) + "'");
            }
            requestedCount += parseFactor(
                    option.getValue(),
                    getDatacenterFactor(),
                    datacenters.size() == 1 ? "" : " in datacenter '" + key + "'");
        }
        if (!options.keySet().containsAll(datacenters)) {
            boolean namesDatacenter = datacenters.stream().anyMatch(options::containsKey);
            String defaultFactor =
                    options.getOrDefault(DEFAULT_FACTOR_KEY, Integer.toString(namesDatacenter ? 0 : factor));
            requestedCount = Math.max(requestedCount, parseFactor(defaultFactor, factor, ""));
        }
        if (requestedCount < factor) {
            warnings.add("The keyspace gets the cluster's replication factor " + factor
                    + (datacenters.size() == 1 ? "" : ", with one replica in each datacenter,") + " instead of "
                    + requestedCount);
        }
    }

    private int getDatacenterFactor() {
        return datacenters.size() == 1 ? factor : 1;
    }

    private static int parseFactor(String text, int maxFactor, String scope) {
        if (!text.matches("[0-9]{1,9}")) {
            throw CqlException.configuration(
                    "The replication factor must be a non-negative integer, but is '" + text + "'");
        }
        if (Integer.parseInt(text) > maxFactor) {
            throw CqlException.configuration(
                    "Replication factor " + text + " exceeds the cluster's replication factor " + maxFactor + scope);
        }
        return Integer.parseInt(text);
    }
}
