package io.rondo.cql.differential;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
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

    /** How a statement is sent. A prepared one leaves the marker at {@code unsetIndex}, if there is one, unset. */
    record Delivery(boolean isPrepared, int unsetIndex) {
        static final Delivery LITERALS = new Delivery(false, -1);
    }

    Observation observe(GeneratedStatement statement, Delivery delivery, int pageSize) {
        try {
            if (!delivery.isPrepared()) {
                return describe(
                        "",
                        session.execute(SimpleStatement.newInstance(statement.withLiterals())
                                .setPageSize(pageSize)));
            }
            PreparedStatement prepared = session.prepare(statement.withMarkers());
            BoundStatementBuilder bound = prepared.boundStatementBuilder().setPageSize(pageSize);
            List<String> literals = statement.getLiterals();
            for (int index = 0; index < literals.size(); index++) {
                ColumnDefinition variable = prepared.getVariableDefinitions().get(index);
                if (index != delivery.unsetIndex()) {
                    bound = bound.setBytesUnsafe(
                            index,
                            variable.getName().asInternal().startsWith("in(")
                                    ? encodeList(
                                            (ListType) variable.getType(),
                                            GeneratedStatement.splitList(literals.get(index)))
                                    : encode(variable.getType(), literals.get(index)));
                }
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

    private static ByteBuffer encode(DataType type, String literal) {
        TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(type);
        return codec.encode(codec.parse(literal), ProtocolVersion.V4);
    }

    /** Unlike the Java driver's own codec, and like that of the Python driver, this encodes null elements. */
    private static ByteBuffer encodeList(ListType type, List<String> literals) {
        ByteBuffer list = ByteBuffer.allocate(4096).putInt(literals.size());
        for (String literal : literals) {
            ByteBuffer element = encode(type.getElementType(), literal);
            if (element == null) {
                list.putInt(-1);
            } else {
                list.putInt(element.remaining()).put(element);
            }
        }
        return list.flip();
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
