package io.rondo.cql.activity;

import io.rondo.cql.schema.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A table by its name, so that its statistics continue after a change of its definition. */
public record TableName(String keyspace, String name) {
    public static List<TableName> listNames(Collection<Table> tables) {
        return tables.stream()
                .map(table -> new TableName(table.keyspace(), table.name()))
                .sorted(Comparator.comparing(TableName::toString))
                .toList();
    }

    @Override
    public String toString() {
        return keyspace + "." + name;
    }
}
