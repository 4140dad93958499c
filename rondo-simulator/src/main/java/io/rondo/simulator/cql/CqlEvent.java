package io.rondo.simulator.cql;

/** What a campaign of the CQL workload must reach. */
public enum CqlEvent {
    RESULT_REPEATED,
    REQUEST_ABORTED,
    /** A request that was applied is refused, because its outcome has been deleted. */
    OUTCOME_DELETED,
    CELL_EXPIRED,
    ROW_COMPACTED,
    EXPIRED_ROW_REWRITTEN
}
