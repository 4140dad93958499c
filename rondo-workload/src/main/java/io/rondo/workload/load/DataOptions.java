package io.rondo.workload.load;

import java.util.regex.Pattern;

/**
 * The data that a workload uses.
 *
 * @param firstPlayer the lowest player ID; generators with disjoint ID ranges do not share rows
 * @param preload whether the schema is created and the rows are written, replacing any that exist
 */
public record DataOptions(String keyspace, long firstPlayer, int playerCount, boolean preload) {
    public static final String DEFAULT_KEYSPACE = "bench";
    private static final Pattern KEYSPACE_NAME = Pattern.compile("[a-z][a-z0-9_]{0,47}");

    public DataOptions {
        if (!KEYSPACE_NAME.matcher(keyspace).matches()) {
            throw new IllegalArgumentException(
                    "The keyspace must match " + KEYSPACE_NAME + ", but is '" + keyspace + "'");
        }
        LoadOptions.requireRange("first player", firstPlayer, 0, Integer.MAX_VALUE);
        LoadOptions.requireRange("player count", playerCount, 2, 100_000_000);
    }

    public static DataOptions forPlayers(int playerCount) {
        return new DataOptions(DEFAULT_KEYSPACE, 0, playerCount, true);
    }

    /** Returns {@code cql} with each {@code $keyspace} replaced by the quoted keyspace name. */
    public String qualify(String cql) {
        return cql.replace("$keyspace", '"' + keyspace + '"');
    }
}
