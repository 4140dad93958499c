package io.rondo.archive.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Ends an upload that takes no more bytes. A socket has no timeout for writes, but the interruption of a virtual thread closes it. */
final class WatchedUpload {
    private final Duration stallTimeout;
    private volatile long lastReadNanos = System.nanoTime();

    WatchedUpload(Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
    }

    /** The upload counts as making progress while it reads the result. */
    InputStream watchStream(InputStream contents) {
        return new FilterInputStream(contents) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                lastReadNanos = System.nanoTime();
                return in.read(buffer, offset, length);
            }
        };
    }

    void runUpload(Runnable upload) throws IOException {
        FutureTask<Boolean> task = new FutureTask<>(upload, true);
        Thread.startVirtualThread(task);
        try {
            while (true) {
                try {
                    var _ = task.get(lastReadNanos + stallTimeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
                    return;
                } catch (TimeoutException e) {
                    if (System.nanoTime() - lastReadNanos >= stallTimeout.toNanos()) {
                        throw new IOException(
                                "the upload has made no progress for " + stallTimeout.toSeconds() + " s", e);
                    }
                }
            }
        } catch (ExecutionException e) {
            throw new IOException(
                    e.getCause() == null ? e.getMessage() : e.getCause().getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the upload was interrupted");
        } finally {
            task.cancel(true);
        }
    }
}
