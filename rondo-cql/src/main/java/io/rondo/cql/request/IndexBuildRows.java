package io.rondo.cql.request;

import io.rondo.cql.index.BuildProgress;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The rows of {@code system_views.index_builds}. They come from the stored {@link BuildProgress}, and so are equal on all nodes. */
final class IndexBuildRows {
    static final String TABLE_NAME = "index_builds";

    private IndexBuildRows() {}

    static CompletableFuture<List<Map<String, Object>>> fetchRows(Environment environment) {
        List<CompletableFuture<Map<String, Object>>> rows = environment
                .getSchema()
                .getTables()
                .flatMap(table -> table.indexes().stream()
                        .filter(index -> !index.isReady())
                        .map(index -> BuildProgress.load(environment.database(), index)
                                .thenApply(progress -> describeBuild(table, index, progress))))
                .toList();
        return CompletableFuture.allOf(rows.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> rows.stream().map(CompletableFuture::join).toList());
    }

    private static Map<String, Object> describeBuild(Table table, Index index, BuildProgress progress) {
        return Map.of(
                "keyspace_name", table.keyspace(),
                "index_name", index.name(),
                "table_name", table.name(),
                "indexed_rows", progress.rowCount(),
                "percent", IndexBuilder.computePercent(table, progress));
    }
}
