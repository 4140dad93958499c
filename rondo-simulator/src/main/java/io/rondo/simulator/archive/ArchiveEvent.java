package io.rondo.simulator.archive;

/** What a campaign with an archive must reach. */
public enum ArchiveEvent {
    OUTCOME_ARCHIVED,
    CHANGE_PUBLISHED,
    BATCH_TRUNCATED,
    STORE_OUTAGE,
    BASE_ARCHIVED,
    BASE_SCAN_FAILED,
    /** A base with the archived log was compared with the serial order at one timestamp. */
    POINT_RESTORED
}
