package io.rondo.server.restore;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.ddl.IndexEditor;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.schema.Table;
import io.rondo.cql.system.SystemSchema;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The schema changes of a restore into a live cluster. The comment of the new table marks it as incomplete. Removing that mark changes
 * the table, and so raises the schema fence, which stops every late write of the restore.
 */
public final class RestoredTables {
    private static final String INCOMPLETE_PREFIX = "INCOMPLETE, restoring from ";
    private static final String COMPLETE_PREFIX = "Restored from ";

    private RestoredTables() {}

    public static boolean isIncomplete(Table table) {
        return table.comment().startsWith(INCOMPLETE_PREFIX);
    }

    /**
     * Adds the table with its validated constraints and its built indexes, and its keyspace and types where they are missing. It changes nothing if the same request has added it.
     *
     * @throws IllegalArgumentException if {@code live} cannot take the table
     */
    public static Schema createTable(Schema live, TableRequest request, int metadataLossCount) {
        Table source = new SchemaCodec().decode(request.schema()).findTable(request.keyspace(), request.table());
        Table existing = live.findTable(request.newKeyspace(), request.newTable());
        String comment = INCOMPLETE_PREFIX + describeSource(request);
        if (existing != null && existing.comment().equals(comment)) {
            return live;
        } else if (existing != null) {
            throw new IllegalArgumentException("table " + existing + " exists; drop it, or choose another name");
        } else if (source == null) {
            throw new IllegalArgumentException("the archive has no table " + describeSource(request));
        } else if (source.isMigrating()) {
            throw new IllegalArgumentException(
                    "the migration of table " + describeSource(request) + " was not complete");
        } else if (live.isRestoring()) {
            throw new IllegalArgumentException("a restore of the whole cluster is running or was interrupted");
        } else if (SystemSchema.isSystemKeyspace(request.newKeyspace())) {
            throw new IllegalArgumentException("the system keyspace '" + request.newKeyspace() + "' cannot be changed");
        }
        Keyspace keyspace = live.keyspaces().getOrDefault(request.newKeyspace(), new Keyspace(request.newKeyspace()));
        Table table = moveTypesToKeyspace(new Table(
                keyspace.name(),
                request.newTable(),
                live.withTableIdGeneration(metadataLossCount).nextTableId(),
                source.columns(),
                source.nextColumnId(),
                source.defaultTtlSeconds(),
                comment,
                source.constraints().stream().filter(Constraint::isValidated).toList(),
                List.of(),
                false,
                null));
        Map<String, UserType> types = new HashMap<>(keyspace.types());
        table.columns().forEach(column -> addUserTypes(column.type(), types));
        Keyspace extended = new Keyspace(keyspace.name(), types, keyspace.tables());
        return live.withKeyspace(extended.withTable(copyIndexes(source, table, extended)));
    }

    /** An index keeps its name unless {@code keyspace} has one of that name. */
    private static Table copyIndexes(Table source, Table table, Keyspace keyspace) {
        List<Index> indexes = new ArrayList<>();
        for (Index index : source.indexes().stream().filter(Index::isReady).toList()) {
            Keyspace current = keyspace.withTable(table.withIndexes(indexes));
            String name = current.findIndexedTable(index.name()) == null
                    ? index.name()
                    : IndexEditor.generateName(current, table, table.getColumn(index));
            indexes.add(
                    new Index(name, index.id(), index.columnId(), index.isUnique(), index.state(), Index.NO_BUILDER));
        }
        return table.withIndexes(indexes).withEmptyIndexes(table.id() + 1, Index.State.RESTORING);
    }

    /** The restored rows have no entries, so every index is built, also one that was created meanwhile. */
    static Schema finishTable(Schema live, int tableId, int metadataLossCount) {
        Table table = live.getTables()
                .filter(each -> each.id() == tableId)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the table was dropped or truncated during its restore"));
        if (!isIncomplete(table)) {
            return live;
        }
        int firstIndexId = live.withTableIdGeneration(metadataLossCount).nextTableId();
        String comment = table.comment().replace(INCOMPLETE_PREFIX, COMPLETE_PREFIX);
        return live.withKeyspace(requireNonNull(live.keyspaces().get(table.keyspace()))
                .withTable(table.withOptions(table.defaultTtlSeconds(), comment)
                        .withEmptyIndexes(firstIndexId, Index.State.BUILDING)));
    }

    /** The stored form of a type has no keyspace, so decoding assigns it that of {@code table}. */
    private static Table moveTypesToKeyspace(Table table) {
        String keyspace = table.keyspace();
        SchemaCodec codec = new SchemaCodec();
        return requireNonNull(
                codec.decode(codec.encode(Schema.EMPTY.withKeyspace(new Keyspace(keyspace).withTable(table))))
                        .findTable(keyspace, table.name()));
    }

    private static void addUserTypes(DataType type, Map<String, UserType> types) {
        type.getSubtypes().forEach(subtype -> addUserTypes(subtype, types));
        if (type instanceof UserType archived) {
            UserType definition = new UserType(
                    archived.keyspace(), archived.name(), archived.fieldNames(), archived.fieldTypes(), false);
            if (!types.computeIfAbsent(archived.name(), _ -> definition).equals(definition)) {
                throw new IllegalArgumentException(
                        "type %s.%s differs from the archived one; restore into another keyspace"
                                .formatted(archived.keyspace(), archived.name()));
            }
        }
    }

    private static String describeSource(TableRequest request) {
        return request.keyspace() + "." + request.table() + " as of " + request.time();
    }
}
