package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Rows whose every column follows from a unique version, so that a mix of two writes is visible. */
final class RegisterTable {
    private static final String TABLE = "registers";
    private static final String UPDATE = "UPDATE $.registers SET version = ?, sparse = ?, tail = ? WHERE id = ?";
    private static final String INSERT = "INSERT INTO $.registers (version, sparse, tail, id) VALUES (?, ?, ?, ?)";
    private static final int TAIL_LENGTH = 200;

    private final Keyspace keyspace;
    private final boolean hasIdempotentWrites;
    private final PreparedStatement select;
    private final PreparedStatement insert;
    private final PreparedStatement update;
    private final PreparedStatement insertIfAbsent;
    private final PreparedStatement updateIfEqual;
    private final Map<Long, Long> seenVersions = new ConcurrentHashMap<>();

    RegisterTable(Keyspace keyspace, boolean hasIdempotentWrites) {
        this.hasIdempotentWrites = hasIdempotentWrites;
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, "version bigint, sparse bigint, tail text, PRIMARY KEY (id)");
        select = keyspace.prepareStatement("SELECT version, sparse, tail FROM $.registers WHERE id = ?");
        insert = keyspace.prepareStatement(INSERT);
        update = keyspace.prepareStatement(UPDATE);
        insertIfAbsent = keyspace.prepareStatement(INSERT + " IF NOT EXISTS");
        updateIfEqual = keyspace.prepareStatement(UPDATE + " IF version = ?");
    }

    Call createRead(long partition) {
        return Call.createRead(
                keyspace.allocateId(),
                Model.REGISTER,
                "read",
                TABLE,
                List.of(partition),
                select.bind(partition),
                rows -> parseRead(partition, rows));
    }

    Call createPlainWrite(long partition, RandomGenerator random) {
        long version = keyspace.allocateId();
        BoundStatement statement = bindRow(random.nextBoolean() ? insert : update, partition, version);
        if (hasIdempotentWrites) {
            statement = statement
                    .setIdempotent(true)
                    .setExecutionProfileName(random.nextBoolean() ? Call.SPECULATIVE_PROFILE : null);
        }
        return createWrite("write", partition, version, Map.of(), statement);
    }

    /** A write that expects the version that the last answer showed. */
    Call createCompareAndSet(long partition, RandomGenerator random) {
        long version = keyspace.allocateId();
        long expected = seenVersions.getOrDefault(partition, Request.ABSENT);
        BoundStatement statement;
        if (expected != Request.ABSENT) {
            statement = bindRow(updateIfEqual, partition, version).setLong(4, expected);
        } else if (random.nextBoolean()) {
            statement = bindRow(updateIfEqual, partition, version).setToNull(4);
        } else {
            statement = bindRow(insertIfAbsent, partition, version);
        }
        return createWrite(
                "compare-and-set", partition, version, Map.of(String.valueOf(partition), expected), statement);
    }

    private Call createWrite(
            String action, long partition, long version, Map<String, Long> expected, BoundStatement statement) {
        return new Call(
                version,
                Model.REGISTER,
                action,
                TABLE,
                List.of(partition),
                expected,
                Map.of(String.valueOf(partition), version),
                statement,
                rows -> parseWrite(partition, version, rows));
    }

    private Answer parseRead(long partition, List<Row> rows) {
        Row row = rows.isEmpty() ? null : rows.getFirst();
        long version = row == null ? Request.ABSENT : row.getLong("version");
        if (row != null
                && !(Objects.equals(row.getObject("sparse"), computeSparse(version))
                        && computeTail(version).equals(row.getString("tail")))) {
            return Answer.createWithoutRows(
                    Result.MALFORMED, "no write produced the row " + row.getFormattedContents());
        }
        return Answer.createRead(observeVersion(partition, version));
    }

    private Answer parseWrite(long partition, long version, List<Row> rows) {
        if (Answer.isApplied(rows)) {
            seenVersions.put(partition, version);
            return Answer.createWrite(true, Map.of());
        }
        Row row = rows.getFirst();
        long current = row.getColumnDefinitions().contains("version") ? row.getLong("version") : Request.ABSENT;
        return Answer.createWrite(false, observeVersion(partition, current));
    }

    private Map<String, Long> observeVersion(long partition, long version) {
        seenVersions.put(partition, version);
        return Map.of(String.valueOf(partition), version);
    }

    private static BoundStatement bindRow(PreparedStatement statement, long partition, long version) {
        return statement
                .bind()
                .setLong(0, version)
                .set(1, computeSparse(version), Long.class)
                .setString(2, computeTail(version))
                .setLong(3, partition);
    }

    private static @Nullable Long computeSparse(long version) {
        return version % 2 == 0 ? null : Long.valueOf(-version);
    }

    private static String computeTail(long version) {
        return ".".repeat(TAIL_LENGTH) + version;
    }
}
