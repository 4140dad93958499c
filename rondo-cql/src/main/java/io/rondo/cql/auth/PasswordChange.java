package io.rondo.cql.auth;

import io.rondo.cql.StoredValue;
import io.rondo.cql.StoredValue.Effect;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one {@code ALTER ROLE} with a password. If a concurrent statement has stored the same password, it adopts that
 * hash. Its own salt would make it a change, which needs another resend for each equal statement that wins.
 */
final class PasswordChange implements StoredValue.Guard {
    private final StoredValue.Guard guard;
    private final Supplier<@Nullable PasswordHash> storedHash;
    private final Function<PasswordHash, CompletableFuture<Boolean>> passwordCheck;
    private @Nullable PasswordHash checkedHash;
    private @Nullable PasswordHash adoptedHash;
    /** Ends the checks, so that a role that keeps changing its password cannot starve this statement. */
    private boolean hasMismatch;

    /**
     * Starts with the role's current hash, which is not checked.
     *
     * @param passwordCheck tells whether a hash is that of the statement's password
     */
    PasswordChange(
            StoredValue.Guard guard,
            Supplier<@Nullable PasswordHash> storedHash,
            Function<PasswordHash, CompletableFuture<Boolean>> passwordCheck) {
        this.guard = guard;
        this.storedHash = storedHash;
        this.passwordCheck = passwordCheck;
        checkedHash = storedHash.get();
    }

    @Nullable
    PasswordHash selectHash(@Nullable PasswordHash ownHash) {
        return adoptedHash == null ? ownHash : adoptedHash;
    }

    @Override
    public CompletableFuture<Boolean> checkAttempt(long version, Effect effect) {
        PasswordHash hash = storedHash.get();
        if (hasMismatch || effect != Effect.CHANGE || hash == null || hash.equals(checkedHash)) {
            return guard.checkAttempt(version, effect);
        }
        checkedHash = hash;
        return passwordCheck.apply(hash).exceptionally(_ -> false).thenApply(isMatch -> {
            hasMismatch = !isMatch;
            if (isMatch) {
                adoptedHash = hash;
            }
            return false;
        });
    }
}
