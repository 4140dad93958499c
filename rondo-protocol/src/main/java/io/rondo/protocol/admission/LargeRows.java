package io.rondo.protocol.admission;

import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** The sizes of the large rows that an engine has applied last, by the hash of their keys. They predict the cost of an update. */
final class LargeRows {
    private static final int MIN_ROW_BYTES = 512 << 10;
    private static final int MAX_ROW_COUNT = 16_384;

    private final Int2IntLinkedOpenHashMap bytesByKeyHash = new Int2IntLinkedOpenHashMap();

    void recordWrites(List<Write> writes) {
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            if (write.getValueBytes() >= MIN_ROW_BYTES) {
                bytesByKeyHash.putAndMoveToLast(Arrays.hashCode(write.key()), write.getValueBytes());
            } else if (!bytesByKeyHash.isEmpty()) {
                bytesByKeyHash.remove(Arrays.hashCode(write.key()));
            }
            if (bytesByKeyHash.size() > MAX_ROW_COUNT) {
                bytesByKeyHash.removeFirstInt();
            }
        }
    }

    long estimateBytes(List<Span> reads) {
        long byteCount = 0;
        for (Span span : reads) {
            byteCount += bytesByKeyHash.get(Arrays.hashCode(span.start()));
        }
        return byteCount;
    }

    /** A row counts once for each write, because the commands of a batch share it. */
    void removeRows(List<Span> reads) {
        reads.forEach(span -> bytesByKeyHash.remove(Arrays.hashCode(span.start())));
    }

    boolean isEmpty() {
        return bytesByKeyHash.isEmpty();
    }
}
