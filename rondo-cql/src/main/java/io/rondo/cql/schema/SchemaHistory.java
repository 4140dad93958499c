package io.rondo.cql.schema;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

    /** Whether a column of {@code table} whose name matches {@code nameFilter} may have had another type, or other fields. */
    public boolean mayHaveChangedType(Table table, Predicate<String> nameFilter) {
        if (!mayBeRedefined(table)) {
            return false;
        }
        for (FormerColumn former : formerColumns) {
            Column current =
                    former.belongsTo(table) ? table.findColumn(former.column().name()) : null;
            if (current != null && !current.type().equals(former.column().type()) && nameFilter.test(current.name())) {
                return true;
            }
        }
        // Evictions are not recorded, so a history above half of its limit counts as incomplete.
        return formerColumns.stream().mapToLong(SchemaCodec::countBytes).sum() > MAX_FORMER_COLUMN_BYTES / 2;
    }

    /** Whether {@code former}, an element of {@link #formerColumns}, itself replaced a column of an incompatible type. */
    @SuppressWarnings("ReferenceEquality")
    public boolean wasRetyped(FormerColumn former) {
        return formerColumns.stream()
                .takeWhile(other -> other != former)
                .anyMatch(other -> other.conflictsWith(former));
    }

    /** Adds the change of one keyspace's tables, which are indexed by name. */
    SchemaHistory withChange(Map<String, Table> oldTables, Map<String, Table> newTables) {
        BitSet newRedefinedNames = (BitSet) redefinedNames.clone();
        List<FormerColumn> columns = new ArrayList<>(formerColumns);
        for (Table table : oldTables.values()) {
            Table newTable = newTables.get(table.name());
            List<Column> newColumns = newTable == null ? List.of() : newTable.columns();
            if (newColumns.equals(table.columns())) {
                continue;
            }
            newRedefinedNames.set(getFilterIndex(table));
            if (newTable == null) {
                columns.replaceAll(former -> former.belongsTo(table)
                        ? new FormerColumn(table.keyspace(), table.name(), former.column(), false)
                        : former);
            }
            for (Column column : table.columns()) {
                if (!newColumns.contains(column)) {
                    boolean isDropped =
                            newTable != null && newColumns.stream().noneMatch(other -> other.id() == column.id());
                    columns.addLast(new FormerColumn(table.keyspace(), table.name(), column, isDropped));
                }
            }
        }
        return new SchemaHistory(newRedefinedNames, retainNewest(columns));
    }

    /** Keeps the order in which each name had its types, because the IDs of prepared statements depend on it. */
    private static List<FormerColumn> retainNewest(List<FormerColumn> columns) {
        List<FormerColumn> retained = new ArrayList<>();
        Map<List<String>, FormerColumn> successors = new HashMap<>();
        long byteCount = 0;
        for (FormerColumn former : columns.reversed()) {
            if (!former.equals(successors.put(former.getQualifiedName(), former))) {
                byteCount += SchemaCodec.countBytes(former);
                if (byteCount > MAX_FORMER_COLUMN_BYTES) {
                    break;
                }
                retained.add(former);
            }
        }
        return List.copyOf(retained.reversed());
    }

    private static int getFilterIndex(Table table) {
        return Math.floorMod(table.toString().hashCode(), FILTER_BIT_COUNT);
    }
}
