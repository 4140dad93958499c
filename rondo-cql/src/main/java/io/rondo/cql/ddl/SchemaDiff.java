package io.rondo.cql.ddl;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The events that tell a driver how one schema differs from another. */
public final class SchemaDiff {
    private SchemaDiff() {}

    /** The events, with those of types before those of tables. */
    public static List<SchemaChangeEvent> compute(Schema before, Schema after) {
        List<SchemaChangeEvent> events = new ArrayList<>();
        forEachChange(before.keyspaces(), after.keyspaces(), (name, change) -> {
            Keyspace oldKeyspace = before.keyspaces().get(name);
            Keyspace newKeyspace = after.keyspaces().get(name);
            if (oldKeyspace == null || newKeyspace == null) {
                events.add(new SchemaChangeEvent(change, SchemaChangeTarget.KEYSPACE, name, null, null));
                return;
            }
            forEachChange(
                    oldKeyspace.types(),
                    newKeyspace.types(),
                    (type, typeChange) ->
                            events.add(new SchemaChangeEvent(typeChange, SchemaChangeTarget.TYPE, name, type, null)));
            forEachChange(
                    oldKeyspace.tables(),
                    newKeyspace.tables(),
                    (table, tableChange) -> events.add(
                            new SchemaChangeEvent(tableChange, SchemaChangeTarget.TABLE, name, table, null)));
        });
        return events;
    }

    private static <T> void forEachChange(
            Map<String, T> before, Map<String, T> after, BiConsumer<String, String> action) {
        before.forEach((name, value) -> {
            if (!value.equals(after.get(name))) {
                action.accept(name, after.containsKey(name) ? SchemaChangeType.UPDATED : SchemaChangeType.DROPPED);
            }
        });
        after.keySet().stream()
                .filter(name -> !before.containsKey(name))
                .forEach(name -> action.accept(name, SchemaChangeType.CREATED));
    }
}
