package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.FormerSchemas;
import io.rondo.cql.schema.Schema;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The node's prepared statements. A client prepares an evicted one again when it is told to. Thread-safe. */
final class PreparedStatements {
    static final int MAX_TEXT_LENGTH = 64 << 10;

    /** The version of no schema, so each execution plans the statement again. */
    private static final long OBSOLETE_SCHEMA_VERSION = -1;

    private static final long MAX_HEAP_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final Cache<PreparedStatement.Key, PreparedStatement> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_HEAP_BYTES)
            .<PreparedStatement.Key, PreparedStatement>weigher(
                    (_, statement) -> statement.getPlanned().estimateCachedBytes(statement.getTextLength()))
            .build();

    PreparedStatement add(String text, PlannedStatement planned, Schema schema) {
        // It would be evicted at once, and the driver would prepare it forever.
        Limits.check("size in bytes of the prepared statement", planned.estimateCachedBytes(text.length()), (int)
                MAX_HEAP_BYTES);
        return store(new PreparedStatement(text, planned, schema, entries::getIfPresent));
    }

    /** Adds a write that is invalid under {@code schema}, if it has a former plan that {@code filter} accepts. That plan never runs. */
    @Nullable
    PreparedStatement addObsolete(
            String text, StatementSource source, Schema schema, Predicate<PreparedStatement> filter) {
        for (Schema candidate : FormerSchemas.findCandidates(schema, source.getCommandTableNames())) {
            try {
                PlannedStatement planned = new PlannedStatement(
                        source.parsed(),
                        source.keyspace(),
                        new StoredValue.Snapshot<>(OBSOLETE_SCHEMA_VERSION, candidate));
                if (filter.test(new PreparedStatement(text, planned, schema, _ -> null))) {
                    return add(text, planned, schema);
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        return null;
    }

    /** The statement that has or had {@code id}. */
    @Nullable
    PreparedStatement find(byte[] id) {
        return id.length < PreparedStatement.Key.BYTE_COUNT ? null : entries.getIfPresent(PreparedStatement.Key.of(id));
    }

    /** Returns {@code statement} under {@code schema}. */
    PreparedStatement replan(PreparedStatement statement, StoredValue.Snapshot<Schema> schema) {
        return statement.getPlanned().getSchemaVersion() == schema.version()
                ? statement
                : store(statement.replan(schema));
    }

    private PreparedStatement store(PreparedStatement statement) {
        entries.put(statement.getKey(), statement);
        return statement;
    }
}
