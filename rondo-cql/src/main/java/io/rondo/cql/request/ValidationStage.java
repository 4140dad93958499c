package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StaleSchemaException;
import io.rondo.cql.UnknownNameException;
import io.rondo.cql.plan.Result;
import io.rondo.cql.request.Transition.Await;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.api.Command;
import java.util.Set;

/** {@link Stage#VALIDATE}: lets the outcome of an attempt stand, or starts another attempt. Nothing has been applied in that case. */
record ValidationStage(Environment environment) {
    private static final int MAX_RETRY_COUNT = 8;

    Transition validateAttempt(Request request) {
        Attempt attempt = request.getAttempt();
        CqlException error = attempt.findError();
        if (error == null) {
            return isStaleRead(attempt) ? revalidateRead(request) : Move.NEXT;
        }
        if (error instanceof LongComputationException) {
            request.replaceAttempt();
            request.getCostMeter().leaveJob();
            return new Offload(attempt.isWrite() ? JobKind.COMPUTED_WRITE : JobKind.COMPUTED_READ, () -> Move.RESTART);
        }
        if (error instanceof StaleSchemaException || isStaleRead(attempt)) {
            return restartAtFence(request);
        }
        // A value, such as that of INSERT JSON, can name a column or field that this node does not know yet.
        boolean mayLackSchemaChange = error instanceof UnknownNameException
                && attempt.getSchemaVersion() != Command.ANY_SCHEMA_VERSION
                && !attempt.isWriteSubmitted();
        return mayLackSchemaChange ? restartIfSchemaAdvances(request, error) : Move.NEXT;
    }

    /** Replicas refuse a stale write before it commits. A read has no effect, so it is checked after it has run. */
    private boolean isStaleRead(Attempt attempt) {
        return !attempt.isWrite()
                && attempt.getSchemaVersion() < environment.cluster().getSchemaFence();
    }

    /** Keeps the result if its tables and grants are unchanged. A long scan would otherwise never finish while other tables keep changing. */
    private Transition revalidateRead(Request request) {
        Attempt attempt = request.getAttempt();
        if (attempt.getResult() instanceof Result.Rows rows) {
            attempt.setResult(rows.copy());
        }
        Set<Table> tables = ((PlannedStatement) attempt.getPlanned()).getTables();
        long fence = environment.cluster().getSchemaFence();
        return new Await<>(environment.schema().refreshIfBelow(fence), schema -> {
            if (schema.version() < fence) {
                return request.countRetry() < MAX_RETRY_COUNT ? revalidateRead(request) : restartAtFence(request);
            }
            return tables.stream().allMatch(schema.value()::hasTable) && request.findDenial() == null
                    ? Move.NEXT
                    : restartAtFence(request);
        });
    }

    private Transition restartAtFence(Request request) {
        request.replaceAttempt();
        return request.countRetry() > MAX_RETRY_COUNT
                ? request.getAttempt().setError(new StaleSchemaException())
                : new Await<>(
                        environment
                                .schema()
                                .refreshIfBelow(environment.cluster().getSchemaFence()),
                        _ -> Move.RESTART);
    }

    private Transition restartIfSchemaAdvances(Request request, CqlException error) {
        long plannedVersion = request.getAttempt().getSchemaVersion();
        request.replaceAttempt();
        return new Await<>(
                environment.schema().refresh(),
                schema -> schema.version() > plannedVersion && request.countRetry() <= MAX_RETRY_COUNT
                        ? Move.RESTART
                        : request.getAttempt().setError(error));
    }
}
