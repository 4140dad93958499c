package io.rondo.cql.schema;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The earlier definitions of tables, as far as statements that clients have prepared depend on them.
 *
 * @param redefinedNames a Bloom filter of the table names whose columns have ever changed or been dropped. Not modified.
 * @param formerColumns oldest first
 */
public record SchemaHistory(BitSet redefinedNames, List<FormerColumn> formerColumns) {
    static final SchemaHistory EMPTY = new SchemaHistory(new BitSet(), List.of());

    private static final int FILTER_BIT_COUNT = 1 << 14;

    /** About 10,000 columns. The oldest are forgotten, so that temporary tables cannot fill the schema. */
    private static final int MAX_FORMER_COLUMN_BYTES = 384 << 10;

    /** Whether a client may hold result metadata of an earlier definition of {@code table}. */
    public boolean mayBeRedefined(Table table) {
        return redefinedNames.get(getFilterIndex(table));
    }

    /** The former columns whose values a column of {@code table} could misread. */
    public Stream<FormerColumn> findConflicts(Table table) {
        return mayBeRedefined(table)
                ? formerColumns.stream().filter(former -> former.conflictsWith(table))
                : Stream.of();
    }

    /** Adds the change of one keyspace's tables, which are indexed by name. */
    SchemaHistory withChange(Map<String, Table> oldTables, Map<String, Table> newTables) {
        BitSet newRedefinedNames = (BitSet) redefinedNames.clone();
        SequencedSet<FormerColumn> columns = new LinkedHashSet<>(formerColumns);
        for (Table table : oldTables.values()) {
            Table newTable = newTables.get(table.name());
            List<Column> newColumns = newTable == null ? List.of() : newTable.columns();
            if (newColumns.equals(table.columns())) {
                continue;
            }
            newRedefinedNames.set(getFilterIndex(table));
            if (newTable == null) {
                columns = columns.stream()
                        .map(former -> former.belongsTo(table)
                                ? new FormerColumn(table.keyspace(), table.name(), former.column(), false)
                                : former)
                        .collect(Collectors.toCollection(LinkedHashSet::new));
            }
            for (Column column : table.columns()) {
                if (!newColumns.contains(column)) {
                    boolean isDropped =
                            newTable != null && newColumns.stream().noneMatch(other -> other.id() == column.id());
                    columns.addLast(new FormerColumn(table.keyspace(), table.name(), column, isDropped));
                }
            }
        }
        long byteCount = columns.stream().mapToLong(SchemaCodec::countBytes).sum();
        while (byteCount > MAX_FORMER_COLUMN_BYTES) {
            byteCount -= SchemaCodec.countBytes(columns.removeFirst());
        }
        return new SchemaHistory(newRedefinedNames, List.copyOf(columns));
    }

    private static int getFilterIndex(Table table) {
        return Math.floorMod(table.toString().hashCode(), FILTER_BIT_COUNT);
    }
}
