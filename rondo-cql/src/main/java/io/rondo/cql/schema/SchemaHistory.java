package io.rondo.cql.schema;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The earlier definitions of tables, as far as statements that clients have prepared depend on them.
 *
 * @param redefinedNames the bits of each {@link Filter}, which earlier releases copy without knowing them all. Not modified.
 * @param formerColumns oldest first
 */
public record SchemaHistory(BitSet redefinedNames, List<FormerColumn> formerColumns) {
    static final SchemaHistory EMPTY = new SchemaHistory(new BitSet(), List.of());

    /** A Bloom filter in {@link #redefinedNames}. */
    private enum Filter {
        /** Tables whose columns have ever changed or been dropped. */
        REDEFINED_TABLES(0, 1 << 14),
        /** Columns in which release 0.6.0 or a later one has renamed a field or widened a type. An earlier change alters no statement ID. */
        COMPATIBLE_CHANGES(1 << 14, 1 << 14),
        /** Columns whose former types were evicted. */
        EVICTED_COLUMNS(1 << 15, 1 << 17);

        private final int offset;
        private final int bitCount;

        Filter(int offset, int bitCount) {
            this.offset = offset;
            this.bitCount = bitCount;
        }

        int getIndex(List<String> qualifiedName) {
            return offset + Math.floorMod(String.join(".", qualifiedName).hashCode(), bitCount);
        }
    }

    /** About 10,000 columns that are not pinned. The oldest are evicted, so that temporary tables cannot fill the schema. */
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

    /** The former columns of {@code table} whose renamed fields and widened types are part of statement IDs. */
    public Stream<FormerColumn> findCompatibleChanges(Table table) {
        return mayBeRedefined(table)
                ? formerColumns.stream().filter(former -> former.belongsTo(table) && isChangeRecorded(former))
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
        // Release 0.5.0 records no evictions, so a history above half of its limit counts as incomplete.
        return table.columns().stream()
                        .anyMatch(column -> mayBeEvicted(table, column) && nameFilter.test(column.name()))
                || formerColumns.stream().mapToLong(SchemaCodec::countBytes).sum() > MAX_FORMER_COLUMN_BYTES / 2;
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
        SchemaHistory changed = new SchemaHistory(newRedefinedNames, removeRepetitions(columns));
        for (Table table : newTables.values()) {
            Table oldTable = oldTables.get(table.name());
            if (oldTable == null || !oldTable.columns().equals(table.columns())) {
                changed = changed.withNewColumns(table, oldTable == null ? Set.of() : Set.copyOf(oldTable.columns()));
            }
        }
        return changed;
    }

    /** Evicts the names that changed least recently, each with all of its types. {@code keyspaces} are the current ones. */
    SchemaHistory evictOldest(Map<String, Keyspace> keyspaces) {
        Set<List<String>> retainedNames = findPinnedNames(keyspaces);
        Map<List<String>, Integer> byteCounts = new LinkedHashMap<>();
        formerColumns
                .reversed()
                .forEach(former ->
                        byteCounts.merge(former.getQualifiedName(), SchemaCodec.countBytes(former), Integer::sum));
        byteCounts.keySet().removeAll(retainedNames);
        BitSet filters = (BitSet) redefinedNames.clone();
        long byteCount = 0;
        for (Map.Entry<List<String>, Integer> entry : byteCounts.entrySet()) {
            byteCount += entry.getValue();
            if (byteCount > MAX_FORMER_COLUMN_BYTES) {
                filters.set(Filter.EVICTED_COLUMNS.getIndex(entry.getKey()));
            } else {
                retainedNames.add(entry.getKey());
            }
        }
        return new SchemaHistory(filters, streamFormerColumns(retainedNames).toList());
    }

    int countPinnedBytes(Map<String, Keyspace> keyspaces) {
        return streamFormerColumns(findPinnedNames(keyspaces))
                .mapToInt(SchemaCodec::countBytes)
                .sum();
    }

    /** The columns of {@code keyspaces} whose former types are part of statement IDs. */
    private Set<List<String>> findPinnedNames(Map<String, Keyspace> keyspaces) {
        Set<List<String>> names = new HashSet<>();
        for (FormerColumn former : formerColumns) {
            Keyspace keyspace = keyspaces.get(former.keyspace());
            Table table = keyspace == null ? null : keyspace.tables().get(former.table());
            if (table != null
                    && (former.conflictsWith(table) || (isChangeRecorded(former) && needsNewEncoder(former, table)))) {
                names.add(former.getQualifiedName());
            }
        }
        return names;
    }

    private Stream<FormerColumn> streamFormerColumns(Set<List<String>> qualifiedNames) {
        return formerColumns.stream().filter(former -> qualifiedNames.contains(former.getQualifiedName()));
    }

    /** Records the evicted names and the renamed fields among the columns of {@code table} that are not in {@code oldColumns}. */
    private SchemaHistory withNewColumns(Table table, Set<Column> oldColumns) {
        BitSet filters = (BitSet) redefinedNames.clone();
        List<FormerColumn> columns = new ArrayList<>(formerColumns);
        Map<String, List<FormerColumn>> formerByName = formerColumns.stream()
                .filter(former -> former.belongsTo(table))
                .collect(Collectors.groupingBy(former -> former.column().name()));
        for (Column column : table.columns()) {
            if (oldColumns.contains(column)) {
                continue;
            }
            List<FormerColumn> predecessors = formerByName.getOrDefault(column.name(), List.of());
            if (predecessors.isEmpty() && mayBeEvicted(table, column)) {
                columns.add(FormerColumn.createPlaceholder(table, column));
            } else if (predecessors.stream().anyMatch(former -> needsNewEncoder(former, table))) {
                filters.set(Filter.COMPATIBLE_CHANGES.getIndex(
                        predecessors.getFirst().getQualifiedName()));
            }
        }
        return new SchemaHistory(filters, List.copyOf(columns));
    }

    private boolean mayBeEvicted(Table table, Column column) {
        return mayBeRedefined(table)
                && redefinedNames.get(
                        Filter.EVICTED_COLUMNS.getIndex(List.of(table.keyspace(), table.name(), column.name())));
    }

    private boolean isChangeRecorded(FormerColumn former) {
        return redefinedNames.get(Filter.COMPATIBLE_CHANGES.getIndex(former.getQualifiedName()));
    }

    private static boolean needsNewEncoder(FormerColumn former, Table table) {
        return former.findRenamedFields(table).findAny().isPresent()
                || former.findWidenedTypes(table).findAny().isPresent();
    }

    /** Keeps the order in which each name had its types, because the IDs of prepared statements depend on it. */
    private static List<FormerColumn> removeRepetitions(List<FormerColumn> columns) {
        List<FormerColumn> retained = new ArrayList<>();
        Map<List<String>, FormerColumn> successors = new HashMap<>();
        for (FormerColumn former : columns.reversed()) {
            if (!former.equals(successors.put(former.getQualifiedName(), former))) {
                retained.add(former);
            }
        }
        return List.copyOf(retained.reversed());
    }

    private static int getFilterIndex(Table table) {
        return Filter.REDEFINED_TABLES.getIndex(List.of(table.keyspace(), table.name()));
    }
}
