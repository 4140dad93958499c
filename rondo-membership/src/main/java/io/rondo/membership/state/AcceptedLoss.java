package io.rondo.membership.state;

/** What the operator of {@code admin recover-range} agrees to lose. */
public enum AcceptedLoss {
    /** The command only reports. */
    NOTHING,
    /** The writes that a survivor with a whole copy has not applied. */
    RECENT_WRITES,
    /** Also the rows that a survivor lacks because its copy was interrupted. */
    ANY_ROWS
}
