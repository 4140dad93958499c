package io.rondo.cql.schema;

import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.type.UserType;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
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
 * @param nextTableId above the ID of every table that has ever existed
 * @param fenceVersion the register version of the last change that altered, truncated or dropped a table. A plan from
 *     an earlier version may name retired IDs, and must not run.
 * @param isRestoring whether a restore has yet to write some of the rows
 * @param keyChangeMillis when a table last got another partition key, or 0. Set only once every node runs release 0.6.0.
 */
public record Schema(
        Map<String, Keyspace> keyspaces,
        int nextTableId,
        SchemaHistory history,
        long fenceVersion,
        InheritedHorizon inheritedHorizon,
        boolean isRestoring,
        long keyChangeMillis) {
    public static final Schema EMPTY =
            new Schema(Map.of(), 1, SchemaHistory.EMPTY, 0, InheritedHorizon.UNBOUNDED, false, 0);

    private static final int TABLE_ID_BLOCK_SIZE = 1 << 20;
    private static final int TABLE_ID_GENERATION_COUNT = 16;

    public Schema {
        keyspaces = Collections.unmodifiableMap(new TreeMap<>(keyspaces));
    }

    /** A schema for planning only, with nothing but {@code tables} and {@code types}. */
    public static Schema ofDefinitions(Collection<Table> tables, Collection<UserType> types) {
        Map<String, Map<String, Table>> tablesByKeyspace = new HashMap<>();
        Map<String, Map<String, UserType>> typesByKeyspace = new HashMap<>();
        tables.forEach(table -> tablesByKeyspace
                .computeIfAbsent(table.keyspace(), _ -> new HashMap<>())
                .put(table.name(), table.withoutComment()));
        types.forEach(type -> typesByKeyspace
                .computeIfAbsent(type.keyspace(), _ -> new HashMap<>())
                .put(type.name(), type));
        Map<String, Keyspace> keyspaces = new HashMap<>();
        tablesByKeyspace.forEach((name, keyspaceTables) ->
                keyspaces.put(name, new Keyspace(name, typesByKeyspace.getOrDefault(name, Map.of()), keyspaceTables)));
        return new Schema(
                keyspaces, EMPTY.nextTableId, EMPTY.history, EMPTY.fenceVersion, EMPTY.inheritedHorizon, false, 0);
    }

    public Stream<Table> getTables() {
        return keyspaces.values().stream().flatMap(keyspace -> keyspace.tables().values().stream());
    }

    /** Whether this schema has exactly the definition {@code table}. */
    public boolean hasTable(Table table) {
        Keyspace keyspace = keyspaces.get(table.keyspace());
        return keyspace != null && table.equals(keyspace.tables().get(table.name()));
    }

    /** Matches the IDs that DROP and TRUNCATE have retired. No later schema uses them, so their rows are garbage. */
    public IntPredicate getRetiredTableIds() {
        Set<Integer> liveIds = getTables().map(Table::id).collect(Collectors.toSet());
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
        return new Schema(keyspaces, tableId, history, fenceVersion, inheritedHorizon, isRestoring, keyChangeMillis);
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
        return new Schema(keyspaces, nextTableId, history, fenceVersion, bounded, isRestoring, keyChangeMillis);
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
                        keyChangeMillis)
                .withTableIdGeneration(0);
    }

    public Schema withFence(long version) {
        return new Schema(keyspaces, nextTableId, history, version, inheritedHorizon, isRestoring, keyChangeMillis);
    }

    /** This schema, with the statement IDs that release 0.5.0 computes for the changes since {@code previous}. */
    public Schema withIdsOfRelease05(Schema previous) {
        return new Schema(
                keyspaces,
                nextTableId,
                history.withCompatibleChangesOf(previous.history),
                fenceVersion,
                inheritedHorizon,
                isRestoring,
                keyChangeMillis);
    }

    /** Records {@code nowMillis} if a creation or a rename since {@code previous} has given a table another partition key than it once had. */
    public Schema withKeyChangeAfter(Schema previous, long nowMillis) {
        Map<List<String>, List<Column>> previousKeys = previous.getTables()
                .collect(Collectors.toMap(table -> List.of(table.keyspace(), table.name()), Table::getPartitionKey));
        boolean hasKeyChange = getTables()
                .anyMatch(table ->
                        !table.getPartitionKey().equals(previousKeys.get(List.of(table.keyspace(), table.name())))
                                && history.hadOtherPartitionKey(table));
        return hasKeyChange
                ? new Schema(
                        keyspaces,
                        nextTableId,
                        history,
                        fenceVersion,
                        inheritedHorizon,
                        isRestoring,
                        Math.max(keyChangeMillis, nowMillis))
                : this;
    }

    public Schema withRestoreFinished() {
        return new Schema(keyspaces, nextTableId, history, fenceVersion, inheritedHorizon, false, keyChangeMillis);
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
        int highestId = newTables.values().stream().mapToInt(Table::id).max().orElse(0);
        return new Schema(
                newKeyspaces,
                Math.max(nextTableId, highestId + 1),
                newHistory,
                fenceVersion,
                inheritedHorizon,
                isRestoring,
                keyChangeMillis);
    }
}
