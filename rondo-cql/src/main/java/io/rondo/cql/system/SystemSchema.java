package io.rondo.cql.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.ddl.Replication;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.StatementParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definitions of the system keyspaces, which are not stored. */
public final class SystemSchema {
    /** The version of the language that drivers are told. */
    public static final String CQL_VERSION = "3.4.7";

    /** Drivers choose their schema queries by this Cassandra version. */
    static final String RELEASE_VERSION = "5.0.2";

    public static final String VIEWS_KEYSPACE = "system_views";
    public static final String TRACES_KEYSPACE = "system_traces";

    static final String VIRTUAL_KEYSPACE = "system_virtual_schema";
    static final Schema SCHEMA = loadSchema();

    private SystemSchema() {}

    public static boolean isSystemKeyspace(String name) {
        return SCHEMA.keyspaces().containsKey(name);
    }

    static boolean isVirtualKeyspace(String name) {
        return name.equals(VIRTUAL_KEYSPACE) || name.equals(VIEWS_KEYSPACE);
    }

    /** A scope of the system keyspaces and those of {@code userSchema}. */
    public static SchemaScope createScope(Schema userSchema, @Nullable String sessionKeyspace) {
        return new SchemaScope(
                name -> (isSystemKeyspace(name) ? SCHEMA : userSchema)
                        .keyspaces()
                        .get(name),
                sessionKeyspace);
    }

    /** Whether the node generates the rows of {@code table}. Those of {@code system.transactions} are in the cluster. */
    public static boolean isGenerated(Table table) {
        return isSystemKeyspace(table.keyspace()) && !table.name().equals("transactions");
    }

    /** The system keyspaces, then those of {@code userSchema}. */
    static Stream<Keyspace> getAllKeyspaces(Schema userSchema) {
        return Stream.concat(SCHEMA.keyspaces().values().stream(), userSchema.keyspaces().values().stream());
    }

    /** cqlsh prints the result of LIST only if {@code system_auth} is listed. It is not reserved, as a cluster may have one. */
    static Stream<Keyspace> getPlaceholderKeyspaces(Schema userSchema) {
        return Stream.of("system_auth")
                .filter(name -> !userSchema.keyspaces().containsKey(name))
                .map(Keyspace::new);
    }

    static Map<String, String> getReplicationOptions(Keyspace keyspace, Replication replication) {
        return isSystemKeyspace(keyspace.name())
                ? Map.of("class", "org.apache.cassandra.locator.LocalStrategy")
                : replication.toOptions();
    }

    private static Schema loadSchema() {
        Schema schema = Schema.EMPTY;
        for (String name : List.of("system", "system_schema", VIRTUAL_KEYSPACE, VIEWS_KEYSPACE, TRACES_KEYSPACE)) {
            schema = schema.withKeyspace(new Keyspace(name));
        }
        try (InputStream input = requireNonNull(SystemSchema.class.getResourceAsStream("tables.cql"))) {
            for (String text : new String(input.readAllBytes(), UTF_8).strip().split("(?<=;)\\s+", -1)) {
                schema = new SchemaEditor(schema, null, new Replication(List.of(""), 1))
                        .apply((SchemaStatement) StatementParser.parse(text).statement());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return schema;
    }
}
