package io.rondo.cli.migrate;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.rondo.cli.CommandException;
import io.rondo.cql.CqlException;
import io.rondo.cql.migration.SourceTable;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Json;
import io.rondo.cql.type.Values;
import io.rondo.protocol.row.Keys;
import io.rondo.server.migration.CassandraReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares the rows of one table in both clusters, which return them in the same order. Thread-safe. */
final class TableComparison {
    /** A copied TTL starts when its page arrives, and the two rows are read at different times. */
    private static final long TTL_TOLERANCE_SECONDS = 60;

    private static final int PAGE_SIZE = 1000;
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** @param row its primary key, as relations */
    record Difference(String table, long token, String row, String description) {}

    /** @param differences the first ones */
    record Result(long rowCount, long differenceCount, List<Difference> differences) {}

    private record KeyedRow(byte[] key, byte[] @Nullable [] values) {}

    private record Side(CqlSession session, PreparedStatement query) {}

    private final Table table;
    private final SourceTable sourceTable;
    private final Side source;
    private final Side rondo;

    TableComparison(Table table, CqlSession sourceSession, CqlSession rondoSession, MigrateOptions options) {
        this.table = table;
        sourceTable = new SourceTable(table);
        source = prepareSide(sourceSession, options.getSourceKeyspace(), options);
        rondo = prepareSide(rondoSession, options.getKeyspace(), options);
    }

    /** Compares the tokens from {@code firstToken} to {@code lastToken} inclusive, and starts again if a node fails. */
    Result compareInterval(long firstToken, long lastToken, int maxListedCount) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return mergeRows(
                        readRows(source, firstToken, lastToken),
                        readRows(rondo, firstToken, lastToken),
                        maxListedCount);
            } catch (DriverException e) {
                if (attempt == MAX_ATTEMPT_COUNT || e instanceof QueryValidationException) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Reads the partition of {@code difference} again. */
    boolean isStillDifferent(Difference difference) throws InterruptedException {
        return compareInterval(difference.token(), difference.token(), Integer.MAX_VALUE).differences().stream()
                .anyMatch(current -> current.row().equals(difference.row()));
    }

    private Side prepareSide(CqlSession session, String keyspace, MigrateOptions options) {
        return new Side(
                session,
                session.prepare(MigrateOptions.createStatement(sourceTable.formatQuery(keyspace, false, List.of()))
                        .setConsistencyLevel(DefaultConsistencyLevel.valueOf(options.getConsistency()))
                        .setPageSize(PAGE_SIZE)
                        .setIdempotent(true)));
    }

    private Supplier<@Nullable KeyedRow> readRows(Side side, long firstToken, long lastToken) {
        ResultSet rows = side.session().execute(side.query().bind(firstToken, lastToken));
        return () -> {
            Row row = rows.one();
            if (row == null) {
                return null;
            }
            byte[] @Nullable [] values = CassandraReader.copyValues(row);
            try {
                return new KeyedRow(sourceTable.createKey(values), values);
            } catch (CqlException e) {
                throw new CommandException(
                        "Rondo cannot store the key %s of table %s: %s"
                                .formatted(sourceTable.formatKey(values), table.name(), e.getMessage()),
                        e);
            }
        };
    }

    private Result mergeRows(
            Supplier<@Nullable KeyedRow> sourceRows, Supplier<@Nullable KeyedRow> rondoRows, int maxListedCount) {
        List<Difference> differences = new ArrayList<>();
        long rowCount = 0;
        long differenceCount = 0;
        KeyedRow expected = sourceRows.get();
        KeyedRow actual = rondoRows.get();
        for (; expected != null || actual != null; rowCount++) {
            int order = expected == null ? 1 : actual == null ? -1 : Keys.ORDER.compare(expected.key(), actual.key());
            KeyedRow row = requireNonNull(order <= 0 ? expected : actual);
            String description = order == 0
                    ? compareCells(row.values(), requireNonNull(actual).values())
                    : "the row is only in " + (order < 0 ? "Cassandra" : "Rondo");
            if (description != null && ++differenceCount <= maxListedCount) {
                differences.add(new Difference(
                        table.name(), Keys.getToken(row.key()), sourceTable.formatKey(row.values()), description));
            }
            expected = order <= 0 ? sourceRows.get() : expected;
            actual = order >= 0 ? rondoRows.get() : actual;
        }
        return new Result(rowCount, differenceCount, differences);
    }

    /** Describes the first column that differs, or returns null. */
    private @Nullable String compareCells(byte[] @Nullable [] expected, byte[] @Nullable [] actual) {
        for (int position = 0; position < table.columns().size(); position++) {
            Column column = table.columns().get(position);
            if (!Arrays.equals(expected[position], actual[position])
                    && !isSameValue(column.type(), expected[position], actual[position])) {
                return "%s is %s in Cassandra and %s in Rondo"
                        .formatted(
                                column.name(),
                                SourceTable.formatValue(column.type(), expected[position]),
                                SourceTable.formatValue(column.type(), actual[position]));
            }
            long expectedTtl = column.isPrimaryKey() ? 0 : decodeTtl(sourceTable.findTtl(expected, position));
            long actualTtl = column.isPrimaryKey() ? 0 : decodeTtl(sourceTable.findTtl(actual, position));
            if ((expectedTtl == 0) != (actualTtl == 0) || Math.abs(expectedTtl - actualTtl) > TTL_TOLERANCE_SECONDS) {
                return "the TTL of %s is %d in Cassandra and %d in Rondo"
                        .formatted(column.name(), expectedTtl, actualTtl);
            }
        }
        return null;
    }

    /** A value can omit its last null fields, and an empty timestamp is copied as null. */
    private static boolean isSameValue(DataType type, byte @Nullable [] expected, byte @Nullable [] actual) {
        try {
            byte[] copied = expected == null ? null : type.normalizeNullable(expected);
            if (copied == null || actual == null) {
                return copied == null && actual == null;
            }
            // The order ignores the scale of a decimal, and JSON has neither NaN nor infinity.
            return type.compare(copied, actual) == 0
                    && Json.format(type, copied).equals(Json.format(type, actual));
        } catch (CqlException _) {
            return false;
        }
    }

    private static long decodeTtl(byte @Nullable [] ttl) {
        return ttl == null ? 0 : Math.max(1, Values.toLong(ttl));
    }
}
