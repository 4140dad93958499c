package io.rondo.cql.interpreter;

import io.rondo.cql.interpreter.Request.Table;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rows of the {@link Interpreter}. */
final class State {
    static final long NO_EXPIRY = Long.MAX_VALUE;

    /** The position of the static row. */
    static final long STATIC_POSITION = Long.MIN_VALUE;

    /** @param key that of a map's entry, and otherwise null */
    record Cell(Long key, Number value, long writeMicros, long expiryMicros) {}

    record RowId(Table table, int partition, long position) {
        RowId withPosition(long newPosition) {
            return new RowId(table, partition, newPosition);
        }
    }

    /** The cell of {@link Column#POSITION} is the marker that an INSERT writes. */
    private final Map<RowId, Map<Column, List<Cell>>> rows = new HashMap<>();

    /** A copy without the cells that have expired at {@code nowMicros}. */
    State copyLiveCells(long nowMicros) {
        State copy = new State();
        rows.forEach((id, row) -> row.forEach((column, cells) -> cells.stream()
                .filter(cell -> cell.expiryMicros > nowMicros)
                .forEach(cell -> copy.getCells(id, column).add(cell))));
        return copy;
    }

    /** The modifiable cells of {@code column}, which are those of the static row if it is static. */
    List<Cell> getCells(RowId id, Column column) {
        return rows.computeIfAbsent(
                        column.getKind() == Column.Kind.STATIC ? id.withPosition(STATIC_POSITION) : id,
                        _ -> new EnumMap<>(Column.class))
                .computeIfAbsent(column, _ -> new ArrayList<>());
    }

    boolean exists(RowId id) {
        return rows.getOrDefault(id, Map.of()).values().stream().anyMatch(cells -> !cells.isEmpty());
    }

    void deleteRow(RowId id) {
        rows.remove(id);
    }

    /** The clustered rows of one partition that exist, by ascending position. */
    List<RowId> listRows(Table table, int partition) {
        TreeMap<Long, RowId> idsByPosition = new TreeMap<>();
        listRows(table).stream()
                .filter(id -> id.partition == partition)
                .forEach(id -> idsByPosition.put(id.position, id));
        return List.copyOf(idsByPosition.values());
    }

    /** The positions of the rows of {@code table} by their value of {@link Column#INDEXED}. */
    Map<Number, List<RowId>> groupByIndexedValue(Table table) {
        Map<Number, List<RowId>> groups = new HashMap<>();
        for (RowId id : listRows(table)) {
            getCells(id, Column.INDEXED)
                    .forEach(cell -> groups.computeIfAbsent(cell.value, _ -> new ArrayList<>())
                            .add(id));
        }
        return groups;
    }

    private List<RowId> listRows(Table table) {
        return rows.keySet().stream()
                .filter(id -> id.table.equals(table) && id.position != STATIC_POSITION && exists(id))
                .toList();
    }
}
