package io.rondo.cql.planner;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.plan.Plan;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.select.Query;
import io.rondo.cql.select.SelectPlan;
import io.rondo.cql.status.StatusPlan;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.term.StatementScope;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.write.TransactionPlan;
import io.rondo.cql.write.WritePlan;
import java.util.ArrayList;
import java.util.List;

/** Checks a data statement against the schema, and does once whatever does not depend on its values. */
public final class Planner {
    private Planner() {}

    /** Plans {@code statement}, or throws a {@link io.rondo.cql.CqlException} if it is invalid. */
    public static Plan plan(DataStatement statement, int markerCount, SchemaScope schema) {
        StatementScope scope = new StatementScope(schema, markerCount);
        return switch (statement) {
            case DataStatement.Select select -> {
                TermCompiler compiler = scope.createCompiler(select.table());
                Plan statusPlan = StatusPlan.tryPlan(compiler, scope, select);
                yield statusPlan != null
                        ? statusPlan
                        : new SelectPlan(Query.compile(compiler, select, true), scope.getVariables());
            }
            case DataStatement.Modification modification -> WritePlan.plan(modification, scope);
            case DataStatement.Batch batch -> WritePlan.plan(batch, scope);
            case DataStatement.Transaction transaction -> new TransactionPlan(transaction, scope);
        };
    }

    /** Combines the statements of a BATCH message. The values of the result are theirs, concatenated in order. */
    public static Plan combine(DataStatement.Batch.Kind kind, List<Plan> plans) {
        List<WritePlan> writes = new ArrayList<>(plans.size());
        for (Plan plan : plans) {
            if (!(plan instanceof WritePlan write)) {
                throw invalid("Only INSERT, UPDATE and DELETE statements are allowed in a batch");
            }
            writes.add(write);
        }
        return WritePlan.combine(kind, writes);
    }
}
