package io.rondo.cql.request;

import io.rondo.cql.OverloadedException;
import io.rondo.cql.plan.MemoryMeter;
import io.rondo.cql.plan.ReadBudget;
import io.rondo.cql.request.Transition.Move;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import org.jspecify.annotations.Nullable;

/** The shares that one request holds of the node's {@link WorkingMemory} and {@link ReadBudget}. */
final class RequestMemoryMeter implements MemoryMeter {
    /** The limits on the number of requests bound this much for each. */
    private static final int UNCOUNTED_BYTES = 16 << 10;

    /** The limits on frames and on stored rows allow for this many copies of them. */
    private static final int FRAME_COPY_COUNT = 2;

    private static final int ROW_COPY_COUNT = 4;

    private final Request request;
    private ReadBudget.@Nullable Reservation readReservation;
    private long workingBytes;
    private long reservedRowBytes;
    private long shareBytes;

    RequestMemoryMeter(Request request) {
        this.request = request;
    }

    @Override
    public synchronized void addWorkingBytes(long byteCount) {
        long coveredBytes = UNCOUNTED_BYTES
                + (long) FRAME_COPY_COUNT * request.getFrame().byteCount()
                + ROW_COPY_COUNT * reservedRowBytes;
        long newShareBytes = Math.max(0, workingBytes + byteCount - coveredBytes);
        if (newShareBytes != shareBytes) {
            request.getEnvironment().workingMemory().resizeShare(shareBytes, newShareBytes);
            shareBytes = newShareBytes;
        }
        workingBytes += byteCount;
    }

    @Override
    public synchronized void recordRowReservation(long byteCount) {
        reservedRowBytes = Math.max(reservedRowBytes, byteCount);
    }

    @Override
    public void reserveReadBytes(long byteCount, Runnable fetch) {
        // Drivers need the system tables to connect.
        if (request.getAttempt().isOnSystemTable()) {
            fetch.run();
            return;
        }
        Clock clock = request.getEnvironment().clock();
        ReadBudget.Reservation reservation = getReadReservation();
        var _ = reservation
                .resize(byteCount, request.getDeadline().enterQueueOf(JobKind.READ, clock))
                .thenAccept(isGranted -> request.resumeStage(() -> {
                    if (!isGranted || request.isCancelled()) {
                        throw new OverloadedException(Failure.RESULT_MEMORY);
                    }
                    request.getDeadline().pause(clock);
                    recordRowReservation(reservation.getHeldBytes());
                    if (request.getCostMeter().isExpensive()) {
                        request.getCostMeter().runAtLowPriority(fetch);
                    } else {
                        fetch.run();
                    }
                    return Move.SUSPEND;
                }));
    }

    @Override
    public boolean tryReserveReadBytes(long byteCount) {
        boolean isGranted =
                request.getAttempt().isOnSystemTable() || getReadReservation().tryResize(byteCount);
        recordRowReservation(getReadReservation().getHeldBytes());
        return isGranted;
    }

    /** Whether {@link #releaseMemory} has anything to return to the node. Call after the attempt has ended. */
    boolean holdsMemory() {
        return shareBytes > 0 || readReservation != null;
    }

    void releaseMemory() {
        synchronized (this) {
            addWorkingBytes(-workingBytes);
        }
        if (readReservation != null) {
            readReservation.release();
        }
    }

    private ReadBudget.Reservation getReadReservation() {
        if (readReservation == null) {
            readReservation = request.getEnvironment().readBudget().createReservation();
        }
        return readReservation;
    }
}
