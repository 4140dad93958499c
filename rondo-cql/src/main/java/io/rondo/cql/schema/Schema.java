package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.type.UserType;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keyspaces that users have created.
 *
 * @param nextTableId above the ID of every table and index that has ever existed
 * @param fenceVersion the register version of the last change that altered, truncated or dropped a table. A plan from
 *     an earlier version may name retired IDs, and must not run.
 * @param isRestoring whether a restore has yet to write some of the rows
 * @param restoresByTableId the unfinished restores of single tables
 */
public record Schema(
        Map<String, Keyspace> keyspaces,
        int nextTableId,
        SchemaHistory history,
        long fenceVersion,
        InheritedHorizon inheritedHorizon,
        boolean isRestoring,
        KeyHistory keyHistory,
        Map<Integer, TableRestore> restoresByTableId) {
    public static final Schema EMPTY = new Schema(
            Map.of(), 1, SchemaHistory.EMPTY, 0, InheritedHorizon.UNBOUNDED, false, KeyHistory.EMPTY, Map.of());

    private static final int TABLE_ID_BLOCK_SIZE = 1 << 20;
    private static final int TABLE_ID_GENERATION_COUNT = 16;

    public Schema {
        keyspaces = Collections.unmodifiableMap(new TreeMap<>(keyspaces));
        restoresByTableId = Collections.unmodifiableMap(new TreeMap<>(restoresByTableId));
    }

    /** A schema for planning only, with nothing but {@code tables} and {@code types}. */
    public static Schema ofDefinitions(Collection<Table> tables, Collection<UserType> types) {
        Map<String, Map<String, Table>> tablesByKeyspace = new HashMap<>();
        Map<String, Map<String, UserType>> typesByKeyspace = new HashMap<>();
        tables.forEach(table -> tablesByKeyspace
                .computeIfAbsent(table.keyspace(), _ -> new HashMap<>())
                .put(table.name(), table.withoutCommentAndConstraints()));
        types.forEach(type -> typesByKeyspace
                .computeIfAbsent(type.keyspace(), _ -> new HashMap<>())
                .put(type.name(), type));
        Map<String, Keyspace> keyspaces = new HashMap<>();
        tablesByKeyspace.forEach((name, keyspaceTables) ->
                keyspaces.put(name, new Keyspace(name, typesByKeyspace.getOrDefault(name, Map.of()), keyspaceTables)));
        return new Schema(
                keyspaces,
                EMPTY.nextTableId,
                EMPTY.history,
                EMPTY.fenceVersion,
                EMPTY.inheritedHorizon,
                false,
                KeyHistory.EMPTY,
                Map.of());
    }

    public Stream<Table> getTables() {
        return keyspaces.values().stream().flatMap(keyspace -> keyspace.tables().values().stream());
    }

    /** Whether this schema has exactly the definition {@code table}. */
    public boolean hasTable(Table table) {
        return table.equals(findTable(table.keyspace(), table.name()));
    }

    /** Matches the IDs that DROP and TRUNCATE have retired. No later schema uses them, so their rows are garbage. */
    public IntPredicate getRetiredTableIds() {
        Set<Integer> liveIds = getTables().flatMap(Table::streamIds).collect(Collectors.toSet());
        return id -> id > 0 && id < nextTableId && !liveIds.contains(id);
    }

    /**
     * Skips to the table IDs that follow {@code metadataLossCount} losses of the metadata range. Rows can outlive the lost schema
     * version that assigned their table ID, so blocks of IDs belong to these generations in turn.
     */
    public Schema withTableIdGeneration(int metadataLossCount) {
        int blockIndex = nextTableId / TABLE_ID_BLOCK_SIZE;
        int skippedBlockCount = Math.floorMod(metadataLossCount - blockIndex, TABLE_ID_GENERATION_COUNT);
        int tableId = Math.max(nextTableId, Math.multiplyExact(blockIndex + skippedBlockCount, TABLE_ID_BLOCK_SIZE));
        return new Schema(
                keyspaces,
                tableId,
                history,
                fenceVersion,
                inheritedHorizon,
                isRestoring,
                keyHistory,
                restoresByTableId);
    }

    /** Raises the fence to {@code version} unless every table of {@code previous} is unchanged in this schema. */
    public Schema withFenceAfter(Schema previous, long version) {
        Set<Table> tables = getTables().collect(Collectors.toSet());
        return previous.getTables().allMatch(tables::contains) ? this : withFence(version);
    }

    /** Records that no node deletes outcomes without a horizon after {@code nowMicros}, unless that is recorded already. */
    public Schema withUpgradeCompleted(long nowMicros) {
        if (!inheritedHorizon.equals(InheritedHorizon.UNBOUNDED)) {
            return this;
        }
        InheritedHorizon bounded =
                equals(EMPTY) ? InheritedHorizon.NONE : new InheritedHorizon(Horizon.EMPTY, nowMicros / 1000);
        return new Schema(
                keyspaces, nextTableId, history, fenceVersion, bounded, isRestoring, keyHistory, restoresByTableId);
    }

    /** This schema for a new cluster, whose register versions start again, so it has no fence. */
    public Schema toRestored(InheritedHorizon restoredHorizon, boolean lacksRows) {
        return new Schema(
                        keyspaces,
                        nextTableId,
                        history,
                        EMPTY.fenceVersion,
                        restoredHorizon,
                        lacksRows,
                        keyHistory,
                        restoresByTableId)
                .withTableIdGeneration(0);
    }

    public Schema withFence(long version) {
        return new Schema(
                keyspaces, nextTableId, history, version, inheritedHorizon, isRestoring, keyHistory, restoresByTableId);
    }

    /**
     * Records the definitions of {@code previous} that have lost a column, and {@code nowMillis} if a creation or a rename has given a
     * table another partition key than it once had.
     */
    public Schema withKeyChangeAfter(Schema previous, long nowMillis) {
        KeyHistory extended = keyHistory.withFormerTables(
                previous.getTables()
                        .filter(former -> {
                            Table table = findTable(former.keyspace(), former.name());
                            return table == null
                                    || (!table.columns().equals(former.columns())
                                            && !Set.copyOf(table.columns()).containsAll(former.columns()));
                        })
                        .toList(),
                nowMillis);
        if (getTables().count() > previous.getTables().count()) {
            extended.checkCapacity();
        }
        boolean hasKeyChange = getTables().anyMatch(table -> {
            Table former = previous.findTable(table.keyspace(), table.name());
            return (former == null || !former.getPartitionKey().equals(table.getPartitionKey()))
                    && extended.hasOtherKey(table);
        });
        return withKeyHistory(hasKeyChange ? extended.withChangeAt(nowMillis) : extended);
    }

    /** Records {@link KeyHistory#cutoffMillis}, unless that is done already. No node of an earlier release may remain at {@code nowMillis}. */
    public Schema withIdCutoff(long cutoffMillis, long nowMillis) {
        if (keyHistory.hasCutoff()) {
            return this;
        }
        // Release 0.6.0 evicted definitions without their keys, but only from a history of this size.
        boolean mayLackKeys = new SchemaCodec().countExemptBytes(this) > KeyHistory.MAX_FORMER_TABLE_BYTES / 2;
        return withKeyHistory(keyHistory.withBounds(mayLackKeys ? nowMillis : 0, cutoffMillis));
    }

    public @Nullable Table findTable(String keyspaceName, String tableName) {
        Keyspace keyspace = keyspaces.get(keyspaceName);
        return keyspace == null ? null : keyspace.tables().get(tableName);
    }

    private Schema withKeyHistory(KeyHistory newKeyHistory) {
        return new Schema(
                keyspaces,
                nextTableId,
                history,
                fenceVersion,
                inheritedHorizon,
                isRestoring,
                newKeyHistory,
                restoresByTableId);
    }

    public Schema withRestoreFinished() {
        return new Schema(
                keyspaces, nextTableId, history, fenceVersion, inheritedHorizon, false, keyHistory, restoresByTableId);
    }

    /** Null unless {@code table} is one of this schema, and its own restore is unfinished. */
    public @Nullable TableRestore findRestore(Table table) {
        TableRestore restore = restoresByTableId.get(table.id());
        return restore != null && hasTable(table) ? restore : null;
    }

    /** Throws a {@link CqlException} while {@code table} has a {@link TableRestore}. */
    public void checkNotRestoring(Table table) {
        if (findRestore(table) != null) {
            throw CqlException.invalid(
                    "Table " + table
                            + " is incomplete, because its restore is running or was interrupted; repeat the restore, or drop the table");
        }
    }

    /** A null {@code restore} ends that of the table. */
    public Schema withRestore(int tableId, @Nullable TableRestore restore) {
        Map<Integer, TableRestore> newRestores = new HashMap<>(restoresByTableId);
        newRestores.compute(tableId, (_, _) -> restore);
        return new Schema(
                keyspaces, nextTableId, history, fenceVersion, inheritedHorizon, isRestoring, keyHistory, newRestores);
    }

    public Schema withKeyspace(Keyspace keyspace) {
        return replaceKeyspace(keyspace.name(), keyspace);
    }

    public Schema withoutKeyspace(String name) {
        return replaceKeyspace(name, null);
    }

    private Schema replaceKeyspace(String name, @Nullable Keyspace replacement) {
        Map<String, Keyspace> newKeyspaces = new HashMap<>(keyspaces);
        Keyspace previous = replacement == null ? newKeyspaces.remove(name) : newKeyspaces.put(name, replacement);
        Map<String, Table> newTables = replacement == null ? Map.of() : replacement.tables();
        SchemaHistory newHistory = previous == null
                ? history
                : history.withChange(previous.tables(), newTables).evictOldest(newKeyspaces);
        Map<Integer, TableRestore> newRestores = new HashMap<>(restoresByTableId);
        if (previous != null) {
            previous.tables().values().stream()
                    .filter(table -> !newTables.containsKey(table.name()))
                    .forEach(table -> newRestores.remove(table.id()));
        }
        int highestId = newTables.values().stream().flatMap(Table::streamIds).reduce(0, Math::max);
        return new Schema(
                newKeyspaces,
                Math.max(nextTableId, highestId + 1),
                newHistory,
                fenceVersion,
                inheritedHorizon,
                isRestoring,
                keyHistory,
                newRestores);
    }
}
