package io.rondo.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the multi-token commands that run alone to the number that keeps the peers busy. Further ones would only queue there with
 * their tokens taken, and the conflicts grow with the square of their number. See journal/bugs/K21-errors-under-heavy-load.md.
 * Each replica set in use may take an equal share even of a full window, because the commands of a slow one would fill it.
 */
final class CommandWindow {
    private static final int MIN_CAPACITY = 128;

    /** The capacity allows one command in this time, which is more than an event loop can process. */
    private static final long MICROS_PER_COMMAND = 40;

    /** The commands that count toward one replica set. */
    private static final class Share {
        /** Oldest first, and never empty. */
        final SequencedMap<Request, Long> startMicrosByRequest = new LinkedHashMap<>();

        Scheduler.Timer timer = Scheduler.Timer.NONE;
    }

    private final Batcher batcher;
    private final Runnable onLeaseEnd;
    private final Map<Shards, Share> shares = new HashMap<>();
    private final Map<Request, Shards> shardsByRequest = new HashMap<>();

    /** {@code onLeaseEnd} runs when a full window opens although no command has ended. */
    CommandWindow(Batcher batcher, Runnable onLeaseEnd) {
        this.batcher = batcher;
        this.onLeaseEnd = onLeaseEnd;
    }

    void addRequest(Request request, Shards shards) {
        shardsByRequest.put(request, shards);
        shares.computeIfAbsent(shards, _ -> new Share())
                .startMicrosByRequest
                .put(request, batcher.scheduler.getNowMicros());
    }

    void removeRequest(Request request) {
        Shards shards = shardsByRequest.remove(request);
        if (shards != null) {
            Share share = requireNonNull(shares.get(shards));
            share.startMicrosByRequest.remove(request);
            if (share.startMicrosByRequest.isEmpty()) {
                share.timer.cancel();
                shares.remove(shards);
            }
        }
    }

    /** Returns whether another command may start on {@code shards}. One that is overdue may be stuck, and stops counting. */
    boolean tryMakeRoom(Shards shards) {
        Share share = shardsByRequest.size() < MIN_CAPACITY ? null : shares.get(shards);
        if (share == null) {
            return true;
        }
        long capacity = getCapacity(shards);
        if (shardsByRequest.size() < capacity || share.startMicrosByRequest.size() < capacity / shares.size()) {
            return true;
        }
        Map.Entry<Request, Long> oldest = share.startMicrosByRequest.firstEntry();
        long remainingMicros = oldest.getValue() + batcher.getLongWaitMicros(shards) - batcher.scheduler.getNowMicros();
        if (remainingMicros <= 0) {
            removeRequest(oldest.getKey());
        } else if (!share.timer.isScheduled()) {
            share.timer = batcher.scheduler.schedule(remainingMicros, onLeaseEnd);
        }
        return remainingMicros <= 0;
    }

    /** A current round trip or sync time would grow with the queue that this window limits. */
    private long getCapacity(Shards shards) {
        return Math.max(MIN_CAPACITY, batcher.roundTrips.getMinMajorityRoundTripMicros(shards) / MICROS_PER_COMMAND);
    }
}
