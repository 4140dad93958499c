package io.rondo.server.migration;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rondo.cql.schema.Migration.WriteCount;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Reads the metrics in which the nodes of Cassandra count the writes to a table. */
public final class WriteCounts {
    private static final String GENERATION_QUERY = "SELECT gossip_generation FROM system.local";
    private static final String COUNT_QUERY =
            "SELECT count FROM system_views.%s_write_latency WHERE keyspace_name = ? AND table_name = ?";

    private WriteCounts() {}

    /** Asks every node that has a connection, and fails if none has. */
    public static CompletableFuture<List<WriteCount>> fetchCounts(CqlSession source, String keyspace, String table) {
        List<CompletableFuture<WriteCount>> counts = source.getMetadata().getNodes().values().stream()
                .filter(node -> node.getOpenConnections() > 0)
                .map(node -> fetchNodeCount(source, node, keyspace, table))
                .toList();
        return counts.isEmpty()
                ? CompletableFuture.failedFuture(new NoNodeAvailableException())
                : CompletableFuture.allOf(counts.toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ ->
                                counts.stream().map(CompletableFuture::join).toList());
    }

    private static CompletableFuture<WriteCount> fetchNodeCount(
            CqlSession source, Node node, String keyspace, String table) {
        CompletableFuture<Long> generation = fetchNumber(source, node, GENERATION_QUERY);
        CompletableFuture<Long> coordinated =
                fetchNumber(source, node, COUNT_QUERY.formatted("coordinator"), keyspace, table);
        CompletableFuture<Long> applied = fetchNumber(source, node, COUNT_QUERY.formatted("local"), keyspace, table);
        CompletableFuture<Long> paxos = fetchNumber(source, node, COUNT_QUERY.formatted("local"), "system", "paxos");
        return CompletableFuture.allOf(generation, coordinated, applied, paxos)
                .thenApply(_ -> new WriteCount(
                        Objects.hash(requireNonNull(node.getHostId()), generation.join()),
                        coordinated.join(),
                        applied.join(),
                        paxos.join()));
    }

    private static CompletableFuture<Long> fetchNumber(CqlSession source, Node node, String query, Object... values) {
        return source.executeAsync(SimpleStatement.newInstance(query, values).setNode(node))
                .thenApply(result -> {
                    Row row = result.one();
                    return row != null && row.getObject(0) instanceof Number number ? number.longValue() : 0L;
                })
                .toCompletableFuture();
    }
}
