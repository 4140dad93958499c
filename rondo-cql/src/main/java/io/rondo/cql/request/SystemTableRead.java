package io.rondo.cql.request;

import io.rondo.cql.activity.ActivityRows;
import io.rondo.cql.activity.RequestTrace;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.system.SystemSchema;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Database;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the {@code plan} of a SELECT on a {@code table} whose rows the node generates. */
record SystemTableRead(Request request, Plan plan, Table table) {
    private static final int UUID_BYTES = 16;

    Transition startRead() {
        Environment environment = request.getEnvironment();
        if (table.name().equals(IndexBuildRows.TABLE_NAME)) {
            return new Transition.Await<>(IndexBuildRows.fetchRows(environment), rows -> readRows(rows::stream));
        }
        if (table.name().equals("migrations")) {
            return new Transition.Await<>(environment.migrations().fetchProgressRows(), rows -> readRows(rows::stream));
        }
        if (table.name().equals("migration_sources")) {
            return readRows(environment.migrations()::streamSourceRows);
        }
        return switch (table.keyspace()) {
            case SystemSchema.VIEWS_KEYSPACE ->
                readRows(() -> ActivityRows.streamRows(
                        table.name(), environment.activity(), environment.accessControl() != null));
            case SystemSchema.TRACES_KEYSPACE -> {
                UUID traceId = findTraceId();
                yield traceId == null
                        ? readTraces(environment.traces().listLocalTraces())
                        : new Transition.Await<>(environment.traces().fetchTrace(traceId), this::readTraces);
            }
            default ->
                readDatabase(() -> environment
                        .systemTables()
                        .getDatabase(table, environment.schema().getSnapshot()));
        };
    }

    private @Nullable UUID findTraceId() {
        List<Integer> indexes = plan.getPartitionKeyIndexes();
        byte[] value = indexes.isEmpty() ? null : request.getAttempt().getValues()[indexes.getFirst()];
        return value != null && value.length == UUID_BYTES ? Values.toUuid(value) : null;
    }

    /** A role sees its own traces, and all with SELECT on the table. */
    private Transition readTraces(List<RequestTrace> traces) {
        AccessControl accessControl = request.getEnvironment().accessControl();
        Identity identity = accessControl == null ? null : request.getSession().getIdentity(accessControl);
        List<Grant> grants = List.of(
                new Grant(RoleStatement.Permission.SELECT, new RoleStatement.Resource(table.keyspace(), table.name())));
        return readRows(() -> traces.stream()
                .filter(trace -> identity == null
                        || trace.role().equals(identity.getName())
                        || identity.findDenial(grants) == null)
                .flatMap(trace -> trace.streamRows(table.name())));
    }

    private Transition readRows(Supplier<Stream<Map<String, Object>>> rows) {
        return readDatabase(() -> request.getEnvironment().systemTables().createDatabase(table, rows.get()));
    }

    private Transition readDatabase(Supplier<Database> database) {
        return new Transition.Offload(JobKind.METADATA, () -> {
            request.getAttempt().setSystemDatabase(database.get());
            plan.execute(request.getAttempt());
            return Transition.Move.SUSPEND;
        });
    }
}
