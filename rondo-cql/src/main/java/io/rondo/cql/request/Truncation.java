package io.rondo.cql.request;

import io.rondo.cql.StoredValue;
import io.rondo.cql.StoredValue.Effect;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one {@code TRUNCATE}. It only replaces the table ID that its first attempt saw. If another statement has done
 * so, it takes effect right after that one and changes nothing, so it erases no later write however long it is delayed.
 */
final class Truncation implements StoredValue.Guard {
    private final StoredValue.Guard guard;
    private boolean isPermitted;
    private boolean isReplaced;
    private @Nullable Integer tableId;

    Truncation(StoredValue.Guard guard) {
        this.guard = guard;
    }

    /** Whether this attempt must replace {@code currentTableId}. */
    boolean selectTable(int currentTableId) {
        if (tableId == null) {
            tableId = currentTableId;
        }
        isReplaced = tableId != currentTableId;
        return !isReplaced;
    }

    @Override
    public CompletableFuture<Boolean> checkAttempt(long version, Effect effect) {
        Effect statementEffect = isReplaced && effect != Effect.FAILURE ? Effect.ALREADY_APPLIED : effect;
        return isPermitted
                ? CompletableFuture.completedFuture(true)
                : guard.checkAttempt(version, statementEffect).thenApply(verdict -> isPermitted = verdict);
    }
}
