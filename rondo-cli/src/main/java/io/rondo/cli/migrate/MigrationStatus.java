package io.rondo.cli.migrate;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rondo.cli.Table;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the tables of a keyspace that have a migration.
 *
 * @param errors the last failure of each node and table, while that table is being copied. The node retries.
 * @param isSourceRead whether every live node has read the source, or has nothing left to read
 */
record MigrationStatus(boolean isComplete, List<TableStatus> tables, List<String> errors, boolean isSourceRead) {
    record TableStatus(
            String table,
            boolean isComplete,
            int percent,
            @Nullable Long estimatedRows) {}

    /** Asks every live node. One that fails meanwhile is left out. */
    static MigrationStatus fetch(CqlSession rondo, String keyspace) {
        SimpleStatement query = MigrateOptions.createStatement(
                "SELECT * FROM system_views.migrations WHERE keyspace_name = ?", keyspace);
        List<TableStatus> tables = rondo.execute(query.setIdempotent(true))
                .map(row -> new TableStatus(
                        requireNonNull(row.getString("table_name")),
                        row.getBoolean("is_complete"),
                        row.getInt("percent"),
                        row.get("estimated_rows", Long.class)))
                .all();
        boolean isComplete = tables.stream().allMatch(TableStatus::isComplete);
        Map<Node, CompletableFuture<AsyncResultSet>> answers = new LinkedHashMap<>();
        for (Node node : isComplete ? List.<Node>of() : MigrateOptions.listConnectedNodes(rondo)) {
            answers.put(node, rondo.executeAsync(query.setNode(node)).toCompletableFuture());
        }
        List<String> errors = new ArrayList<>();
        boolean isSourceRead = true;
        for (Map.Entry<Node, CompletableFuture<AsyncResultSet>> answer : answers.entrySet()) {
            List<Row> rows = new ArrayList<>();
            answer.getValue()
                    .thenAccept(result -> result.currentPage().forEach(rows::add))
                    .handle((_, _) -> true)
                    .join();
            rows.removeIf(row -> row.getBoolean("is_complete"));
            isSourceRead &= rows.isEmpty() || rows.stream().anyMatch(row -> row.getBoolean("has_read_source"));
            rows.stream()
                    .filter(row -> !requireNonNull(row.getString("last_error")).isEmpty())
                    .forEach(row -> errors.add("node %s, table %s: %s"
                            .formatted(
                                    MigrateOptions.formatAddress(answer.getKey()),
                                    row.getString("table_name"),
                                    row.getString("last_error"))));
        }
        return new MigrationStatus(isComplete, tables, errors, isSourceRead);
    }

    String formatSummary() {
        return "%d of %d tables are complete, and %d%% are copied on average%s"
                .formatted(
                        tables.stream().filter(TableStatus::isComplete).count(),
                        tables.size(),
                        tables.stream().mapToInt(TableStatus::percent).sum() / Math.max(1, tables.size()),
                        errors.isEmpty() ? "" : "; last error on " + errors.getFirst());
    }

    void print(PrintWriter output) {
        Table text = new Table("TABLE", "STATE", "PERCENT", "ROWS_SO_FAR");
        tables.forEach(status -> text.addRow(
                status.table,
                status.isComplete ? "complete" : "copying",
                status.percent,
                status.estimatedRows == null ? "" : "~" + status.estimatedRows));
        text.print(output);
        errors.forEach(error -> output.println("Last error on " + error));
        output.println(isComplete ? "Rondo no longer reads the source." : "Keep the source running, and unchanged.");
    }
}
