package io.rondo.server.backup;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the chunks with large rows or outcomes that blocking threads have read. Encoding one takes several times its size. A thread
 * that gets no memory drops its chunk, waits in arrival order, and reads it again. Thread-safe.
 */
public final class ChunkMemory {
    /** Smaller chunks are bounded by the number of threads. */
    private static final int MAX_FREE_BYTES = 1 << 20;

    private static final int HEAP_DIVISOR = 64;

    @FunctionalInterface
    public interface ChunkReader<T> {
        /** Reads the chunk. If {@code isRepeat}, the result of the previous call was dropped. */
        T readChunk(boolean isRepeat) throws IOException;
    }

    /** {@code releaser} must run when {@code chunk} and its encodings are no longer needed. */
    public record Lease<T>(T chunk, Runnable releaser) {}

    private final int limitBytes;
    private final Semaphore freeBytes;

    public ChunkMemory() {
        this(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, 1, Integer.MAX_VALUE));
    }

    /** A chunk above {@code limitBytes} takes all the memory. */
    ChunkMemory(int limitBytes) {
        this.limitBytes = limitBytes;
        this.freeBytes = new Semaphore(limitBytes, true);
    }

    public <T> Lease<T> readChunk(ChunkReader<T> reader, ToLongFunction<T> byteCounter) throws IOException {
        Share share = new Share();
        T chunk = null;
        try {
            chunk = share.tryHold(reader.readChunk(false), byteCounter);
            while (chunk == null) {
                share.awaitMemory();
                chunk = share.tryHold(reader.readChunk(true), byteCounter);
            }
            return new Lease<>(chunk, share::release);
        } finally {
            if (chunk == null) {
                share.release();
            }
        }
    }

    private final class Share {
        private int heldBytes;
        private int neededBytes;

        /** Returns {@code chunk}, or null if it must be dropped. */
        <T> @Nullable T tryHold(T chunk, ToLongFunction<T> byteCounter) {
            long byteCount = byteCounter.applyAsLong(chunk);
            neededBytes = byteCount > MAX_FREE_BYTES ? (int) Math.min(byteCount, limitBytes) : 0;
            if (neededBytes > heldBytes
                    && (freeBytes.hasQueuedThreads() || !freeBytes.tryAcquire(neededBytes - heldBytes))) {
                return null;
            }
            heldBytes = Math.max(heldBytes, neededBytes);
            return chunk;
        }

        void awaitMemory() {
            release();
            freeBytes.acquireUninterruptibly(neededBytes);
            heldBytes = neededBytes;
        }

        void release() {
            freeBytes.release(heldBytes);
            heldBytes = 0;
        }
    }
}
