package io.rondo.cql.system;

import static io.rondo.cql.syntax.Identifiers.quoteName;
import static io.rondo.cql.syntax.Identifiers.quoteString;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.Statement.Describe;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers DESCRIBE. Running the returned statements in order recreates the objects. */
public final class Describer {
    private static final List<ColumnSpec> LIST_COLUMNS = createColumns("keyspace_name", "type", "name");
    private static final List<ColumnSpec> OBJECT_COLUMNS =
            createColumns("keyspace_name", "type", "name", "create_statement");
    private static final List<ColumnSpec> CLUSTER_COLUMNS = createColumns("cluster", "partitioner", "snitch");

    private final Schema schema;
    private final @Nullable String sessionKeyspace;
    private final SchemaScope scope;
    private final ClusterView cluster;

    public Describer(Schema schema, @Nullable String sessionKeyspace, ClusterView cluster) {
        this.schema = schema;
        this.sessionKeyspace = sessionKeyspace;
        this.scope = SystemSchema.createScope(schema, sessionKeyspace);
        this.cluster = cluster;
    }

    public Result.Rows describe(Describe statement) {
        return switch (statement.target()) {
            case CLUSTER ->
                toRows(CLUSTER_COLUMNS, Stream.of(List.of(cluster.getClusterName(), "Murmur3Partitioner", "none")));
            case KEYSPACES ->
                toRows(
                        LIST_COLUMNS,
                        Stream.concat(
                                        SystemSchema.getAllKeyspaces(schema),
                                        SystemSchema.getPlaceholderKeyspaces(schema))
                                .sorted(Comparator.comparing(Keyspace::name))
                                .map(this::describeKeyspace));
            case TABLES -> toRows(LIST_COLUMNS, getListedKeyspaces().flatMap(Describer::describeTables));
            case TYPES -> toRows(LIST_COLUMNS, getListedKeyspaces().flatMap(Describer::describeTypes));
            case FUNCTIONS -> toRows(LIST_COLUMNS, Stream.of());
            case SCHEMA ->
                toRows(OBJECT_COLUMNS, schema.keyspaces().values().stream().flatMap(this::describeContents));
            case FULL_SCHEMA ->
                toRows(OBJECT_COLUMNS, SystemSchema.getAllKeyspaces(schema).flatMap(this::describeContents));
            case KEYSPACE -> toRows(OBJECT_COLUMNS, describeContents(getKeyspace(statement.name())));
            case ONLY_KEYSPACE -> toRows(OBJECT_COLUMNS, Stream.of(describeKeyspace(getKeyspace(statement.name()))));
            case TABLE ->
                toRows(OBJECT_COLUMNS, describeTableWithIndexes(scope.getTable(requireNonNull(statement.name()))));
            case INDEX -> {
                QualifiedName name = requireNonNull(statement.name());
                Table table = scope.getIndexedTable(name);
                yield toRows(
                        OBJECT_COLUMNS,
                        table.indexes().stream()
                                .filter(index -> index.name().equals(name.name()))
                                .map(index -> describeIndex(table, index)));
            }
            case TYPE -> {
                QualifiedName name = requireNonNull(statement.name());
                yield toRows(
                        OBJECT_COLUMNS,
                        Stream.of(describeType(
                                scope.getKeyspace(scope.getKeyspaceName(name)).getType(name.name()))));
            }
            case ANY -> {
                QualifiedName name = requireNonNull(statement.name());
                boolean isKeyspace = name.keyspace() == null
                        && (sessionKeyspace == null
                                || SystemSchema.getAllKeyspaces(schema)
                                        .anyMatch(keyspace -> keyspace.name().equals(name.name())));
                if (isKeyspace) {
                    yield describe(new Describe(Describe.Target.KEYSPACE, name));
                }
                boolean isIndex = schema.findTable(scope.getKeyspaceName(name), name.name()) == null
                        && scope.findIndexedTable(name) != null;
                yield describe(new Describe(isIndex ? Describe.Target.INDEX : Describe.Target.TABLE, name));
            }
        };
    }

    private Stream<Keyspace> getListedKeyspaces() {
        return sessionKeyspace == null
                ? SystemSchema.getAllKeyspaces(schema)
                : Stream.of(scope.getKeyspace(sessionKeyspace));
    }

    private Keyspace getKeyspace(@Nullable QualifiedName name) {
        String keyspace = name == null ? sessionKeyspace : name.name();
        if (keyspace == null) {
            throw CqlException.invalid("No keyspace has been specified; name one, or run USE");
        }
        return SystemSchema.getPlaceholderKeyspaces(schema)
                .filter(placeholder -> placeholder.name().equals(keyspace))
                .findAny()
                .orElseGet(() -> scope.getKeyspace(keyspace));
    }

    private Stream<List<String>> describeContents(Keyspace keyspace) {
        return Stream.concat(
                Stream.of(describeKeyspace(keyspace)),
                Stream.concat(
                        describeTypes(keyspace),
                        keyspace.tables().values().stream().flatMap(Describer::describeTableWithIndexes)));
    }

    private List<String> describeKeyspace(Keyspace keyspace) {
        String options = SystemSchema.getReplicationOptions(keyspace, cluster.getReplication()).entrySet().stream()
                .map(option -> quoteString(option.getKey()) + ": " + quoteString(option.getValue()))
                .collect(Collectors.joining(", "));
        return List.of(
                quoteName(keyspace.name()),
                "keyspace",
                quoteName(keyspace.name()),
                "CREATE KEYSPACE " + quoteName(keyspace.name()) + " WITH replication = {" + options + "};");
    }

    /** A type is deeper than every type that it uses, so it follows them. */
    private static Stream<List<String>> describeTypes(Keyspace keyspace) {
        return keyspace.types().values().stream()
                .sorted(Comparator.comparingInt(Describer::getDepth))
                .map(Describer::describeType);
    }

    private static int getDepth(DataType type) {
        return 1
                + type.getSubtypes().stream()
                        .mapToInt(Describer::getDepth)
                        .max()
                        .orElse(0);
    }

    private static List<String> describeType(UserType type) {
        Stream<String> fields = IntStream.range(0, type.fieldNames().size())
                .mapToObj(index -> quoteName(type.fieldNames().get(index)) + " "
                        + type.fieldTypes().get(index));
        return List.of(
                quoteName(type.keyspace()),
                "type",
                quoteName(type.name()),
                formatDefinition("TYPE", type.keyspace(), type.name(), fields) + ";");
    }

    private static Stream<List<String>> describeTables(Keyspace keyspace) {
        return keyspace.tables().values().stream().map(Describer::describeTable);
    }

    private static Stream<List<String>> describeTableWithIndexes(Table table) {
        return Stream.concat(
                Stream.of(describeTable(table)), table.indexes().stream().map(index -> describeIndex(table, index)));
    }

    private static List<String> describeIndex(Table table, Index index) {
        return List.of(
                quoteName(table.keyspace()),
                "index",
                quoteName(index.name()),
                "CREATE %sINDEX %s ON %s.%s (%s)%s;"
                        .formatted(
                                index.isUnique() ? "UNIQUE " : "",
                                quoteName(index.name()),
                                quoteName(table.keyspace()),
                                quoteName(table.name()),
                                formatIndexTarget(table, index),
                                index.isReady() ? "" : " /* is being built */"));
    }

    static String formatIndexTarget(Table table, Index index) {
        Column column = table.getColumn(index);
        return column.type() instanceof CollectionType
                ? "full(" + quoteName(column.name()) + ")"
                : quoteName(column.name());
    }

    private static List<String> describeTable(Table table) {
        Stream<String> columns = table.columns().stream()
                .map(column -> quoteName(column.name()) + " " + column.type()
                        + (column.kind() == Column.Kind.STATIC ? " STATIC" : "") + describeConstraints(table, column));
        List<Column> clusteringKey = table.getClusteringKey();
        String partitionKey = join(table.getPartitionKey(), column -> quoteName(column.name()));
        String key = (table.getPartitionKey().size() > 1 ? "(" + partitionKey + ")" : partitionKey)
                + (clusteringKey.isEmpty() ? "" : ", " + join(clusteringKey, column -> quoteName(column.name())));

        List<String> options = new ArrayList<>();
        if (!clusteringKey.isEmpty()) {
            options.add("CLUSTERING ORDER BY ("
                    + join(
                            clusteringKey,
                            column -> quoteName(column.name()) + (column.isDescending() ? " DESC" : " ASC"))
                    + ")");
        }
        if (table.hasChangeFeed()) {
            options.add("cdc = true");
        }
        if (!table.comment().isEmpty()) {
            options.add("comment = " + quoteString(table.comment()));
        }
        if (table.defaultTtlSeconds() > 0) {
            options.add("default_time_to_live = " + table.defaultTtlSeconds());
        }
        String definition = formatDefinition(
                "TABLE",
                table.keyspace(),
                table.name(),
                Stream.concat(columns, Stream.of("PRIMARY KEY (" + key + ")")));
        return List.of(
                quoteName(table.keyspace()),
                "table",
                quoteName(table.name()),
                definition + (options.isEmpty() ? "" : " WITH " + String.join("\n    AND ", options)) + ";");
    }

    private static String describeConstraints(Table table, Column column) {
        return table.getConstraints(column).stream()
                .map(constraint -> constraint.isValidated()
                        ? " " + constraint.formatCql(column.name())
                        : " /* a new constraint is being validated */")
                .collect(Collectors.joining());
    }

    private static String formatDefinition(String kind, String keyspace, String name, Stream<String> lines) {
        return "CREATE " + kind + " " + quoteName(keyspace) + "." + quoteName(name)
                + lines.collect(Collectors.joining(",\n    ", " (\n    ", "\n)"));
    }

    private static String join(List<Column> columns, Function<Column, String> format) {
        return columns.stream().map(format).collect(Collectors.joining(", "));
    }

    private static List<ColumnSpec> createColumns(String... names) {
        return Stream.of(names)
                .map(name -> new ColumnSpec("system", "describe", name, NativeType.TEXT))
                .toList();
    }

    /** Keeps as many leading values of each row as there are columns. */
    private static Result.Rows toRows(List<ColumnSpec> columns, Stream<List<String>> rows) {
        return Result.Rows.of(
                columns, rows.map(row -> row.stream().limit(columns.size()).map(Values::ofText)));
    }
}
