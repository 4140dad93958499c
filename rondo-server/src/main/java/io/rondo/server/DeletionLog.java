package io.rondo.server;

import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.api.Register;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each {@code TRUNCATE} and {@code DROP}. Every node does, from its schema, so a crash of the coordinator hides none. */
final class DeletionLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeletionLog.class);

    private final Supplier<Schema> schemaSupplier;
    private Schema loggedSchema;

    private DeletionLog(Supplier<Schema> schemaSupplier) {
        this.schemaSupplier = schemaSupplier;
        loggedSchema = schemaSupplier.get();
    }

    static void logDeletions(Register register, Supplier<Schema> schemaSupplier, Executor executor) {
        DeletionLog log = new DeletionLog(schemaSupplier);
        register.addListener(_ -> executor.execute(log::logNewDeletions));
    }

    private synchronized void logNewDeletions() {
        Schema schema = schemaSupplier.get();
        Stream.concat(
                        loggedSchema.getTables().flatMap(table -> describeDeletions(table, schema)),
                        loggedSchema.keyspaces().values().stream()
                                .flatMap(keyspace -> describeDeletions(keyspace, schema)))
                .forEach(deletion -> LOGGER.info("Schema change: {}", deletion.replaceAll("\\R", " ")));
        loggedSchema = schema;
    }

    private static Stream<String> describeDeletions(Keyspace keyspace, Schema after) {
        Keyspace current = after.keyspaces().get(keyspace.name());
        if (current == null) {
            return Stream.of("DROP KEYSPACE " + keyspace.name());
        }
        return keyspace.types().keySet().stream()
                .filter(name -> !current.types().containsKey(name))
                .map(name -> "DROP TYPE " + keyspace.name() + "." + name);
    }

    private static Stream<String> describeDeletions(Table table, Schema after) {
        Table current = after.findTable(table.keyspace(), table.name());
        if (current == null) {
            return Stream.of("DROP TABLE " + table);
        }
        if (current.id() != table.id()) {
            return Stream.of("TRUNCATE " + table);
        }
        Set<Integer> columnIds = current.columns().stream().map(Column::id).collect(Collectors.toSet());
        return table.columns().stream()
                .filter(column -> !columnIds.contains(column.id()))
                .map(column -> "ALTER TABLE " + table + " DROP " + column.name());
    }
}
