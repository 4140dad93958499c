package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.ddl.MigrationEditor;
import io.rondo.cql.ddl.SchemaDiff;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.plan.Result;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.request.Transition.Await;
import io.rondo.cql.request.Transition.Respond;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.select.ValidationScan;
import io.rondo.cql.syntax.CheckRule;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.SystemSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL and TRUNCATE against the schema register. A statement succeeds once the schema's fence has reached every
 * majority of every range, after which no node can read or write with an older definition of a table.
 */
final class SchemaCommands {
    private static final long VALIDATION_TIMEOUT_MICROS = 60_000_000;
    private static final long COVERAGE_POLL_MICROS = 10_000;
    private static final long COVERAGE_TIMEOUT_MICROS = 8_000_000;

    private final Environment environment;
    private final ConstraintValidator validator;
    private final IndexBuilder indexBuilder;
    private final IndexSweeper indexSweeper;

    SchemaCommands(Environment environment) {
        this.environment = environment;
        BackgroundScans scans = new BackgroundScans(environment);
        validator = new ConstraintValidator(environment, scans, this::awaitCoverage);
        indexSweeper = new IndexSweeper(environment, scans);
        indexBuilder = new IndexBuilder(environment, scans, this::awaitCoverage);
    }

    Transition changeSchema(Request request, SchemaStatement statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.getTarget(), keyspace);
        startChange(request);
        return new Await<>(
                testAddedColumns(request, statement, keyspace), _ -> commitChange(request, statement, keyspace));
    }

    /** Retries interrupted validations of constraints and builds of indexes, and sweeps stale entries. Call it every second. */
    void resumeBackgroundWork() {
        validator.resumeValidations();
        indexBuilder.resumeBuilds();
        indexSweeper.sweepPage();
    }

    /** A failed validation removes only constraints, so a NOT NULL column is refused before it is added to a table that has rows. */
    private CompletableFuture<?> testAddedColumns(
            Request request, SchemaStatement statement, @Nullable String keyspace) {
        if (!(statement instanceof SchemaStatement.AlterTable alter
                && alter.alteration() instanceof SchemaStatement.Alteration.Add add
                && add.definitions().stream()
                        .anyMatch(definition -> definition.rules().contains(CheckRule.NOT_NULL)))) {
            return CompletableFuture.completedFuture(true);
        }
        return environment.schema().refresh().thenCompose(current -> {
            PendingConstraints pending;
            try {
                pending = PendingConstraints.find(
                        createEditor(request, current.value(), keyspace).apply(statement), statement, keyspace);
            } catch (CqlException _) {
                pending = null; // The change itself reports this, unless it is a resend.
            }
            return pending == null
                    ? CompletableFuture.completedFuture(true)
                    : validator
                            .testFirstPage(pending.table(), pending.validation())
                            .thenApply(violation -> {
                                if (violation.isPresent()) {
                                    throw createViolationError(request, violation.get());
                                }
                                return true;
                            });
        });
    }

    private Transition awaitValidation(Request request, PendingConstraints pending, List<String> warnings) {
        Table table = pending.table();
        var verdict = environment
                .executor()
                .withTimeout(validator.validateTable(table, pending.validation()), VALIDATION_TIMEOUT_MICROS)
                .exceptionally(_ -> {
                    throw CqlException.writeTimeout(
                            "Writes obey the constraint, and the validation of the rows of table " + table
                                    + " continues. DESCRIBE TABLE shows its result.");
                });
        return new Await<>(verdict, violation -> {
            Schema schema = environment.schema().getSnapshot().value();
            return awaitFence(schema, () -> {
                if (!pending.areValidatedIn(schema)) {
                    throw violation
                            .map(found -> createViolationError(request, found))
                            .orElseGet(
                                    () -> CqlException.invalid(
                                            "The constraint was not added to table " + table
                                                    + ", because another statement replaced it or another node found a row that violates it"));
                }
                return respondTableUpdated(table, warnings);
            });
        });
    }

    private Transition awaitBuild(Request request, IndexCreation creation, List<String> warnings) {
        Table table = creation.table();
        var build = environment
                .executor()
                .withTimeout(indexBuilder.buildIndex(table, creation.index()), VALIDATION_TIMEOUT_MICROS)
                .exceptionally(_ -> {
                    throw creation.createTimeoutError(indexBuilder.describeProgress(table, creation.index()));
                });
        return new Await<>(build, duplicates -> {
            Schema schema = environment.getSchema();
            return awaitFence(schema, () -> {
                creation.checkResult(schema, duplicates, mayRead(request, table));
                return respondTableUpdated(table, warnings);
            });
        });
    }

    private static Transition respondTableUpdated(Table table, List<String> warnings) {
        return new Respond(
                new SchemaChange(
                        SchemaChangeType.UPDATED, SchemaChangeTarget.TABLE, table.keyspace(), table.name(), null),
                warnings);
    }

    private boolean mayRead(Request request, Table table) {
        return findDenial(request, List.of(new Grant(Permission.SELECT, new Resource(table.keyspace(), table.name()))))
                == null;
    }

    private @Nullable CqlException findDenial(Request request, List<Grant> grants) {
        AccessControl accessControl = environment.accessControl();
        return accessControl == null
                ? null
                : request.getSession().getIdentity(accessControl).findDenial(grants);
    }

    private CqlException createViolationError(Request request, ValidationScan.Violation violation) {
        return CqlException.invalid("%s violates %s; the constraint was not added"
                .formatted(
                        mayRead(request, violation.table())
                                ? "The row with " + violation.row()
                                : "A row, whose key needs SELECT permission,",
                        violation.constraint()));
    }

    private Transition commitChange(Request request, SchemaStatement statement, @Nullable String keyspace) {
        List<String> warnings = new ArrayList<>();
        AccessControl accessControl = environment.accessControl();
        StoredValue.Guard guard = request.createMetadataGuard();
        StoredValue.JointUpdate<Schema> grants =
                accessControl != null ? new SchemaGrants(accessControl, request.getSession()) : _ -> null;
        var update = updateSchema(guard, grants, current -> {
            SchemaEditor editor = createEditor(request, current, keyspace);
            // The table of an index depends on the schema.
            CqlException denial = statement instanceof SchemaStatement.DropIndex
                    ? findDenial(request, Grant.getRequired(statement, new SchemaScope(current, keyspace)))
                    : null;
            if (denial != null) {
                throw denial;
            }
            Schema changed = editor.apply(statement);
            if (accessControl != null
                    && MigrationEditor.changesSource(current, changed)
                    && !request.getSession().getIdentity(accessControl).isSuperuser()) {
                throw CqlException.unauthorized(
                        "Only a superuser can make the nodes connect to the source of a migration");
            }
            warnings.clear();
            warnings.addAll(editor.getWarnings());
            return changed.withKeyChangeAfter(current, environment.clock().getLatestMicros() / 1000);
        });
        return new Await<>(update, change -> {
            PendingConstraints pending = PendingConstraints.find(change.after(), statement, keyspace);
            if (pending != null) {
                return awaitValidation(request, pending, warnings);
            }
            IndexCreation creation = IndexCreation.find(change.after(), statement, keyspace);
            if (creation != null) {
                return awaitBuild(request, creation, warnings);
            }
            List<SchemaChangeEvent> events = SchemaDiff.compute(change.before(), change.after());
            if (events.isEmpty()) {
                return awaitFence(
                        change.after(),
                        () -> new Respond(com.datastax.oss.protocol.internal.response.result.Void.INSTANCE, warnings));
            }
            // ALTER TYPE also changes the types that contain its target, and drivers refresh only the named one.
            SchemaChangeEvent event = events.stream()
                    .filter(candidate -> statement.getTarget().name().equals(candidate.object))
                    .findFirst()
                    .orElse(events.getFirst());

            SchemaChange response =
                    new SchemaChange(event.changeType, event.target, event.keyspace, event.object, null);
            return awaitFence(change.after(), () -> new Respond(response, warnings));
        });
    }

    Transition truncate(Request request, Statement.Truncate statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.table(), keyspace);
        startChange(request);
        Truncation truncation = new Truncation(request.createMetadataGuard());
        return new Await<>(
                updateSchema(truncation, current -> {
                    Schema truncated = createEditor(request, current, keyspace).truncateTable(statement.table());
                    int tableId = new SchemaScope(current, keyspace)
                            .getTable(statement.table())
                            .id();
                    return truncation.selectTable(tableId) ? truncated : current;
                }),
                change -> awaitFence(change.after(), () -> request.getAttempt().setResult(Result.EMPTY)));
    }

    /** Makes every statement that was planned earlier stale. The result tells whether every majority has confirmed that. */
    CompletableFuture<Boolean> raiseFence() {
        return environment
                .schema()
                .updateSnapshot(current ->
                        canRaiseFence(current) ? current.value().withFence(current.version() + 1) : current.value())
                .thenCompose(change -> awaitCoverage(change.after().fenceVersion()));
    }

    /** A restore needs the first versions of the register for itself. No table is usable before the version that ends it. */
    static boolean canRaiseFence(StoredValue.Snapshot<Schema> schema) {
        return schema.version() > 0 && !schema.value().isRestoring();
    }

    /** Bounds the inherited horizon of a schema that release 0.4.0 created, and records the ID cutoff. */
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
        request.getAttempt().markRunning();
        request.getCostMeter()
                .expectCost(Costs.estimateSchemaChange(environment.schema().getByteCount()));
    }

    private Schema applyUpgrade(Schema schema) {
        long nowMicros = environment.clock().getLatestMicros();
        Schema bounded = schema.withUpgradeCompleted(nowMicros);
        return environment.cluster().getFeatureLevel().supportsRelease07() && !schema.isRestoring()
                ? bounded.withIdCutoff(environment.cluster().getIdCutoffMillis(), nowMicros / 1000)
                : bounded;
    }

    /** Also waits for the fence of an earlier statement, because this one may reuse the name that it dropped. */
    private Transition awaitFence(Schema schema, Supplier<Transition> continuation) {
        return new Await<>(awaitCoverage(schema.fenceVersion()), isCovered -> {
            if (!isCovered) {
                // Not TruncateError: drivers resend after it, and a second TRUNCATE would erase later writes.
                throw CqlException.writeTimeout(
                        "The statement was applied, but a majority of some range has not confirmed schema version "
                                + schema.fenceVersion()
                                + ". Until it does, its nodes may read and write a table's previous definition.");
            }
            return continuation.get();
        });
    }

    private CompletableFuture<Boolean> awaitCoverage(long version) {
        return pollCoverage(version, environment.clock().getMonotonicMicros() + COVERAGE_TIMEOUT_MICROS);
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
                                        environment.executor().withDelay(COVERAGE_POLL_MICROS)));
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
        editor.setFeatureLevel(environment.cluster().getFeatureLevel());
        editor.setValidation(new Constraint.Validation(
                environment.schema().getVersion() + 1,
                environment.cluster().getLocalNode().hostId()));
        editor.setLatestLossMicros(environment.getLatestLossMicros());
        editor.setHasArchive(environment.cluster().hasArchive());
        editor.setRanges(environment.cluster().getRanges());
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
