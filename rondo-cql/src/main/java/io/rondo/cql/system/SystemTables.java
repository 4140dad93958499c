package io.rondo.cql.system;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.StoredValue;
import io.rondo.cql.planner.Planner;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Expression.Literal;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Generates a system table by inserting its rows into a {@link MemoryDatabase}, so that an ordinary SELECT plan serves
 * it with projections, restrictions and paging. Thread-safe.
 */
public final class SystemTables {
    /** The ranges of a generated table. A scan reads each one, so there are as few as possible. */
    public static final Ranges RANGES = new Ranges(2);

    /** The large tables, which depend only on the schema. Every driver reads them, page by page, after each change. */
    private static final Set<String> CACHED_TABLE_NAMES = Set.of("tables", "columns");

    private record CacheKey(String keyspace, String name, long schemaVersion) {}

    private final ClusterView cluster;
    private final Clock clock;
    private final Cache<CacheKey, Database> databases =
            Caffeine.newBuilder().executor(Runnable::run).softValues().build();

    public SystemTables(ClusterView cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
    }

    /** A database that holds the current rows of {@code table}. */
    public Database getDatabase(Table table, StoredValue.Snapshot<Schema> schema) {
        if (!CACHED_TABLE_NAMES.contains(table.name())) {
            return generateDatabase(table, schema);
        }
        databases.asMap().keySet().removeIf(key -> key.schemaVersion() < schema.version());
        return databases.get(
                new CacheKey(table.keyspace(), table.name(), schema.version()), _ -> generateDatabase(table, schema));
    }

    private Database generateDatabase(Table table, StoredValue.Snapshot<Schema> schema) {
        return createDatabase(table, new SystemRows(cluster, schema).getRows(table));
    }

    /** A database that holds {@code rows}, which are Java values by column name. */
    public Database createDatabase(Table table, Stream<Map<String, Object>> rows) {
        MemoryExecution loader = new MemoryExecution(new MemoryDatabase(clock), clock, new byte[0][], null);
        SchemaScope scope = new SchemaScope(SystemSchema.SCHEMA, table.keyspace());
        rows.forEach(row -> {
            LowPriorityThread.pauseIfDue();
            Planner.plan(createInsert(table, row), 0, scope).execute(loader);
        });
        return loader.getDatabase();
    }

    private static DataStatement createInsert(Table table, Map<String, Object> row) {
        List<String> columns = table.columns().stream()
                .map(Column::name)
                .filter(row::containsKey)
                .toList();
        List<Expression> values = columns.stream()
                .map(column -> toExpression(requireNonNull(row.get(column))))
                .toList();
        return new DataStatement.Insert(
                new QualifiedName(null, table.name()),
                columns,
                values,
                DataStatement.Using.NONE,
                DataStatement.Condition.NONE,
                null);
    }

    private static Expression toExpression(Object value) {
        return switch (value) {
            case String text -> new Literal(Literal.Kind.STRING, text);
            case Integer _, Long _ -> new Literal(Literal.Kind.INTEGER, value.toString());
            case Double number -> new Literal(Literal.Kind.FLOAT, number.toString());
            case Boolean flag -> new Literal(Literal.Kind.BOOLEAN, flag.toString());
            case UUID uuid -> new Literal(Literal.Kind.UUID, uuid.toString());
            case byte[] bytes -> new Literal(Literal.Kind.BLOB, HexFormat.of().formatHex(bytes));
            case InetAddress address -> new Literal(Literal.Kind.STRING, address.getHostAddress());
            case List<?> list ->
                new Expression.ListLiteral(
                        list.stream().map(SystemTables::toExpression).toList());
            case Set<?> set ->
                new Expression.SetLiteral(
                        set.stream().map(SystemTables::toExpression).toList());
            case Map<?, ?> map when map.isEmpty() -> new Expression.SetLiteral(List.of());
            case Map<?, ?> map ->
                new Expression.MapLiteral(map.entrySet().stream()
                        .map(entry -> new Expression.MapLiteral.Entry(
                                toExpression(entry.getKey()), toExpression(entry.getValue())))
                        .toList());
            default -> throw new IllegalArgumentException("No literal for " + value.getClass());
        };
    }
}
