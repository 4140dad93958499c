package io.rondo.cql;

import java.util.function.Supplier;

/** Scopes in which terms compile and evaluate as in an earlier release. They show whether it accepts a request, and at which token it stores the outcome. */
public enum LegacyEvaluation {
    RELEASE_04,
    RELEASE_05;

    private static final ScopedValue<LegacyEvaluation> CURRENT = ScopedValue.newInstance();

    public static boolean isAnyActive() {
        return CURRENT.isBound();
    }

    public boolean isActive() {
        return isAnyActive() && CURRENT.get() == this;
    }

    public <T> T callInScope(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }
}
