package io.rondo.cql.differential;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;

/** A server under comparison, reached through the stock driver. */
final class Endpoint implements AutoCloseable {
    /**
     * What a client sees of a statement.
     *
     * @param error the driver's exception class, which follows from the error code; empty on success
     * @param message is reported but not compared
     */
    record Observation(String error, String variables, String columns, List<String> rows, String message) {
        boolean isNotApplied() {
            return rows.stream().anyMatch(row -> row.startsWith("[\"[applied]\":false"));
        }

        Observation without(Observation other) {
            return new Observation(
                    error,
                    variables,
                    columns,
                    rows.stream().filter(row -> !other.rows.contains(row)).toList(),
                    message);
        }

        boolean matches(Observation other) {
            return error.equals(other.error)
                    && variables.equals(other.variables)
                    && columns.equals(other.columns)
                    && rows.equals(other.rows);
        }
    }

    private final CqlSession session;

    Endpoint(String host, String keyspace) {
        DriverConfigLoader config = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withString(DefaultDriverOption.TIMESTAMP_GENERATOR_CLASS, "ServerSideTimestampGenerator")
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(30))
                .withInt(DefaultDriverOption.REQUEST_PAGE_SIZE, 0)
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                .build();
        session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(host, 9042))
                .withLocalDatacenter("dc1")
                .withConfigLoader(config)
                .build();
        define("CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        define("USE " + keyspace);
        define(TypeSample.USER_TYPE_DEFINITION);
    }

    synchronized void define(String cql) {
        session.execute(cql);
    }

    Observation observe(GeneratedStatement statement, boolean isPrepared, int pageSize) {
        try {
            if (!isPrepared) {
                return describe(
                        "",
                        session.execute(SimpleStatement.newInstance(statement.withLiterals())
                                .setPageSize(pageSize)));
            }
            PreparedStatement prepared = session.prepare(statement.withMarkers());
            BoundStatementBuilder bound = prepared.boundStatementBuilder().setPageSize(pageSize);
            List<String> literals = statement.getLiterals();
            for (int index = 0; index < literals.size(); index++) {
                TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(
                        prepared.getVariableDefinitions().get(index).getType());
                bound = bound.set(index, codec.parse(literals.get(index)), codec);
            }
            // Of several candidates for the routing key, Cassandra takes the last; Rondo takes the first, or none for
            // IN.
            boolean hasOneKey = !statement.template().matches("BEGIN.*|.* p\\d (IN|[<>]).*");
            String variables = describe(prepared.getVariableDefinitions())
                    + (hasOneKey ? " routed by " + prepared.getPartitionKeyIndices() : "");
            return describe(variables, session.execute(bound.build()));
        } catch (DriverException | IllegalArgumentException e) {
            return new Observation(e.getClass().getSimpleName(), "", "", List.of(), String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void close() {
        session.close();
    }

    private static Observation describe(String variables, ResultSet result) {
        String columns = describe(result.getColumnDefinitions());
        return new Observation(
                "",
                variables,
                columns,
                result.all().stream().map(row -> row.getFormattedContents()).toList(),
                "");
    }

    private static String describe(ColumnDefinitions definitions) {
        return StreamSupport.stream(definitions.spliterator(), false)
                .map(definition -> definition.getName().asInternal() + " "
                        + definition.getType().asCql(false, true))
                .collect(Collectors.joining(", "));
    }
}
