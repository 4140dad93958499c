package io.rondo.cql.row;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What requests need from a table's schema.
 *
 * @param droppedColumnIds sorted. Their cells are ignored, and vanish when their row is next written.
 * @param needsExactClustering whether rows store {@link Cell#EXACT_CLUSTERING}
 */
public record TableLayout(
        Table table,
        List<Column> partitionKey,
        List<Column> clusteringKey,
        boolean hasStaticColumns,
        boolean hasCounters,
        int[] droppedColumnIds,
        boolean needsExactClustering) {

    /** An unprepared statement is planned for each request. Keys compare by identity. */
    private static final Cache<Table, TableLayout> LAYOUTS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(1024)
            .build();

    public static TableLayout of(Table table) {
        return LAYOUTS.get(table, TableLayout::create);
    }

    private static TableLayout create(Table table) {
        Set<Integer> columnIds = table.columns().stream().map(Column::id).collect(Collectors.toSet());
        return new TableLayout(
                table,
                table.getPartitionKey(),
                table.getClusteringKey(),
                !table.getColumns(Column.Kind.STATIC).isEmpty(),
                table.columns().stream().anyMatch(column -> column.type() == NativeType.COUNTER),
                IntStream.range(0, table.nextColumnId())
                        .filter(id -> !columnIds.contains(id))
                        .toArray(),
                table.getClusteringKey().stream()
                        .anyMatch(column -> column.type().contains(NativeType.DECIMAL::equals)));
    }

    public ColumnSpec describe(String name, DataType type) {
        return new ColumnSpec(table.keyspace(), table.name(), name, type);
    }

    public ColumnSpec describe(Column column) {
        return describe(column.name(), column.type());
    }
}
