package io.rondo.simulator.ring;

/** What a campaign with ring changes must reach. */
public enum RingEvent {
    DIVIDED_OUTAGE,
    JOIN_STARTED,
    DECOMMISSION_ACCEPTED,
    REMOVAL_ACCEPTED,
    CANCEL_ACCEPTED,
    NODE_WIPED,
    OLD_DISK_DETECTED_BY_MARKER,
    OLD_DISK_DETECTED_BY_PEER,
    /** The operator confirmed a current disk, because a replica was down after a reboot. */
    DISK_CONFIRMED,
    /** A node restarted during or after its removal. */
    REMOVED_NODE_RESTARTED,
    /** A node learned that it has been deleted from the directory. */
    NODE_DELETED,
    MOVE_FINISHED,
    /** A move returned from its joint phase to the source set. */
    JOINT_PHASE_CANCELLED,
    /** A node became a holder of a range that it had held before. */
    RANGE_RETURNED
}
