package io.rondo.server.restore;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.UserType;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.RowSink;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.List;

/**
 * Removes the cells of columns and fields that were added after the restored point. Under clock skew, a write can have a lower timestamp than the
 * {@code ALTER} that it depends on, and the next column or field of the restored table would get the ID of such a cell.
 */
final class FutureCellFilter implements RowSink {
    private static final int[] NO_COLUMNS = new int[0];

    /** @param fieldCountsByColumnId has the columns of user-defined types that are not frozen */
    private record Bounds(int nextColumnId, Int2IntMap fieldCountsByColumnId) {
        static Bounds of(Table table) {
            Int2IntMap fieldCounts = new Int2IntOpenHashMap();
            for (Column column : table.columns()) {
                if (column.type() instanceof UserType type && type.isMultiCell()) {
                    fieldCounts.put(column.id(), type.fieldTypes().size());
                }
            }
            return new Bounds(table.nextColumnId(), fieldCounts);
        }

        boolean contains(Cell cell) {
            return cell.getColumnId() < nextColumnId
                    && (cell.getKey() == null
                            || !fieldCountsByColumnId.containsKey(cell.getColumnId())
                            || cell.getKey().toLong() < fieldCountsByColumnId.get(cell.getColumnId()));
        }
    }

    private final Int2ObjectMap<Bounds> boundsByTableId = new Int2ObjectOpenHashMap<>();
    private final StoredRow storedRow = new StoredRow();
    private final RowSink sink;

    FutureCellFilter(Schema schema, RowSink sink) {
        schema.getTables().forEach(table -> boundsByTableId.put(table.id(), Bounds.of(table)));
        this.sink = sink;
    }

    @Override
    public void addRow(Write.Put row) throws IOException, InterruptedException {
        Bounds bounds = boundsByTableId.get(Partition.getTableId(row.key()));
        List<Cell> cells = bounds == null
                ? List.of()
                : storedRow
                        .load(row.value(), Long.MIN_VALUE, ClockGaps.NONE, NO_COLUMNS)
                        .getAllCells();
        if (bounds == null || cells.stream().allMatch(bounds::contains)) {
            sink.addRow(row);
            return;
        }
        RowEncoder encoder = new RowEncoder();
        cells.stream().filter(bounds::contains).forEach(encoder::addCell);
        if (encoder.isLive()) {
            sink.addRow(new Write.Put(row.key(), encoder.toArray()));
        }
    }

    @Override
    public void flushRows() throws IOException, InterruptedException {
        sink.flushRows();
    }
}
