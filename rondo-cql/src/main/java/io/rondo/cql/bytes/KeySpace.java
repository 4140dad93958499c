package io.rondo.cql.bytes;

import io.rondo.protocol.row.Keys;

/** The first byte after the token of a key. A new key format takes a new value. */
public final class KeySpace {
    /** Outcomes of requests, in the order of their expiry. */
    public static final byte RECENT_OUTCOME = Keys.WRITE_ONCE_KIND;

    /** Statuses that have been reported to a client, and are kept for good. */
    public static final byte REPORTED_STATUS = 2;

    public static final byte TABLE_ROW = Keys.GROUPED_KIND;

    /** Recent writes without a request ID, by which their late copies are recognized. */
    public static final byte WRITE_RECEIPT = 4;

    /** The horizon of a range, in its last token. No key space follows it. */
    public static final byte HORIZON = 0x7F;

    private KeySpace() {}
}
