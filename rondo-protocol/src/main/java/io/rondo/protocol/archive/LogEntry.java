package io.rondo.protocol.archive;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/**
 * The writes of one transaction on one token. All entries of a transaction have the same timestamp, which no other has.
 *
 * @param changes see {@link Effect#changes}
 */
public record LogEntry(Timestamp timestamp, List<Write> writes, byte[] changes) {
    public LogEntry(Timestamp timestamp, List<Write> writes) {
        this(timestamp, writes, Effect.NO_CHANGES);
    }

    /** An entry has at least one write. */
    public long getToken() {
        return Keys.getToken(writes.getFirst().key());
    }

    public boolean isIn(LogInterval interval) {
        return interval.contains(getToken(), timestamp.micros());
    }
}
