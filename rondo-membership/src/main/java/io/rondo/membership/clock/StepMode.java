package io.rondo.membership.clock;

/** What {@code admin step-clock} may do. */
public enum StepMode {
    /** Only describes the step. */
    PREVIEW,
    /** Steps with a majority of every range. */
    WITH_MAJORITY,
    /** Steps on the operator's word that the nodes which do not answer are stopped. */
    WITHOUT_MAJORITY
}
