package io.rondo.cql.reclaim;

import io.rondo.cql.command.PruneCommand;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Finds the rows that still store cells of dropped columns. */
public final class DroppedCells {
    private static final int MAX_ROWS_PER_COMMAND = 64;

    private DroppedCells() {}

    public static Stream<PruneCommand> createCommands(Schema schema, List<Row> rows) {
        return schema.getTables()
                .filter(table -> table.columns().size() < table.nextColumnId())
                .flatMap(table -> createCommands(table, rows));
    }

    private static Stream<PruneCommand> createCommands(Table table, List<Row> rows) {
        int[] columnIds = TableLayout.of(table).droppedColumnIds();
        return rows.stream()
                .filter(row ->
                        Partition.getTableId(row.key()) == table.id() && PruneCommand.hasCellOf(row.value(), columnIds))
                .map(row -> Span.ofKey(row.key()))
                .gather(Gatherers.windowFixed(MAX_ROWS_PER_COMMAND))
                .map(spans -> new PruneCommand(spans, columnIds));
    }
}
