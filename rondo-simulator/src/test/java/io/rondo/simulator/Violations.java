package io.rondo.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Violation;

/** Assertions on violations. */
public final class Violations {
    private Violations() {}

    public static void assertViolation(Invariant expected, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getInvariant()).isEqualTo(expected));
    }
}
