package io.rondo.cql;

import java.util.function.Supplier;

/**
 * A scope in which planning and binding accept the input that release 0.4.0 or 0.5.0 accepted, and this release refuses. Use it only
 * to find and format the stored outcome of a request, never to apply one. One thread at a time may use an instance.
 */
public final class LegacyValidation {
    private static final ScopedValue<LegacyValidation> CURRENT = ScopedValue.newInstance();

    private boolean hasAcceptedInput;

    /** Whether the caller must accept an input that only an earlier release takes as valid. */
    public static boolean tryAcceptInput() {
        if (!CURRENT.isBound()) {
            return false;
        }
        CURRENT.get().hasAcceptedInput = true;
        return true;
    }

    public <T> T callInScope(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }

    /** Whether {@link #tryAcceptInput} was called in this scope. */
    public boolean hasAcceptedInput() {
        return hasAcceptedInput;
    }
}
