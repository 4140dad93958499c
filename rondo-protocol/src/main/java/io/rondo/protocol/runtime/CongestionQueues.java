package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Shards;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;

/**
 * The requests that wait for room at congested replicas. If each polled by itself, a few thousand of them would take the
 * processor time that ends the congestion. See journal/overload.md.
 */
public final class CongestionQueues {
    /** A waiter also checks its deadline and its majority this often in a request timeout. */
    private static final int CHECKS_PER_TIMEOUT = 8;

    private final Settings settings;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final FlowControl flowControl;
    private final IdentityHashMap<Shards, ArrayDeque<Scheduler.Timer>> waitersByShards = new IdentityHashMap<>();

    public CongestionQueues(
            Settings settings,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            FlowControl flowControl) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.flowControl = flowControl;
    }

    /** Schedules the next examination of a request on {@code shards} that has been held since {@code arrivalMicros}. */
    public Scheduler.Timer scheduleRetry(Shards shards, long arrivalMicros, Runnable task) {
        return flowControl.isCongested(shards) && !failureDetector.isMajorityLost(shards, 0)
                ? awaitRoom(shards, task)
                : scheduler.schedule(roundTrips.getPollMicros(scheduler.getNowMicros() - arrivalMicros), task);
    }

    /** Runs {@code task} when {@code shards} have room and earlier waiters have run, or when its next check is due. */
    private Scheduler.Timer awaitRoom(Shards shards, Runnable task) {
        ArrayDeque<Scheduler.Timer> waiters = waitersByShards.get(shards);
        if (waiters == null) {
            waiters = new ArrayDeque<>();
            waitersByShards.put(shards, waiters);
            scheduleRelease(shards, waiters);
        }
        Scheduler.Timer timer = scheduler.schedule(settings.requestTimeoutMicros() / CHECKS_PER_TIMEOUT, task);
        waiters.add(timer);
        return timer;
    }

    private void releaseNext(Shards shards, ArrayDeque<Scheduler.Timer> waiters) {
        while (!waiters.isEmpty() && !waiters.element().isScheduled()) {
            waiters.remove();
        }
        if (waiters.isEmpty()) {
            waitersByShards.remove(shards);
        } else if (flowControl.isCongested(shards)) {
            scheduleRelease(shards, waiters);
        } else {
            waiters.remove().runNow();
            // The waiter may itself defer the requests that fill the window.
            scheduler.defer(() -> releaseNext(shards, waiters));
        }
    }

    private void scheduleRelease(Shards shards, ArrayDeque<Scheduler.Timer> waiters) {
        scheduler.schedule(roundTrips.getPollMicros(0), () -> releaseNext(shards, waiters));
    }
}
