package io.rondo.membership.clock;

/** What {@code admin step-clock} may do. */
public enum StepMode {
    /** Only describes the step. */
    PREVIEW,
    /** Takes the step. */
    APPLY
}
