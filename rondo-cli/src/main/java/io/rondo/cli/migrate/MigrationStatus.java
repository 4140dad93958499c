package io.rondo.cli.migrate;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rondo.cli.Table;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the tables of a keyspace that have a migration.
 *
 * @param errors see {@link SourceAccess}
 */
record MigrationStatus(boolean isComplete, List<TableStatus> tables, List<String> errors) {
    record TableStatus(
            String table,
            boolean isComplete,
            int percent,
            @Nullable Long estimatedRows) {}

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
        return new MigrationStatus(
                isComplete,
                tables,
                isComplete ? List.of() : SourceAccess.fetch(rondo, keyspace).errors());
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
