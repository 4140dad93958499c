package io.rondo.simulator.core;

import org.jspecify.annotations.Nullable;

/** Ends a run that broke an invariant. It is an {@link Error}, so that no handler in production code catches it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    public Violation(Invariant invariant, String details, @Nullable Throwable cause) {
        super(invariant + ": " + details, cause);
        this.invariant = invariant;
    }

    public Invariant getInvariant() {
        return invariant;
    }
}
