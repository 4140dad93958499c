package io.rondo.cql.receipt;

import io.rondo.cql.metadata.StampedWrite;
import io.rondo.cql.resend.ClientRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * The batches of one connection that got {@code UNPREPARED}. Node.js resends them there with a new timestamp, while their other
 * copies have the first one. Thread-safe.
 */
public final class UnpreparedBatches {
    /** That driver's limit on the requests of a connection. */
    private static final int MAX_ENTRY_COUNT = 2048;

    /** The driver has abandoned a batch that it has not resent by then. */
    private static final long MAX_RESEND_DELAY_MICROS = 60_000_000;

    private record Entry(long contentHash, long timestamp) {}

    private final List<Entry> entries = new ArrayList<>();

    public synchronized void addBatch(ClientRequest batch, long firstTimestamp) {
        if (entries.size() == MAX_ENTRY_COUNT) {
            entries.removeFirst();
        }
        entries.add(new Entry(StampedWrite.digestStatements(batch).toLong(), firstTimestamp));
    }

    public synchronized long takeFirstTimestamp(ClientRequest batch, long timestamp) {
        entries.removeIf(entry -> timestamp - entry.timestamp() > MAX_RESEND_DELAY_MICROS);
        long contentHash =
                entries.isEmpty() ? 0 : StampedWrite.digestStatements(batch).toLong();
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).contentHash() == contentHash) {
                return entries.remove(index).timestamp();
            }
        }
        return timestamp;
    }
}
