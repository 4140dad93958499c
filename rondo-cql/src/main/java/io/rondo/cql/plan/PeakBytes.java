package io.rondo.cql.plan;

import java.util.function.LongConsumer;

/** Counts the highest size of a buffer as {@linkplain MemoryMeter#addWorkingBytes working memory}. */
public final class PeakBytes {
    private final LongConsumer counter;
    private long countedBytes;

    /** @param counter gets each increase, and throws to refuse it */
    public PeakBytes(LongConsumer counter) {
        this.counter = counter;
    }

    public void raiseTo(long byteCount) {
        if (byteCount > countedBytes) {
            counter.accept(byteCount - countedBytes);
            countedBytes = byteCount;
        }
    }
}
