package io.rondo.plugin;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import io.rondo.plugin.internal.ClusterClock;
import io.rondo.plugin.internal.RequestIds;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Generates request IDs with the cluster's time, which it reads again while IDs are requested. Thread-safe. */
final class RequestIdSource {
    private static final long REFRESH_INTERVAL_MILLIS = 30_000;

    /** The monotonic clock stops while the machine is suspended, which shows as a step of the wall clock. */
    private static final long MAX_WALL_CLOCK_STEP_MILLIS = 1_000;

    private final ClusterClock clock;
    private final RequestIds requestIds;

    private volatile boolean isSynchronized;
    private volatile long wallOffsetMillis;
    private volatile long lastQueryMillis;
    private CompletableFuture<Boolean> query = CompletableFuture.completedFuture(false);

    RequestIdSource(CqlSession session) {
        clock = new ClusterClock(session);
        requestIds = new RequestIds(clock::getTimeMillis);
    }

    /** Returns null if the cluster's time must be read first. */
    @Nullable
    UUID tryGenerateId() {
        long monotonicMillis = ClusterClock.getMonotonicMillis();
        long wallStepMillis = System.currentTimeMillis() - monotonicMillis - wallOffsetMillis;
        if (!isSynchronized || Math.abs(wallStepMillis) > MAX_WALL_CLOCK_STEP_MILLIS) {
            return null;
        }
        if (monotonicMillis - lastQueryMillis > REFRESH_INTERVAL_MILLIS) {
            synchronizeClock();
        }
        return requestIds.generateId();
    }

    CompletionStage<UUID> generateIdAfterSynchronization() {
        return synchronizeClock().thenApply(isAnswered -> {
            if (!isAnswered) {
                throw new NoNodeAvailableException();
            }
            return requestIds.generateId();
        });
    }

    /** Starts a time query unless one is running. Completes with whether a node has answered. */
    synchronized CompletionStage<Boolean> synchronizeClock() {
        if (query.isDone()) {
            lastQueryMillis = ClusterClock.getMonotonicMillis();
            long queryWallOffsetMillis = System.currentTimeMillis() - lastQueryMillis;
            query = clock.synchronize().toCompletableFuture().thenApply(isAnswered -> {
                if (isAnswered) {
                    wallOffsetMillis = queryWallOffsetMillis;
                    isSynchronized = true;
                }
                return isAnswered;
            });
        }
        return query;
    }
}
