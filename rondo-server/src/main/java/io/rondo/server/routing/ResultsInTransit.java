package io.rondo.server.routing;

import io.rondo.protocol.api.ReadResult;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the rows that wait in the task queues of event loops. The size of a row is unknown until it is read, and one iteration
 * can finish thousands of reads. Thread-safe.
 */
final class ResultsInTransit {
    /** The limits on the number of requests bound the memory of smaller results. */
    private static final int MAX_UNCOUNTED_BYTES = 8 << 10;

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    ResultsInTransit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The size with which {@code result} counts; 0 for that of a command, which must not be discarded. */
    static long countBytes(Object result) {
        long byteCount = 0;
        if (result instanceof ReadResult read) {
            for (int index = 0; index < read.pages().size(); index++) {
                byteCount += read.pages().get(index).byteCount();
            }
        }
        return byteCount > MAX_UNCOUNTED_BYTES ? byteCount : 0;
    }

    /** Admits a result of any size unless the limit is already reached. */
    boolean tryAdd(long byteCount) {
        return usedBytes.getAndUpdate(used -> used < maxBytes ? used + byteCount : used) < maxBytes;
    }

    void remove(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }
}
