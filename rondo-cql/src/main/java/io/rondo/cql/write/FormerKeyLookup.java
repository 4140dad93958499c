package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.FormerSchemas;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/** Before a write runs, looks for its outcome in the tokens that it had before its table was recreated with another partition key. */
final class FormerKeyLookup {
    private final Execution execution;
    private final Runnable submission;
    private final Queue<CommandPlan> remainingPlans = new ArrayDeque<>();
    private final Set<CommandPlan.LookupKey> triedKeys = new HashSet<>();

    /** {@code submission} runs if no former token has an outcome of the request. */
    FormerKeyLookup(Execution execution, Runnable submission) {
        this.execution = execution;
        this.submission = submission;
    }

    /** An ID is refused if it is further than its retention in the future.  */
    static boolean mayPrecedeKeyChange(RequestId id, Execution execution) {
        long changeMillis = execution.getCluster().getSchema().keyHistory().changeMillis();
        return changeMillis == 0 || id.getMillis() <= changeMillis + RequestId.RETENTION_MILLIS;
    }

    /** The plans of {@code source} under the earlier definitions for which it is valid. Empty unless a partition key has changed. */
    static List<CommandPlan> planUnderFormerKeys(PlanSource source, Schema schema) {
        if (source.tables().stream().noneMatch(schema.history()::hadOtherPartitionKey)) {
            return List.of();
        }
        Set<List<String>> tableNames = source.tables().stream()
                .map(table -> List.of(table.keyspace(), table.name()))
                .collect(Collectors.toSet());
        List<CommandPlan> plans = new ArrayList<>();
        for (Schema candidate : FormerSchemas.findCandidates(schema, tableNames)) {
            try {
                if (source.tables().stream().anyMatch(table -> hasOtherPartitionKey(candidate, table))) {
                    plans.add(source.planner().apply(candidate));
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        return plans;
    }

    private static boolean hasOtherPartitionKey(Schema candidate, Table table) {
        Table former = candidate.findTable(table.keyspace(), table.name());
        return former != null && !former.getPartitionKey().equals(table.getPartitionKey());
    }

    /** @param currentTokens those in which the submission finds an outcome by itself */
    void start(List<CommandPlan> formerPlans, long[] currentTokens) {
        LongSet coveredTokens = new LongOpenHashSet(currentTokens);
        Set<CommandPlan.LookupKey> keys = new HashSet<>();
        for (CommandPlan plan : formerPlans) {
            try {
                CommandPlan.LookupKey key = plan.bindLookupKey(execution);
                if (key != null && !coveredTokens.contains(key.token()) && keys.add(key)) {
                    remainingPlans.add(plan);
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        if (remainingPlans.isEmpty()) {
            submission.run();
        } else {
            lookUpNext();
        }
    }

    private void lookUpNext() {
        if (!remainingPlans.remove().lookUpOutcome(execution, triedKeys, this::onAbsent)) {
            onAbsent();
        }
    }

    private void onAbsent() {
        if (!remainingPlans.isEmpty()) {
            execution.getCostMeter().runAtLowPriority(this::lookUpNext);
            return;
        }
        try {
            submission.run();
        } catch (CqlException e) {
            execution.fail(e);
        }
    }
}
