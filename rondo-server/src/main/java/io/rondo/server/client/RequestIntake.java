package io.rondo.server.client;

import io.rondo.server.loop.Loop;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Bounds the requests that one iteration of an event loop starts. A request needs several iterations, so a loop that started all its input
 * would finish ever less of it. The excess waits undecoded, where a refusal costs almost nothing. Confined to the loop. See journal/admission.md.
 */
public final class RequestIntake {
    /** A request that receives exactly one of these calls. */
    public interface Waiter {
        void start();

        void refuse();
    }

    /** A few milliseconds of work. */
    static final int REQUESTS_PER_ITERATION = 256;

    /** The heap of a waiting request, without its frame. */
    private static final int ENTRY_BYTES = 80;

    private record Entry(Waiter request, int byteCount, long deadlineMicros) {}

    private final Loop loop;
    private final LongSupplier clockMicros;
    private final long timeoutMicros;
    private final long maxBytes;
    private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
    private final Runnable finishTask = this::finishIteration;
    private long byteCount;
    private long overloadedUntilMicros = Long.MIN_VALUE;
    private int startedCount;
    private boolean isFinishScheduled;

    public RequestIntake(Loop loop, LongSupplier clockMicros, long timeoutMicros, long maxBytes) {
        this.loop = loop;
        this.clockMicros = clockMicros;
        this.timeoutMicros = timeoutMicros;
        this.maxBytes = maxBytes;
    }

    /** Counts a request and returns true if it may start at once. */
    public boolean tryStart() {
        if (!waiting.isEmpty() || startedCount >= REQUESTS_PER_ITERATION) {
            return false;
        }
        startedCount++;
        scheduleFinish();
        return true;
    }

    public void addRequest(Waiter request, int frameBytes, long deadlineMicros) {
        Entry entry = new Entry(request, frameBytes + ENTRY_BYTES, deadlineMicros);
        waiting.add(entry);
        byteCount += entry.byteCount();
        while (byteCount > maxBytes) {
            overloadedUntilMicros = deadlineMicros;
            refuseOldest();
        }
        scheduleFinish();
    }

    private void scheduleFinish() {
        if (!isFinishScheduled) {
            isFinishScheduled = true;
            loop.runAtFlush(finishTask);
        }
    }

    private void finishIteration() {
        isFinishScheduled = false;
        startedCount = 0;
        if (!waiting.isEmpty()) {
            loop.execute(this::startWaitingRequests);
        }
    }

    /**
     * Once the oldest request has too little time left for the later queues, the newest go first, because their clients are the least
     * likely to have timed out. The others still wait until their deadline, which keeps a driver from trying one node after another.
     */
    private void startWaitingRequests() {
        long nowMicros = clockMicros.getAsLong();
        if (!waiting.isEmpty() && waiting.element().deadlineMicros() - nowMicros <= timeoutMicros / 3) {
            overloadedUntilMicros = nowMicros + timeoutMicros;
        }
        while (!waiting.isEmpty() && nowMicros >= waiting.element().deadlineMicros()) {
            refuseOldest();
        }
        for (; startedCount < REQUESTS_PER_ITERATION && !waiting.isEmpty(); startedCount++) {
            Entry entry = nowMicros < overloadedUntilMicros ? waiting.removeLast() : waiting.removeFirst();
            byteCount -= entry.byteCount();
            entry.request().start();
        }
        scheduleFinish();
    }

    private void refuseOldest() {
        Entry entry = waiting.remove();
        byteCount -= entry.byteCount();
        entry.request().refuse();
    }
}
