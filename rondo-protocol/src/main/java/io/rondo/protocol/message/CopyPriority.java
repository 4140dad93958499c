package io.rondo.protocol.message;

/** The claim of a copy on the streaming rate. The order is part of the wire format. */
public enum CopyPriority {
    /** Every replica of the range is live. The copy gets what repairs leave. */
    MOVE,
    /** The range has a replica too few until the copy ends. */
    REPAIR,
    /** The range has no current majority until the copy ends, and will soon refuse writes. No rate applies. */
    URGENT
}
