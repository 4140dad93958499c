package io.rondo.cql.priority;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LowPriorityServiceTest {
    private static final int CHEAP_REQUESTS_PER_SECOND = 15_000;

    private final AtomicLong nowNanos = new AtomicLong();
    private final LowPriorityService service = new LowPriorityService(1, nowNanos::get, () -> 0);

    @Test
    void readsForOtherNodesDoNotPauseTheDataJobs() {
        assertJobRunsAfterTasks(service::executeRead, service.getDataScheduler());
    }

    @Test
    void loginsDoNotPauseTheMetadataJobs() {
        assertJobRunsAfterTasks(service::executeHash, service.getMetadataScheduler());
    }

    /** The clock stops, so any pause would last forever, as it does while tasks keep extending it. */
    private void assertJobRunsAfterTasks(Executor taskThread, LowPriorityScheduler scheduler) {
        for (int index = 0; index < CHEAP_REQUESTS_PER_SECOND; index++) {
            service.countCheapRequest();
        }
        nowNanos.set(Duration.ofSeconds(1).toNanos());

        // The thread has counted the cost of the first task when it starts the second.
        assertThat(CompletableFuture.runAsync(() -> {}, taskThread)
                        .thenRunAsync(() -> {}, taskThread)
                        .thenRunAsync(() -> {}, scheduler.createExecutor()))
                .succeedsWithin(Duration.ofSeconds(20));
    }
}
