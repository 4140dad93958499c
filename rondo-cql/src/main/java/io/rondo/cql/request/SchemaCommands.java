package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.ddl.SchemaDiff;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.plan.Result;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.SystemSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL and TRUNCATE against the schema register. A statement succeeds once the schema's fence has reached every
 * majority of every range, after which no node can read or write with an older definition of a table.
 */
final class SchemaCommands {
    private static final long COVERAGE_POLL_MILLIS = 10;
    private static final long COVERAGE_TIMEOUT_MICROS = 8_000_000;

    private final Environment environment;

    SchemaCommands(Environment environment) {
        this.environment = environment;
    }

    void changeSchema(Request request, SchemaStatement statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.getTarget(), keyspace);
        startChange(request);
        List<String> warnings = new ArrayList<>();
        AccessControl accessControl = environment.accessControl();
        StoredValue.Guard guard = request.createMetadataGuard();
        StoredValue.JointUpdate<Schema> grants =
                accessControl != null ? new SchemaGrants(accessControl, request.getSession()) : _ -> null;
        var update = updateSchema(guard, grants, current -> {
            SchemaEditor editor = createEditor(request, current, keyspace);
            editor.setFeatureLevel(environment.cluster().getFeatureLevel());
            Schema changed = editor.apply(statement);
            warnings.clear();
            warnings.addAll(editor.getWarnings());
            return changed.withKeyChangeAfter(current, environment.clock().getLatestMicros() / 1000);
        });
        request.continueAfter(update, change -> {
            List<SchemaChangeEvent> events = SchemaDiff.compute(change.before(), change.after());
            if (events.isEmpty()) {
                awaitFence(
                        request,
                        change.after(),
                        () -> request.respond(
                                com.datastax.oss.protocol.internal.response.result.Void.INSTANCE, warnings));
                return;
            }
            // ALTER TYPE also changes the types that contain its target, and drivers refresh only the named one.
            SchemaChangeEvent event = events.stream()
                    .filter(candidate -> statement.getTarget().name().equals(candidate.object))
                    .findFirst()
                    .orElse(events.getFirst());

            SchemaChange response =
                    new SchemaChange(event.changeType, event.target, event.keyspace, event.object, null);
            awaitFence(request, change.after(), () -> request.respond(response, warnings));
        });
    }

    void truncate(Request request, Statement.Truncate statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.table(), keyspace);
        startChange(request);
        Truncation truncation = new Truncation(request.createMetadataGuard());
        request.continueAfter(
                updateSchema(truncation, current -> {
                    Schema truncated = createEditor(request, current, keyspace).truncateTable(statement.table());
                    int tableId = new SchemaScope(current, keyspace)
                            .getTable(statement.table())
                            .id();
                    return truncation.selectTable(tableId) ? truncated : current;
                }),
                change -> awaitFence(request, change.after(), () -> request.complete(Result.EMPTY)));
    }

    /** Makes every statement that was planned earlier stale. The result tells whether every majority has confirmed that. */
    CompletableFuture<Boolean> raiseFence() {
        return environment
                .schema()
                .updateSnapshot(current ->
                        canRaiseFence(current) ? current.value().withFence(current.version() + 1) : current.value())
                .thenCompose(change -> awaitCoverage(change.after()));
    }

    /** A restore needs the first versions of the register for itself. No table is usable before the version that ends it. */
    static boolean canRaiseFence(StoredValue.Snapshot<Schema> schema) {
        return schema.version() > 0 && !schema.value().isRestoring();
    }

    /** Bounds the inherited horizon of a schema that release 0.4.0 created. */
    CompletableFuture<?> recordUpgrade() {
        Schema schema = environment.schema().getSnapshot().value();
        return schema.equals(Schema.EMPTY) || applyUpgrade(schema).equals(schema)
                ? CompletableFuture.completedFuture(true)
                : updateSchema(StoredValue.Guard.NONE, UnaryOperator.identity());
    }

    private CompletableFuture<StoredValue.Change<Schema>> updateSchema(
            StoredValue.Guard guard, UnaryOperator<Schema> edit) {
        return updateSchema(guard, _ -> null, edit);
    }

    private CompletableFuture<StoredValue.Change<Schema>> updateSchema(
            StoredValue.Guard guard, StoredValue.JointUpdate<Schema> jointUpdate, UnaryOperator<Schema> edit) {
        return environment
                .schema()
                .updateSnapshot(
                        current -> {
                            Schema upgraded = applyUpgrade(current.value());
                            Schema edited = edit.apply(upgraded);
                            // A restore needs a register that has never been written.
                            return current.version() == 0 && edited.equals(upgraded)
                                    ? current.value()
                                    : edited.withFenceAfter(upgraded, current.version() + 1);
                        },
                        guard,
                        jointUpdate);
    }

    private void startChange(Request request) {
        request.markWriteStarted();
        request.expectCost(Costs.estimateSchemaChange(environment.schema().getByteCount()));
    }

    private Schema applyUpgrade(Schema schema) {
        long nowMicros = environment.clock().getLatestMicros();
        return schema.withUpgradeCompleted(nowMicros).withEarlierKeyChanges(nowMicros / 1000);
    }

    /** Also waits for the fence of an earlier statement, because this one may reuse the name that it dropped. */
    private void awaitFence(Request request, Schema schema, Runnable onSuccess) {
        request.continueAfter(awaitCoverage(schema), isCovered -> {
            if (!isCovered) {
                // Not TruncateError: drivers resend after it, and a second TRUNCATE would erase later writes.
                throw CqlException.writeTimeout(
                        "The statement was applied, but a majority of some range has not confirmed schema version "
                                + schema.fenceVersion()
                                + ". Until it does, its nodes may read and write a table's previous definition.");
            }
            onSuccess.run();
        });
    }

    private CompletableFuture<Boolean> awaitCoverage(Schema schema) {
        return pollCoverage(schema.fenceVersion(), environment.clock().getMonotonicMicros() + COVERAGE_TIMEOUT_MICROS);
    }

    private CompletableFuture<Boolean> pollCoverage(long version, long deadlineMicros) {
        return environment
                .cluster()
                .checkSchemaCoverage(version)
                .thenCompose(isCovered -> isCovered || environment.clock().getMonotonicMicros() >= deadlineMicros
                        ? CompletableFuture.completedFuture(isCovered)
                        : CompletableFuture.completedFuture(version)
                                .thenComposeAsync(
                                        _ -> pollCoverage(version, deadlineMicros),
                                        CompletableFuture.delayedExecutor(
                                                COVERAGE_POLL_MILLIS, TimeUnit.MILLISECONDS, environment.executor())));
    }

    private SchemaEditor createEditor(Request request, Schema schema, @Nullable String keyspace) {
        // The roles were fetched with the schema, after the first check.
        CqlException denial = request.findDenial();
        if (denial != null) {
            throw denial;
        }
        if (schema.isRestoring()) {
            throw CqlException.invalid("The schema cannot change, because a restore is running or was interrupted");
        }
        SchemaEditor editor =
                new SchemaEditor(schema, keyspace, environment.cluster().getReplication());
        editor.setMetadataLossCount(environment.cluster().countMetadataLosses());
        return editor;
    }

    private static void checkUserKeyspace(QualifiedName target, @Nullable String sessionKeyspace) {
        String keyspace = new SchemaScope(Schema.EMPTY, sessionKeyspace).getKeyspaceName(target);
        if (SystemSchema.isSystemKeyspace(keyspace)) {
            throw CqlException.unauthorized("The system keyspace '" + keyspace + "' cannot be changed");
        }
    }
}
