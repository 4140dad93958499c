package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.cql.request.Transition.Respond;
import io.rondo.cql.resend.NodeRefusalException;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.status.StatusPlan;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.Describer;
import io.rondo.cql.system.SystemSchema;
import org.jspecify.annotations.Nullable;

/**
 * {@link Stage#EXECUTE}: runs a plan against the database or a system table, or a statement that has no plan.
 *
 * @param roleCommands null if clients need not log in
 */
record ExecutionStage(
        Environment environment,
        SchemaCommands schemaCommands,
        @Nullable RoleCommands roleCommands) {
    Transition executeRequest(Request request) {
        Attempt attempt = request.getAttempt();
        Plan plan = attempt.getPlanned().getPlan();
        if (plan == null) {
            PlannedStatement planned = (PlannedStatement) attempt.getPlanned();
            return new Offload(
                    JobKind.METADATA, () -> executeCommand(request, planned.getStatement(), planned.getKeyspace()));
        }
        attempt.bindValues(plan);
        Table generatedTable =
                attempt.getPlanned() instanceof PlannedStatement planned ? planned.getGeneratedTable() : null;
        if (generatedTable != null) {
            return new SystemTableRead(request, plan, generatedTable).startRead();
        }
        if (plan instanceof StatusPlan) {
            return environment.resolveInSchema(ExecutionStage::checkOutcomesComplete, _ -> executePlan(request, plan));
        }
        return executePlan(request, plan);
    }

    private Transition executePlan(Request request, Plan plan) {
        Attempt attempt = request.getAttempt();
        String impairment = environment.cluster().findImpairment();
        if (impairment != null) {
            throw NodeRefusalException.create(
                    request.getSession().getDriver(),
                    attempt.getPlanned().isWrite() && !request.hasRequestId(),
                    request.getFrame().hasPagingState(),
                    "This node sheds its clients, because " + impairment + "; nothing was applied");
        }
        attempt.markRunning();
        plan.execute(attempt);
        return Move.SUSPEND;
    }

    /** A status is final, so none is given while a restore may still add outcomes. It can start until the first DDL. */
    private static Schema checkOutcomesComplete(StoredValue.Snapshot<Schema> schema) {
        if (schema.version() == 0) {
            throw CqlException.invalid(
                    "No status is known yet, because the cluster has no schema and may still be restored from a backup");
        }
        if (schema.value().isRestoring()) {
            throw CqlException.invalid("No status is known yet, because a restore is running or was interrupted");
        }
        return schema.value();
    }

    private Transition executeCommand(Request request, Statement statement, @Nullable String keyspace) {
        if (request.hasRequestId()
                && request.getRequestMode() != RequestMode.AUTOMATIC
                && !(statement instanceof Statement.Use || statement instanceof Statement.Describe)) {
            throw CqlException.invalid(
                    "TRUNCATE and statements on the schema or on roles store no outcome; send them without the custom payload '"
                            + RequestFrame.REQUEST_ID_KEY + "'");
        }
        return switch (statement) {
            case Statement.Use use ->
                environment.resolveInSchema(
                        schema -> SystemSchema.createScope(schema.value(), null).getKeyspace(use.keyspace()), found -> {
                            request.getSession().setKeyspace(found.name());
                            return new Respond(new SetKeyspace(found.name()));
                        });
            case Statement.Describe describe ->
                environment.resolveInSchema(
                        schema -> new Describer(schema.value(), keyspace, environment.cluster()).describe(describe),
                        request.getAttempt()::setResult);
            case Statement.Truncate truncate -> schemaCommands.truncate(request, truncate, keyspace);
            case SchemaStatement change -> schemaCommands.changeSchema(request, change, keyspace);
            case RoleStatement roleStatement -> executeRoleStatement(request, roleStatement, keyspace);
            case DataStatement _ -> throw new IllegalArgumentException("A data statement runs through its plan");
        };
    }

    private Transition executeRoleStatement(Request request, RoleStatement statement, @Nullable String keyspace) {
        if (roleCommands == null) {
            throw CqlException.unauthorized("Roles and permissions need a login, which is turned off on this node");
        }
        return roleCommands.executeStatement(request, statement, keyspace);
    }
}
