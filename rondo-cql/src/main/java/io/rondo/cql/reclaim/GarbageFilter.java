package io.rondo.cql.reclaim;

import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.history.WriteHistory;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.txn.Timestamp;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Removes expired cells and write histories, the rows of retired tables, and expired outcomes of requests.
 *
 * @param isOutcomeExpired tests the time of a request ID, in milliseconds
 */
public record GarbageFilter(
        long timestampMicros, ClockGaps gaps, IntPredicate isRetiredTable, LongPredicate isOutcomeExpired)
        implements RowFilter {
    /** A filter for what expires by time alone. */
    public static GarbageFilter ofTime(long timestampMicros, ClockGaps gaps) {
        return new GarbageFilter(timestampMicros, gaps, _ -> false, _ -> false);
    }

    @Override
    public byte @Nullable [] filterValue(byte[] key, byte[] value) {
        if (Keys.getToken(key) == Ranges.METADATA_TOKEN) {
            return value;
        }
        return switch (key[Keys.TOKEN_LENGTH]) {
            case KeySpace.TABLE_ROW ->
                isRetiredTable.test(Keys.getGroup(key))
                        ? null
                        : StoredRow.removeExpiredCells(value, timestampMicros, gaps);
            case KeySpace.RECENT_OUTCOME -> isOutcomeExpired.test(RequestId.getOutcomeMillis(key)) ? null : value;
            case KeySpace.WRITE_HISTORY, KeySpace.WRITE_RECEIPT -> isHistoryExpired(key, value) ? null : value;
            default -> value;
        };
    }

    /** The row starts with its time, which can be far later than an old bound. */
    private boolean isHistoryExpired(byte[] key, byte[] value) {
        return WriteHistory.isExpired(new Row(key, value), timestampMicros)
                && Timestamp.toClusterMicros(ByteReader.getFixed(value, 0, Long.BYTES))
                        < Timestamp.toClusterMicros(timestampMicros);
    }

    @Override
    public boolean needsWholeValue(byte[] key, byte[] valuePrefix) {
        return key[Keys.TOKEN_LENGTH] == KeySpace.TABLE_ROW && StoredRow.hasTtl(valuePrefix);
    }
}
