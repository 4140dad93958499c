package io.rondo.cql.ddl;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.schema.TypeResolver;
import io.rondo.cql.syntax.SchemaStatement.CreateIndex;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the indexes of a table. See journal/indexes.md. */
public final class IndexEditor {
    private static final int MAX_INDEX_COUNT = 16;

    /** Leaves room for a suffix in a generated name. */
    private static final int MAX_NAME_PREFIX_LENGTH = 180;

    /** The classes of Cassandra whose equality queries an index of Rondo answers, in lower case. */
    private static final Set<String> EQUIVALENT_CLASSES = Set.of(
            "legacy_local_table", "sai", "storageattachedindex", "org.apache.cassandra.index.sai.storageattachedindex");

    private IndexEditor() {}

    /** Adds an index with {@code id} that the node {@code builderId} is to build. A repeated statement joins the build. */
    static Table createIndex(
            Keyspace keyspace,
            Table table,
            CreateIndex statement,
            int id,
            UUID builderId,
            Collection<String> warnings) {
        Column column = table.getColumn(statement.column());
        checkColumn(column, statement.isFull());
        checkClass(statement.className(), warnings);
        String name = statement.name();
        Index existing = table.findIndex(column);
        if (existing != null) {
            boolean isRepeated = !existing.isReady() && (name == null || name.equals(existing.name()));
            if (existing.isUnique() == statement.isUnique() && (statement.isConditional() || isRepeated)) {
                return table;
            }
            throw invalid("Column %s of table %s already has the %sindex %s"
                    .formatted(
                            column.name(),
                            table,
                            existing.isUnique() ? "unique " : statement.isUnique() ? "non-unique " : "",
                            existing.name()));
        }
        if (name != null && keyspace.findIndexedTable(name) != null) {
            if (statement.isConditional() && !statement.isUnique()) {
                return table;
            }
            throw invalid("Index '" + keyspace.name() + "." + name + "' already exists");
        }
        if (statement.isUnique() && table.isMigrating()) {
            // The statement would succeed before the rows that are still in the source have been checked.
            throw invalid("A unique index cannot be added to table " + table + " until its migration is complete");
        }
        Limits.check("number of indexes of table " + table, table.indexes().size() + 1, MAX_INDEX_COUNT);
        Index index = new Index(
                name == null ? generateName(keyspace, table, column) : name,
                id,
                column.id(),
                statement.isUnique(),
                table.isMigrating() ? Index.State.RESTORING : Index.State.BUILDING,
                builderId);
        return table.withIndexes(
                Stream.concat(table.indexes().stream(), Stream.of(index)).toList());
    }

    static Table dropIndex(Table table, String name) {
        return table.withIndexes(table.indexes().stream()
                .filter(index -> !index.name().equals(name))
                .toList());
    }

    /** Records that the indexes of the empty {@code table} lack no entry after the loss at {@code lossMicros}. */
    static Table coverLoss(Table table, long lossMicros) {
        return table.withIndexes(table.indexes().stream()
                .map(index -> index.withCoveredLoss(lossMicros))
                .toList());
    }

    /** Records in {@code schema} which indexes precede the loss at {@code lossMicros}. Returns it if that changes nothing. */
    public static Schema markIncompleteIndexes(Schema schema, long lossMicros) {
        Schema marked = schema;
        for (Table table : schema.getTables().toList()) {
            List<Index> indexes = table.indexes().stream()
                    .map(index -> index.isIncomplete(lossMicros) ? index.withCoveredLoss(Index.INCOMPLETE) : index)
                    .toList();
            if (!indexes.equals(table.indexes())) {
                marked = marked.withKeyspace(
                        requireNonNull(marked.keyspaces().get(table.keyspace())).withTable(table.withIndexes(indexes)));
            }
        }
        return marked;
    }

    /** Makes {@code index} ready if {@code isValid}, and otherwise removes it. */
    public static Table finishBuild(Table table, Index index, boolean isValid, long coveredLossMicros) {
        return isValid
                ? table.withIndexes(table.indexes().stream()
                        .map(other -> other.equals(index)
                                ? other.withState(Index.State.READY).withCoveredLoss(coveredLossMicros)
                                : other)
                        .toList())
                : dropIndex(table, index.name());
    }

    /** The name that Cassandra gives an index without one. */
    public static String generateName(Keyspace keyspace, Table table, Column column) {
        String prefix = ("%." + MAX_NAME_PREFIX_LENGTH + "s")
                        .formatted((table.name() + "_" + column.name()).replaceAll("\\W", ""))
                + "_idx";
        String name = prefix;
        for (int suffix = 1; keyspace.findIndexedTable(name) != null; suffix++) {
            name = prefix + "_" + suffix;
        }
        return name;
    }

    private static void checkColumn(Column column, boolean isFull) {
        DataType type = column.type();
        if (column.kind() == Column.Kind.PARTITION_KEY || column.kind() == Column.Kind.STATIC) {
            throw unsupported("an index on the %s column %s"
                    .formatted(column.kind() == Column.Kind.STATIC ? "static" : "partition key", column.name()));
        }
        if (type.isMultiCell()) {
            throw unsupported("an index on the non-frozen column " + column.name());
        }
        if (type == NativeType.COUNTER || TypeResolver.containsDuration(type)) {
            throw unsupported("an index on column %s of type %s".formatted(column.name(), type));
        }
        if (isFull != (type instanceof CollectionType)) {
            throw invalid(
                    isFull
                            ? "FULL() needs a frozen collection, but column %s has type %s"
                                    .formatted(column.name(), type)
                            : "An index on the frozen collection %s must name it as FULL(%1$s)"
                                    .formatted(column.name()));
        }
    }

    private static void checkClass(@Nullable String className, Collection<String> warnings) {
        if (className != null) {
            if (!EQUIVALENT_CLASSES.contains(className.toLowerCase(Locale.ROOT))) {
                throw unsupported("the index class '" + className + "'");
            }
            warnings.add("The index class '" + className + "' has no effect; the index answers only queries by =");
        }
    }
}
