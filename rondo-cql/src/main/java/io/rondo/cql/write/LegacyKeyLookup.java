package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.LegacyEvaluation;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Before a write runs, looks for its outcome in the tokens that earlier releases computed for its partition keys. */
final class LegacyKeyLookup {
    record LegacyPlan(LegacyEvaluation release, CommandPlan plan) {}

    private final Execution execution;
    private final Runnable submission;
    private final Iterator<LegacyPlan> remainingPlans;
    private final Set<CommandPlan.LookupKey> triedKeys = new HashSet<>();

    /** {@code submission} runs if no token outside {@code currentTokens} has an outcome of the request. */
    LegacyKeyLookup(Execution execution, List<LegacyPlan> plans, long[] currentTokens, Runnable submission) {
        this.execution = execution;
        this.submission = submission;
        remainingPlans = plans.stream()
                .filter(legacy ->
                        legacy.release().callInScope(() -> hasOtherToken(legacy.plan(), execution, currentTokens)))
                .toList()
                .iterator();
    }

    /** The plans of {@code source} in the earlier releases in which it is valid, oldest first. */
    static List<LegacyPlan> planInEarlierReleases(PlanSource source) {
        Schema definitions = Schema.ofDefinitions(source.tables(), source.types());
        List<LegacyPlan> plans = new ArrayList<>();
        for (LegacyEvaluation release : LegacyEvaluation.values()) {
            try {
                plans.add(new LegacyPlan(
                        release, release.callInScope(() -> source.planner().apply(definitions))));
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        return plans;
    }

    void lookUpNext() {
        while (remainingPlans.hasNext()) {
            LegacyPlan legacy = remainingPlans.next();
            if (legacy.release().callInScope(() -> trySubmitLookup(legacy))) {
                return;
            }
        }
        submission.run();
    }

    /** A node of an earlier release would apply a resend at its own token, so while one may remain, that token gets a refusal. */
    private boolean trySubmitLookup(LegacyPlan legacy) {
        boolean isUpgraded = legacy.release() == LegacyEvaluation.RELEASE_04
                ? execution.isUpgradeComplete()
                : execution.supportsRelease06();
        return isUpgraded
                ? legacy.plan()
                        .lookUpOutcome(
                                execution,
                                triedKeys,
                                LegacyKeyLookup::createRefusal,
                                () -> execution.runAtLowPriority(this::lookUpNext))
                : legacy.plan().trySubmitRefusal(execution, LegacyKeyLookup::createRefusal);
    }

    private static boolean hasOtherToken(CommandPlan plan, Execution execution, long[] currentTokens) {
        long[] tokens = plan.getSubmitter().bindTokens(execution, _ -> {});
        return tokens.length > 0 && LongStream.of(currentTokens).noneMatch(token -> token == tokens[0]);
    }

    private static CqlException createRefusal() {
        return CqlException.invalid(
                "An earlier release computes another partition key for this request, which is therefore refused until"
                        + " every node runs 0.6.0; bind the key's value or wait, and send it with a new request ID");
    }
}
