package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.KeyHistory;
import io.rondo.cql.schema.Schema;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Lets a write run only if it has no outcome in the tokens that it had under the former partition keys of its tables. */
final class FormerKeyLookup {
    private FormerKeyLookup() {}

    /** Whether an attempt with {@code id} may have run under a former key. An ID is accepted up to its retention in the future. */
    static boolean isNeeded(RequestId id, KeyHistory history) {
        return id.getMillis() <= Math.max(history.changeMillis() + RequestId.RETENTION_MILLIS, history.evictedMillis());
    }

    /**
     * Runs {@code submission}, or refuses the request. The handler of a refusal then looks for its stored result.
     *
     * @param currentTokens those in which {@code submission} finds an outcome by itself
     */
    static void submitIfAbsent(
            Execution execution, PlanSource source, RequestId id, long[] currentTokens, Runnable submission) {
        Schema schema = execution.getCluster().getSchema();
        if (id.getMillis() <= schema.keyHistory().evictedMillis()
                && source.tables().stream().anyMatch(schema.history()::mayBeRedefined)) {
            throw CqlException.invalid("Request ID " + id
                    + " is older than the recorded partition keys of its tables, so its outcome is unknown");
        }
        if (source.tables().stream().noneMatch(schema.keyHistory()::hasOtherKey)) {
            submission.run();
            return;
        }
        LongSet formerTokens = new OutcomeLocator(source.statements(), schema).bindTokens(execution);
        formerTokens.removeAll(LongArrayList.wrap(currentTokens));
        OutcomeLookup.findOutcome(execution, id, formerTokens, outcome -> {
            if (outcome != null) {
                throw outcome.createError(id, "a table of that attempt had another partition key");
            }
            if (!formerTokens.isEmpty() && id.mayBeDeleted(execution.getClock())) {
                throw id.createRetentionError();
            }
            submission.run();
        });
    }
}
