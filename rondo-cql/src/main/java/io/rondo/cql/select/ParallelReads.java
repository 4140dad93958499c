package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.PeakBytes;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Page;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins concurrent reads whose results are used in order. A read returns at least one row whatever its limit, so results that
 * follow the first {@code maxBytes} are discarded as they arrive, and later reads do not start. A result without pages, which
 * the first must not be, also ends them. Thread-safe.
 */
final class ParallelReads {
    /** Bounds the rows that replicas load and send in vain. */
    static final int MAX_PENDING_COUNT = 64;

    private final @Nullable ReadResult[] results;
    private final BiConsumer<Integer, Callback<ReadResult>> reader;
    private final long maxBytes;
    private final PeakBytes peakBytes;
    private final Callback<List<ReadResult>> callback;
    private int keptCount;
    private long keptBytes;
    private int startedCount;
    private int pendingCount;
    private @Nullable Failure firstFailure;

    private ParallelReads(
            int count,
            long maxBytes,
            PeakBytes peakBytes,
            BiConsumer<Integer, Callback<ReadResult>> reader,
            Callback<List<ReadResult>> callback) {
        this.results = new @Nullable ReadResult[count];
        this.maxBytes = maxBytes;
        this.peakBytes = peakBytes;
        this.callback = callback;
        this.keptCount = count;
        this.reader = reader;
        this.startedCount = Math.min(count, MAX_PENDING_COUNT);
        this.pendingCount = startedCount;
    }

    /** Once all {@code count} reads have ended, {@code callback} gets the results of one or more of the first, or a failure. */
    static void run(
            int count,
            long maxBytes,
            PeakBytes peakBytes,
            BiConsumer<Integer, Callback<ReadResult>> reader,
            Callback<List<ReadResult>> callback) {
        ParallelReads reads = new ParallelReads(count, maxBytes, peakBytes, reader, callback);
        for (int index = 0; index < Math.min(count, MAX_PENDING_COUNT); index++) {
            reader.accept(index, reads.createCallback(index));
        }
    }

    private Callback<ReadResult> createCallback(int index) {
        return new Callback<>() {
            @Override
            public void onSuccess(ReadResult result) {
                finishRead(tryAddResult(index, result) ? null : Failure.RESULT_MEMORY);
            }

            @Override
            public void onFailure(Failure failure) {
                finishRead(failure);
            }
        };
    }

    private synchronized boolean tryAddResult(int index, ReadResult result) {
        if (result.pages().isEmpty()) {
            while (keptCount > index) {
                discardLastResult();
            }
        } else if (index < keptCount) {
            results[index] = result;
            keptBytes += countBytes(result);
            while (keptBytes - countBytes(results[keptCount - 1]) >= maxBytes) {
                discardLastResult();
            }
        }
        try {
            peakBytes.raiseTo(keptBytes);
            return true;
        } catch (CqlException e) {
            Arrays.fill(results, null);
            keptCount = 0;
            keptBytes = 0;
            return false;
        }
    }

    private void discardLastResult() {
        keptBytes -= countBytes(results[--keptCount]);
        results[keptCount] = null;
    }

    private void finishRead(@Nullable Failure failure) {
        int nextIndex = -1;
        synchronized (this) {
            firstFailure = firstFailure == null ? failure : firstFailure;
            if (firstFailure == null && startedCount < keptCount) {
                nextIndex = startedCount++;
            } else if (--pendingCount > 0) {
                return;
            }
        }
        if (nextIndex >= 0) {
            reader.accept(nextIndex, createCallback(nextIndex));
        } else if (firstFailure == null) {
            callback.onSuccess(IntStream.range(0, keptCount)
                    .mapToObj(index -> requireNonNull(results[index]))
                    .toList());
        } else {
            callback.onFailure(firstFailure);
        }
    }

    static long countBytes(@Nullable ReadResult result) {
        return result == null
                ? 0
                : result.pages().stream().mapToLong(Page::byteCount).sum();
    }
}
