package io.rondo.protocol.coordinator;

import io.rondo.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the multi-token commands that run alone to the number that keeps the peers busy. Further ones would only queue there with
 * their tokens taken, and the conflicts grow with the square of their number. See journal/bugs/K21-errors-under-heavy-load.md.
 */
final class CommandWindow {
    private static final int MIN_CAPACITY = 128;
    /** The capacity allows one command in this time, which is more than an event loop can process. */
    private static final long MICROS_PER_COMMAND = 40;

    private final Batcher batcher;
    private final Runnable onLeaseEnd;
    /** Oldest first. */
    private final SequencedMap<Request, Long> startMicrosByRequest = new LinkedHashMap<>();

    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    /** {@code onLeaseEnd} runs when a full window opens although no command has ended. */
    CommandWindow(Batcher batcher, Runnable onLeaseEnd) {
        this.batcher = batcher;
        this.onLeaseEnd = onLeaseEnd;
    }

    void addRequest(Request request) {
        startMicrosByRequest.put(request, batcher.scheduler.getNowMicros());
    }

    void removeRequest(Request request) {
        startMicrosByRequest.remove(request);
    }

    /** Returns whether another command may start. One that is overdue may be stuck, and stops counting. */
    boolean tryMakeRoom() {
        if (startMicrosByRequest.size() < MIN_CAPACITY) {
            return true;
        }
        Map.Entry<Request, Long> oldest = startMicrosByRequest.firstEntry();
        long token = oldest.getKey().command.getTokens()[0];
        if (startMicrosByRequest.size() < getMinRoundTripMicros(token) / MICROS_PER_COMMAND) {
            return true;
        }
        long remainingMicros = oldest.getValue() + batcher.getLongWaitMicros(token) - batcher.scheduler.getNowMicros();
        if (remainingMicros <= 0) {
            removeRequest(oldest.getKey());
        } else if (!timer.isScheduled()) {
            timer = batcher.scheduler.schedule(remainingMicros, onLeaseEnd);
        }
        return remainingMicros <= 0;
    }

    /** A current round trip or sync time would grow with the queue that this window limits. */
    private long getMinRoundTripMicros(long token) {
        return batcher.roundTrips.getMinRoundTripMicros(batcher.ring.getShards(batcher.ring.getRange(token)));
    }
}
