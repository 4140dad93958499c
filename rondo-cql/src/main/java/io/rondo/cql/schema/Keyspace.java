package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.UserType;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A keyspace, with its types and tables ordered by name. */
public record Keyspace(String name, Map<String, UserType> types, Map<String, Table> tables) {
    public Keyspace {
        types = Collections.unmodifiableMap(new TreeMap<>(types));
        tables = Collections.unmodifiableMap(new TreeMap<>(tables));
    }

    public Keyspace(String name) {
        this(name, Map.of(), Map.of());
    }

    /** The type, or a {@link CqlException} if there is none. */
    public UserType getType(String typeName) {
        UserType type = types.get(typeName);
        if (type == null) {
            throw CqlException.invalid("Unknown type " + name + "." + typeName);
        }
        return type;
    }

    /** The table that has the index {@code indexName}, or null. */
    public @Nullable Table findIndexedTable(String indexName) {
        return tables.values().stream()
                .filter(table ->
                        table.indexes().stream().anyMatch(index -> index.name().equals(indexName)))
                .findAny()
                .orElse(null);
    }

    public Keyspace withTable(Table table) {
        Map<String, Table> newTables = new HashMap<>(tables);
        newTables.put(table.name(), table);
        return new Keyspace(name, types, newTables);
    }

    public Keyspace withoutTable(String tableName) {
        Map<String, Table> newTables = new HashMap<>(tables);
        newTables.remove(tableName);
        return new Keyspace(name, types, newTables);
    }
}
