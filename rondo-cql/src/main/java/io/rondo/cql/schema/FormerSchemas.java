package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Builds schemas for planning only, from the definitions that the {@link KeyHistory} has recorded. */
public final class FormerSchemas {
    /** A resend that spans more changes gets its status instead of its result. */
    private static final int MAX_CANDIDATE_COUNT = 64;

    private FormerSchemas() {}

    /** The definitions of {@code tableNames}, each a keyspace and a table: the current ones, then those before each recorded change. */
    public static List<Schema> findCandidates(Schema current, Set<List<String>> tableNames) {
        Map<List<String>, Table> tables = new HashMap<>();
        current.getTables()
                .filter(table -> tableNames.contains(getName(table)))
                .forEach(table -> tables.put(getName(table), table));
        Set<Schema> candidates = new LinkedHashSet<>(List.of(createSchema(current, tables.values())));
        for (Table table : current.keyHistory().formerTables().reversed()) {
            if (tableNames.contains(getName(table)) && candidates.size() < MAX_CANDIDATE_COUNT) {
                tables.put(getName(table), table);
                candidates.add(createSchema(current, tables.values()));
            }
        }
        return List.copyOf(candidates);
    }

    /** For each partition key that a table of this name has or had, a schema in which the table has no other column. */
    public static List<Schema> findKeySchemas(Schema current, String keyspace, String tableName) {
        return Stream.concat(
                        Stream.ofNullable(current.findTable(keyspace, tableName))
                                .map(KeyHistory::reduceToKey),
                        current.keyHistory().streamKeys(keyspace, tableName))
                .distinct()
                .map(table -> createSchema(current, List.of(table)))
                .toList();
    }

    /** The types of {@code tables} replace those of the same name in {@code current}. */
    private static Schema createSchema(Schema current, Collection<Table> tables) {
        Map<List<String>, UserType> types = new HashMap<>();
        current.keyspaces()
                .values()
                .forEach(keyspace -> keyspace.types().values().forEach(type -> addTypes(type, types)));
        tables.forEach(table -> table.columns().forEach(column -> addTypes(column.type(), types)));
        return Schema.ofDefinitions(tables, types.values());
    }

    private static void addTypes(DataType type, Map<List<String>, UserType> types) {
        if (type instanceof UserType userType) {
            types.put(List.of(userType.keyspace(), userType.name()), userType);
        }
        type.getSubtypes().forEach(subtype -> addTypes(subtype, types));
    }

    private static List<String> getName(Table table) {
        return List.of(table.keyspace(), table.name());
    }
}
