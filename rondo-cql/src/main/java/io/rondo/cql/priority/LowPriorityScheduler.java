package io.rondo.cql.priority;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs expensive work off the event loops, within the share of a {@link CpuThrottle}. Each request is a {@link Job}, and
 * belongs to a {@link Flow}. Flows get equal CPU time, so a backlog in one does not delay another. Thread-safe.
 */
public final class LowPriorityScheduler {
    static final int MAX_WAITING_JOBS_PER_FLOW = 4096;
    private static final int MAX_WAITING_JOBS = 4 * MAX_WAITING_JOBS_PER_FLOW;
    /** Behind a longer queue the newest job starts first, because a driver would abandon each of the oldest before it ends. */
    private static final Duration MAX_FIFO_WAIT = Duration.ofSeconds(1);

    private static final Duration MIN_LONG_JOB_DURATION = Duration.ofMillis(500);

    private final LongSupplier nanoClock;
    private final CpuThrottle throttle;
    private final Executor threads;

    private final Queue<Flow> runnableFlows = new PriorityQueue<>(Comparator.comparingLong(flow -> flow.queueKey));
    /** The {@link Flow#serviceNanos} of the flow that ran last. A flow that was idle starts there, so it saves up no credit. */
    private long virtualNanos;

    private int waitingJobCount;
    private int runnableJobCount;

    /** Jobs that queue behind each other. Those that have started go first, which bounds their number and their memory. */
    public static final class Flow {
        private final Queue<Job> startedJobs = new ArrayDeque<>(0);
        private final Deque<Job> waitingJobs = new ArrayDeque<>(0);
        private long serviceNanos;
        private long queueKey;
        private boolean hasJustStartedJob;

        /** Long jobs, such as scans, would starve the waiting ones, so they alternate with those. */
        private boolean canStartJob() {
            return startedJobs.isEmpty()
                    || (!hasJustStartedJob && startedJobs.stream().allMatch(Job::isLong));
        }

        private boolean isRunnable() {
            return !startedJobs.isEmpty() || !waitingJobs.isEmpty();
        }
    }

    LowPriorityScheduler(Executor threads, CpuThrottle throttle, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.throttle = throttle;
        this.threads = threads;
    }

    /** The jobs that are queued or running. */
    public synchronized int getRunnableJobCount() {
        return runnableJobCount;
    }

    /** Returns null if too many jobs wait for their start. */
    public synchronized @Nullable Job tryCreateJob(Flow flow, Duration startTimeout) {
        return waitingJobCount < MAX_WAITING_JOBS && flow.waitingJobs.size() < MAX_WAITING_JOBS_PER_FLOW
                ? new Job(flow, startTimeout)
                : null;
    }

    /** An executor with a flow of its own. It rejects no task, so the caller must bound their number. */
    public Executor createExecutor() {
        Flow flow = new Flow();
        return task -> new Job(flow, Duration.ZERO).execute(task);
    }

    /** The pool runs this once for each time that a job is enqueued. */
    private void runNextJob() {
        long startCpuNanos = LowPriorityThread.startTask();
        Job job = dequeueJob();
        try {
            job.takeSteps().forEach(Runnable::run);
        } finally {
            job.finishTurn(LowPriorityThread.finishTask() - startCpuNanos);
        }
    }

    private void enqueueJob(Job job) {
        if (!job.flow.isRunnable()) {
            enqueueFlow(job.flow);
        }
        (job.hasStarted ? job.flow.startedJobs : job.flow.waitingJobs).add(job);
        waitingJobCount += job.hasStarted ? 0 : 1;
    }

    private void enqueueFlow(Flow flow) {
        flow.serviceNanos = Math.max(flow.serviceNanos, virtualNanos) + 1;
        flow.queueKey = flow.serviceNanos;
        runnableFlows.add(flow);
    }

    private synchronized Job dequeueJob() {
        Flow flow = runnableFlows.remove();
        virtualNanos = flow.queueKey;
        flow.hasJustStartedJob = !flow.waitingJobs.isEmpty() && flow.canStartJob();
        Job job = flow.hasJustStartedJob ? null : flow.startedJobs.remove();
        if (job == null) {
            job = flow.waitingJobs.getFirst().isOlderThan(MAX_FIFO_WAIT)
                    ? removeFromBacklog(flow.waitingJobs)
                    : flow.waitingJobs.removeFirst();
            job.hasStarted = true;
            job.startNanos = nanoClock.getAsLong();
            waitingJobCount--;
        }
        if (flow.isRunnable()) {
            enqueueFlow(flow);
        }
        return job;
    }

    private static Job removeFromBacklog(Deque<Job> jobs) {
        return jobs.getFirst().isOverdue() ? jobs.removeFirst() : jobs.removeLast();
    }

    /** The steps of one request, which run one at a time and in order. Every step runs, so the first checks {@link #isOverdue}. */
    public final class Job implements Executor {
        private static final long MAX_EXPECTED_NANOS = 10_000_000;

        private final Flow flow;
        private final long creationNanos = nanoClock.getAsLong();
        private final Duration startTimeout;
        private final List<Runnable> steps = new ArrayList<>(1);
        private boolean hasStarted;
        private long startNanos;
        /** Whether the job is in its flow, or running. */
        private boolean isScheduled;

        private long provisionalPauseNanos;
        private boolean hasPendingCall;

        private Job(Flow flow, Duration startTimeout) {
            this.flow = flow;
            this.startTimeout = startTimeout;
        }

        @Override
        public void execute(Runnable step) {
            synchronized (LowPriorityScheduler.this) {
                setPendingCall(false);
                steps.add(step);
                if (isScheduled) {
                    return;
                }
                isScheduled = true;
                runnableJobCount++;
                enqueueJob(this);
            }
            threads.execute(LowPriorityScheduler.this::runNextJob);
        }

        /** Whether the timeout for the start has passed. */
        public boolean isOverdue() {
            return isOlderThan(startTimeout);
        }

        /**
         * Counts {@code costNanos} until the next {@link #addCost}. Otherwise many jobs would start their reads before the first
         * has a result.
         */
        public void expectCost(long costNanos) {
            synchronized (LowPriorityScheduler.this) {
                setPendingCall(true);
                provisionalPauseNanos += throttle.addCost(Math.min(costNanos, MAX_EXPECTED_NANOS));
            }
        }

        /** Counts CPU time that this job takes on other threads. */
        public void addCost(long costNanos) {
            synchronized (LowPriorityScheduler.this) {
                setPendingCall(false);
                flow.serviceNanos += costNanos;
                throttle.addCost(costNanos);
                if (provisionalPauseNanos > 0) {
                    throttle.shortenPause(provisionalPauseNanos);
                    provisionalPauseNanos = 0;
                }
            }
        }

        private void setPendingCall(boolean isPending) {
            if (isPending != hasPendingCall) {
                hasPendingCall = isPending;
                throttle.addPendingCalls(isPending ? 1 : -1);
            }
        }

        private boolean isLong() {
            return nanoClock.getAsLong() - startNanos > MIN_LONG_JOB_DURATION.toNanos();
        }

        private boolean isOlderThan(Duration age) {
            return nanoClock.getAsLong() - creationNanos > age.toNanos();
        }

        private List<Runnable> takeSteps() {
            synchronized (LowPriorityScheduler.this) {
                List<Runnable> taken = List.copyOf(steps);
                steps.clear();
                return taken;
            }
        }

        private void finishTurn(long cpuNanos) {
            synchronized (LowPriorityScheduler.this) {
                flow.serviceNanos += cpuNanos;
                isScheduled = !steps.isEmpty();
                if (!isScheduled) {
                    runnableJobCount--;
                    return;
                }
                enqueueJob(this);
            }
            threads.execute(LowPriorityScheduler.this::runNextJob);
        }
    }
}
