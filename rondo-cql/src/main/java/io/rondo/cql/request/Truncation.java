package io.rondo.cql.request;

import io.rondo.cql.StoredValue;
import java.util.concurrent.CompletableFuture;

/**
 * The attempts of one {@code TRUNCATE}. Once permitted, it only replaces the table ID that it saw then. If another statement has done
 * so, it takes effect right after that one and changes nothing, so it erases no later write however long it is delayed.
 */
final class Truncation implements StoredValue.Guard {
    private final StoredValue.Guard guard;
    private boolean isPermitted;
    private int tableId;

    Truncation(StoredValue.Guard guard) {
        this.guard = guard;
    }

    /** Whether this attempt must replace {@code currentTableId}. */
    boolean selectTable(int currentTableId) {
        if (!isPermitted) {
            tableId = currentTableId;
        }
        return tableId == currentTableId;
    }

    @Override
    public CompletableFuture<Boolean> checkAttempt(long version, StoredValue.Effect effect) {
        return isPermitted
                ? CompletableFuture.completedFuture(true)
                : guard.checkAttempt(version, effect).thenApply(verdict -> isPermitted = verdict);
    }
}
