package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.LegacyEvaluation;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.term.VolatileValues;
import java.util.List;

/** During an upgrade, refuses a request with an ID that an earlier release cannot plan or bind, and so could not answer its resend. */
final class LegacyInputCheck {
    private LegacyInputCheck() {}

    static boolean mayHaveNewInput(PlanSource source) {
        return source.mayHaveChangedEvaluation()
                || source.tables().stream()
                        .flatMap(table -> table.columns().stream())
                        .anyMatch(column -> column.type().acceptsNewInput());
    }

    /** @param legacyPlans those of the releases that can plan the request */
    static void checkInput(Execution execution, List<LegacyKeyLookup.LegacyPlan> legacyPlans) {
        // Beside release 0.4.0, it is unknown whether a node runs 0.5.0, so either one suffices.
        boolean isAccepted = legacyPlans.stream()
                .filter(legacy -> legacy.release() != LegacyEvaluation.RELEASE_04 || !execution.isUpgradeComplete())
                .anyMatch(legacy -> legacy.release().callInScope(() -> canBind(legacy.plan(), execution)));
        if (!isAccepted) {
            throw CqlException.invalid(
                    "An earlier release refuses a literal or a value of this request, and could not answer its"
                            + " resend, so it cannot have a request ID until every node runs 0.6.0");
        }
    }

    private static boolean canBind(CommandPlan plan, Execution execution) {
        try {
            plan.bindOrReport(execution, new VolatileValues(List.of()));
            return true;
        } catch (CqlException e) {
            e.throwUnlessValidationError();
            return false;
        }
    }
}
