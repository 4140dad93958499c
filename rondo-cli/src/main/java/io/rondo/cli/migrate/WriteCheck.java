package io.rondo.cli.migrate;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.rondo.cli.CommandException;
import io.rondo.cli.Poller;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Tests whether Cassandra has stopped changing a keyspace. The copy reads each partition once, and would miss a later write. */
final class WriteCheck {
    private static final String WRITE_COUNT_QUERY =
            "SELECT keyspace_name, table_name, count FROM system_views.local_write_latency";
    private static final String BATCH_QUERY = "SELECT id FROM system.batches LIMIT 1";
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

    /** Cassandra replays an interrupted batch every 10 s, once it is 4 s old. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private WriteCheck() {}

    /** Throws unless the role of {@code source} can read what {@link #waitUntilQuiet} needs. */
    static void checkAccess(CqlSession source) {
        try {
            source.execute(MigrateOptions.createStatement(WRITE_COUNT_QUERY));
            source.execute(MigrateOptions.createStatement(BATCH_QUERY));
        } catch (QueryValidationException e) {
            throw new CommandException(
                    "cannot tell whether the source still takes writes: " + e.getMessage()
                            + ". Grant SELECT on system_views.local_write_latency and system.batches, or pass --no-write-check",
                    e);
        }
    }

    /** Returns once no live node has written to {@code tableNames} for a while, and none has an unfinished batch. */
    static void waitUntilQuiet(CqlSession source, String keyspace, Set<String> tableNames, PrintWriter progress)
            throws IOException, InterruptedException {
        Poller.waitUntil(() -> findActivity(source, keyspace, tableNames), TIMEOUT, progress);
    }

    private static Optional<String> findActivity(CqlSession source, String keyspace, Set<String> tableNames)
            throws InterruptedException {
        Map<String, Long> earlierCounts = countWrites(source, keyspace, tableNames);
        Thread.sleep(QUIET_PERIOD);
        for (Node node : MigrateOptions.listConnectedNodes(source)) {
            if (source.execute(MigrateOptions.createStatement(BATCH_QUERY).setNode(node))
                            .one()
                    != null) {
                return Optional.of(
                        "the source still has an unfinished batch on node " + MigrateOptions.formatAddress(node));
            }
        }
        return countWrites(source, keyspace, tableNames).entrySet().stream()
                .filter(count -> !count.getValue().equals(earlierCounts.get(count.getKey())))
                .map(count -> "the source still takes writes to " + count.getKey() + "; stop the application")
                .findFirst();
    }

    /** By a description of the table and the node. */
    private static Map<String, Long> countWrites(CqlSession source, String keyspace, Set<String> tableNames) {
        Map<String, Long> counts = new TreeMap<>();
        for (Node node : MigrateOptions.listConnectedNodes(source)) {
            for (Row row : source.execute(
                    MigrateOptions.createStatement(WRITE_COUNT_QUERY).setNode(node))) {
                if (keyspace.equals(row.getString(0)) && tableNames.contains(row.getString(1))) {
                    counts.put(
                            "table " + row.getString(1) + " on node " + MigrateOptions.formatAddress(node),
                            row.getLong(2));
                }
            }
        }
        return counts;
    }
}
