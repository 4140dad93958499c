package io.rondo.workload.market;

import io.rondo.workload.check.Violations;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks that each claimed row has exactly one winner, whom every answer names. Thread-safe. */
final class ClaimChecker {
    private final Violations violations;
    private final Map<Long, Long> ownersByRow = new ConcurrentHashMap<>();
    /** Claimants that were told that they won, or that may have won without being told. */
    private final Set<Long> possibleWinners = ConcurrentHashMap.newKeySet();

    ClaimChecker(Violations violations) {
        this.violations = violations;
    }

    void checkAppliedClaim(long row, long claimant) {
        possibleWinners.add(claimant);
        checkOwner(row, claimant);
    }

    void checkRejectedClaim(long row, long claimant, @Nullable Long owner) {
        if (owner == null) {
            violations.add("Claim " + claimant + " on row " + row + " was not applied although the row has no owner");
        } else {
            checkOwner(row, owner);
        }
    }

    void recordUnknownClaim(long claimant) {
        possibleWinners.add(claimant);
    }

    /** Checks the stored owner after all claims have ended. */
    void checkFinalOwner(long row, @Nullable Long owner) {
        if (owner != null) {
            checkOwner(row, owner);
            if (!possibleWinners.contains(owner)) {
                violations.add("Row " + row + " is owned by claimant " + owner + ", who was not told so");
            }
        } else if (ownersByRow.containsKey(row)) {
            violations.add("Row " + row + " has no owner, expected claimant " + ownersByRow.get(row));
        }
    }

    private void checkOwner(long row, long owner) {
        Long knownOwner = ownersByRow.putIfAbsent(row, owner);
        if (knownOwner != null && knownOwner != owner) {
            violations.add("Row " + row + " has two owners, claimants " + knownOwner + " and " + owner);
        }
    }
}
