package io.rondo.server.client;

import io.rondo.cql.CqlException;
import io.rondo.protocol.api.Failure;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.Semaphore;

/** The number and size of one connection's unanswered requests. Confined to the connection's loop. */
final class PendingRequests {
    /** The limits on the number of requests bound the memory of shorter ones. */
    static final int MAX_UNCOUNTED_FRAME_BYTES = 4 << 10;

    private final Semaphore nodeBytes;
    private final Int2IntOpenHashMap bytesByStreamId = new Int2IntOpenHashMap(0);
    private int count;
    private int byteCount;

    /** @param nodeBytes the budget that all connections of the node share */
    PendingRequests(Semaphore nodeBytes) {
        this.nodeBytes = nodeBytes;
    }

    /** Throws {@code Overloaded} if the node's budget has less than {@code frameBytes} left. */
    void add(int streamId, int frameBytes) {
        if (frameBytes > MAX_UNCOUNTED_FRAME_BYTES) {
            if (!nodeBytes.tryAcquire(frameBytes)) {
                throw CqlException.ofWriteFailure(Failure.REQUEST_MEMORY);
            }
            bytesByStreamId.addTo(streamId, frameBytes);
            byteCount += frameBytes;
        }
        count++;
    }

    void remove(int streamId) {
        count--;
        if (byteCount > 0) {
            int frameBytes = bytesByStreamId.remove(streamId);
            byteCount -= frameBytes;
            nodeBytes.release(frameBytes);
        }
    }

    int getCount() {
        return count;
    }

    int getByteCount() {
        return byteCount;
    }
}
