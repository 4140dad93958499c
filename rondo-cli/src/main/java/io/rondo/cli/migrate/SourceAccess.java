package io.rondo.cli.migrate;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Whether the nodes of Rondo can read the source of a keyspace.
 *
 * @param isSourceRead whether every live node has read the source, or has nothing left to read
 * @param errors the last failure of each node and table, while that table is being copied. The node retries.
 */
record SourceAccess(boolean isSourceRead, List<String> errors) {
    /** Asks every live node. One that fails meanwhile is left out. */
    static SourceAccess fetch(CqlSession rondo, String keyspace) {
        SimpleStatement query = MigrateOptions.createStatement(
                "SELECT * FROM system_views.migration_sources WHERE keyspace_name = ?", keyspace);
        Map<String, CompletableFuture<Iterable<Row>>> answersByAddress = new LinkedHashMap<>();
        for (Node node : MigrateOptions.listConnectedNodes(rondo)) {
            answersByAddress.put(
                    MigrateOptions.formatAddress(node),
                    rondo.executeAsync(query.setNode(node))
                            .handle((result, error) -> error == null ? result.currentPage() : List.<Row>of())
                            .toCompletableFuture());
        }
        List<String> errors = new ArrayList<>();
        boolean isSourceRead = true;
        for (Map.Entry<String, CompletableFuture<Iterable<Row>>> answer : answersByAddress.entrySet()) {
            List<Row> rows = new ArrayList<>();
            answer.getValue().join().forEach(rows::add);
            isSourceRead &= rows.isEmpty() || rows.stream().anyMatch(row -> row.getBoolean("has_read_source"));
            rows.stream()
                    .filter(row -> !requireNonNull(row.getString("last_error")).isEmpty())
                    .forEach(row -> errors.add("node %s, table %s: %s"
                            .formatted(answer.getKey(), row.getString("table_name"), row.getString("last_error"))));
        }
        return new SourceAccess(isSourceRead, errors);
    }
}
