package io.rondo.cql.priority;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.priority.LowPriorityScheduler.Flow;
import io.rondo.cql.priority.LowPriorityScheduler.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LowPrioritySchedulerTest {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(5);

    private final AtomicLong nowNanos = new AtomicLong();
    private final LowPriorityScheduler scheduler = new LowPriorityService(1, nowNanos::get, () -> 0).getDataScheduler();
    private final Flow flow = new Flow();
    private final Semaphore resumption = new Semaphore(0);
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final Job blockingJob = requireNonNull(scheduler.tryCreateJob(flow, START_TIMEOUT));

    @BeforeEach
    void blockThread() throws InterruptedException {
        blockingJob.execute(() -> {
            events.add("blocked");
            resumption.acquireUninterruptibly();
        });
        events.take();
    }

    @AfterEach
    void resumeThread() {
        resumption.release();
    }

    @Test
    void startedJobPrecedesWaitingOnes() throws InterruptedException {
        startJob(flow, "first");
        startJob(flow, "second");
        blockingJob.execute(() -> events.add("started"));
        assertThat(resumeAndTakeEvents(3)).containsExactly("started", "first", "second");
    }

    @Test
    void longJobAlternatesWithWaitingOnes() throws InterruptedException {
        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        startJob(flow, "waiting");
        blockingJob.execute(() -> {
            events.add("long");
            blockingJob.execute(() -> events.add("long"));
        });
        assertThat(resumeAndTakeEvents(3)).containsExactly("long", "waiting", "long");
    }

    @Test
    void backlogOfOneFlowDoesNotDelayAnother() throws InterruptedException {
        for (int index = 0; index < LowPriorityScheduler.MAX_WAITING_JOBS_PER_FLOW; index++) {
            startJob(flow, "backlog");
        }
        assertThat(scheduler.tryCreateJob(flow, START_TIMEOUT)).isNull();
        startJob(new Flow(), "other");
        assertThat(resumeAndTakeEvents(2)).contains("other");
    }

    @Test
    void longQueueDropsOverdueJobsAndThenStartsTheNewest() throws InterruptedException {
        for (String name : List.of("oldest", "middle", "newest")) {
            startJob(flow, name);
            nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
        }
        assertThat(resumeAndTakeEvents(3)).containsExactly("oldest is overdue", "newest", "middle");
    }

    private void startJob(Flow jobFlow, String name) {
        Job job = requireNonNull(scheduler.tryCreateJob(jobFlow, START_TIMEOUT));
        job.execute(() -> events.add(job.isOverdue() ? name + " is overdue" : name));
    }

    private List<String> resumeAndTakeEvents(int eventCount) throws InterruptedException {
        resumeThread();
        List<String> taken = new ArrayList<>();
        while (taken.size() < eventCount) {
            taken.add(events.take());
        }
        return taken;
    }
}
