package io.rondo.protocol.coordinator;

import io.rondo.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;

/**
 * Admits multi-token commands in arrival order, while few queues have a conflict. The depth of the dependency chains then depends
 * on the keys, and not on the number of clients. Without conflicts it limits nothing. See journal/contention.md.
 */
final class ConflictWindow {
    private static final int CAPACITY = 8;
    private static final int MIN_BACKLOG_COUNT = 64;

    private final Batcher batcher;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();

    /** The queues with a conflict, by the time of that or of their last finished transaction. Oldest first. */
    private final LinkedHashMap<CommandQueue, Long> progressMicrosByQueue = new LinkedHashMap<>();

    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    ConflictWindow(Batcher batcher) {
        this.batcher = batcher;
    }

    int getWaitingCount() {
        return waiting.size();
    }

    /** Whether so many commands wait that batching them gains more than the further conflicts of a batch cost. */
    boolean hasBacklog() {
        return waiting.size() >= MIN_BACKLOG_COUNT;
    }

    void submit(Request request) {
        if (waiting.isEmpty() && hasRoom()) {
            batcher.enqueue(request);
        } else {
            waiting.add(request);
            schedulePoll();
        }
    }

    /** Counts {@code queue} until it is removed or makes no progress. */
    void addQueue(CommandQueue queue) {
        progressMicrosByQueue.putLast(queue, batcher.scheduler.getNowMicros());
    }

    void removeQueue(CommandQueue queue) {
        if (progressMicrosByQueue.remove(queue) != null && !waiting.isEmpty()) {
            batcher.scheduler.defer(this::admitWaitingRequests);
        }
    }

    private void admitWaitingRequests() {
        batcher.refuseExpiredRequests(waiting);
        while (!waiting.isEmpty() && hasRoom()) {
            batcher.enqueue(waiting.remove());
        }
        schedulePoll();
    }

    private void schedulePoll() {
        if (!waiting.isEmpty() && !timer.isScheduled()) {
            timer = batcher.scheduler.schedule(batcher.settings.minRetryMicros(), this::admitWaitingRequests);
        }
    }

    private boolean hasRoom() {
        while (!progressMicrosByQueue.isEmpty()
                && batcher.isOverdue(progressMicrosByQueue.firstEntry().getValue())) {
            progressMicrosByQueue.pollFirstEntry();
        }
        return progressMicrosByQueue.size() < CAPACITY;
    }
}
