package io.rondo.simulator.cluster;

/** The steps of a node that can trigger a fault and that are neither a message nor an {@link Event}. */
public enum Step {
    PROPOSAL,
    COMMIT,
    EXECUTION,
    SYNC_START,
    SYNC_END,
    ENGINE_START
}
