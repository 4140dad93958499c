package io.rondo.cql.schema;

import io.rondo.cql.type.UserType;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A keyspace.
 *
 * @param types in creation order, by name
 */
public record Keyspace(String name, Map<String, UserType> types, Map<String, Table> tables) {
    public Keyspace {
        types = Collections.unmodifiableMap(new LinkedHashMap<>(types));
        tables = Collections.unmodifiableMap(new TreeMap<>(tables));
    }

    public Keyspace(String name) {
        this(name, Map.of(), Map.of());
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
