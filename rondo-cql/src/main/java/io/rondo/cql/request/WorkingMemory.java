package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.OverloadedException;
import io.rondo.protocol.api.Failure;

/**
 * Bounds the heap that statements hold besides their frames: parse trees, plans, keys, computed values and results. A few
 * kilobytes of text can expand to megabytes of each. Small holders have a pool of their own, so that a large one does not
 * displace them. Thread-safe.
 */
final class WorkingMemory {
    private static final int MAX_SMALL_BYTES = 1 << 20;

    private final long maxPoolBytes;
    private final long maxRequestBytes;
    private final long[] usedBytesByPool = new long[2];

    WorkingMemory(long heapBytes) {
        maxPoolBytes = heapBytes / 8;
        maxRequestBytes = heapBytes / 2;
    }

    /** Changes the share of one request. It may grow while the other requests leave room in its pool, so that one always finishes. */
    synchronized void resizeShare(long oldBytes, long newBytes) {
        if (newBytes > maxRequestBytes) {
            throw CqlException.invalid(
                    "The statement needs more memory than the limit of %d bytes, which is half of this node's heap"
                            .formatted(maxRequestBytes));
        }
        int oldPool = getPoolIndex(oldBytes);
        int newPool = getPoolIndex(newBytes);
        if (newBytes > oldBytes && usedBytesByPool[newPool] - (oldPool == newPool ? oldBytes : 0) >= maxPoolBytes) {
            throw new OverloadedException(Failure.REQUEST_MEMORY);
        }
        usedBytesByPool[oldPool] -= oldBytes;
        usedBytesByPool[newPool] += newBytes;
    }

    private static int getPoolIndex(long byteCount) {
        return byteCount <= MAX_SMALL_BYTES ? 0 : 1;
    }
}
