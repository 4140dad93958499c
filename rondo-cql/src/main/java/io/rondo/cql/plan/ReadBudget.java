package io.rondo.cql.plan;

import io.rondo.cql.TaskScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the stored bytes that the large reads of a node fetch at one time. The oldest waiting read goes first, so that a
 * burst finishes some reads instead of starting all. Thread-safe. See journal/read-memory.md.
 */
public final class ReadBudget {
    /** Decoded rows and their result take up to six times their stored size. */
    private static final int HEAP_DIVISOR = 16;

    private final long maxBytes;

    private final TaskScheduler executor;
    private final NavigableSet<Reservation> waiting =
            new TreeSet<>(Comparator.comparingLong(reservation -> reservation.sequence));
    private long usedBytes;
    private long lastSequence;

    /** @param executor resumes the reads that have waited */
    public ReadBudget(long maxBytes, TaskScheduler executor) {
        this.maxBytes = maxBytes;

        this.executor = executor;
    }

    public static ReadBudget createDefault(TaskScheduler executor) {
        return new ReadBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, executor);
    }

    public synchronized Reservation createReservation() {
        return new Reservation(++lastSequence);
    }

    private void grantWaiting() {
        List<CompletableFuture<Boolean>> grants = new ArrayList<>(0);
        synchronized (this) {
            while (!waiting.isEmpty() && waiting.first().tryHold()) {
                grants.add(waiting.removeFirst().grant);
            }
        }
        for (CompletableFuture<Boolean> grant : grants) {
            executor.execute(() -> grant.complete(true));
        }
    }

    /** The share of one request, which must {@link #release} it however it ends. */
    public final class Reservation {
        private final long sequence;
        private CompletableFuture<Boolean> grant = CompletableFuture.completedFuture(true);
        private long requestedBytes;
        private long heldBytes;

        private Reservation(long sequence) {
            this.sequence = sequence;
        }

        /**
         * Replaces the share with one of {@code byteCount}, at most the whole budget. The caller must hold no rows meanwhile. The
         * result is false after {@code timeout}.
         */
        public CompletableFuture<Boolean> resize(long byteCount, Duration timeout) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            synchronized (ReadBudget.this) {
                grant = result;
                if (tryReplace(byteCount)) {
                    result.complete(true);
                } else {
                    waiting.add(this);
                }
            }
            grantWaiting();
            if (!result.isDone()) {
                executor.withDelay(TimeUnit.MICROSECONDS.convert(timeout)).execute(() -> result.complete(false));
            }
            return result;
        }

        /** Replaces the share with one of {@code byteCount} if that needs no wait, and otherwise gives it up. */
        public boolean tryResize(long byteCount) {
            boolean isGranted;
            synchronized (ReadBudget.this) {
                isGranted = tryReplace(byteCount);
            }
            grantWaiting();
            return isGranted;
        }

        public long getHeldBytes() {
            synchronized (ReadBudget.this) {
                return heldBytes;
            }
        }

        public void release() {
            synchronized (ReadBudget.this) {
                clear();
            }
            grantWaiting();
        }

        private boolean tryReplace(long byteCount) {
            clear();
            requestedBytes = Math.min(byteCount, maxBytes);
            return waiting.lower(this) == null && tryHold();
        }

        private void clear() {
            waiting.remove(this);
            usedBytes -= heldBytes;
            heldBytes = 0;
        }

        private boolean tryHold() {
            if (usedBytes + requestedBytes > maxBytes) {
                return false;
            }
            usedBytes += requestedBytes;
            heldBytes = requestedBytes;
            return true;
        }
    }
}
