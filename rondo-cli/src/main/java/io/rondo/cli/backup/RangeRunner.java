package io.rondo.cli.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Runs a task for many ranges, {@code parallelism} at a time, and reports to {@code progress}. */
public record RangeRunner(int parallelism, PrintWriter progress) {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** Fewer, larger jobs read the indexes of an archive's segments less often, but repeat more after a failure. */
    private static final int JOBS_PER_THREAD = 4;

    private static final long TARGET_JOB_BYTES = 256 << 20;

    /** The work on one range. */
    @FunctionalInterface
    interface RangeTask {
        void processRange(int range) throws IOException, InterruptedException;
    }

    /** The work on several ranges. */
    @FunctionalInterface
    interface Job {
        void processRanges(int jobIndex, List<Integer> ranges) throws IOException, InterruptedException;
    }

    /** Estimates the size of a range. */
    @FunctionalInterface
    interface RangeSizer {
        long countBytes(int range) throws IOException;
    }

    RangeRunner withParallelism(int count) {
        return new RangeRunner(count, progress);
    }

    /** The first failure interrupts the other tasks, and is thrown once they have ended. */
    void runPhase(String phaseName, int rangeCount, RangeTask task) throws IOException, InterruptedException {
        runTasks(phaseName, IntStream.generate(() -> 1).limit(rangeCount).toArray(), task);
    }

    /**
     * Divides {@code ranges} into jobs of consecutive ones, and runs those.
     *
     * @param alignment ranges with the same quotient by it share a job
     */
    void runJobs(String phaseName, BitSet ranges, int alignment, RangeSizer sizer, Job job)
            throws IOException, InterruptedException {
        int maxRangeCount = Math.ceilDiv(ranges.cardinality(), JOBS_PER_THREAD * parallelism);
        List<List<Integer>> groups = new ArrayList<>();
        long byteCount = 0;
        for (int range : ranges.stream().toArray()) {
            if (groups.isEmpty()
                    || ((groups.getLast().size() >= maxRangeCount || byteCount >= TARGET_JOB_BYTES)
                            && range / alignment != groups.getLast().getLast() / alignment)) {
                groups.add(new ArrayList<>());
                byteCount = 0;
            }
            groups.getLast().add(range);
            byteCount += sizer.countBytes(range);
        }
        runTasks(
                phaseName,
                groups.stream().mapToInt(List::size).toArray(),
                jobIndex -> job.processRanges(jobIndex, groups.get(jobIndex)));
    }

    /** Runs {@code task} for the indexes below {@code taskCount} at once, without reports. */
    static void runConcurrently(int taskCount, RangeTask task) throws IOException, InterruptedException {
        new RangeRunner(taskCount, new PrintWriter(Writer.nullWriter())).runPhase("", taskCount, task);
    }

    /** {@code task} receives an index of {@code rangeCounts}. */
    private void runTasks(String phaseName, int[] rangeCounts, RangeTask task)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(parallelism);
        try {
            CompletionService<Integer> completions = new ExecutorCompletionService<>(executor);
            for (int index = 0; index < rangeCounts.length; index++) {
                int taskIndex = index;
                var _ = completions.submit(() -> {
                    task.processRange(taskIndex);
                    return rangeCounts[taskIndex];
                });
            }
            awaitCompletions(phaseName, IntStream.of(rangeCounts).sum(), completions);
        } catch (ExecutionException e) {
            throw unwrapFailure(e);
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    /**
     * Like {@link #runPhase}. Meanwhile, {@code pollParallelism} other threads run {@code pollTask} for all ranges again
     * and again. The last pass has ended when this returns.
     */
    void runPhaseWithPolling(String phaseName, int rangeCount, RangeTask task, int pollParallelism, RangeTask pollTask)
            throws IOException, InterruptedException {
        RangeRunner silentRunner = new RangeRunner(pollParallelism, new PrintWriter(Writer.nullWriter()));
        CountDownLatch phaseEnd = new CountDownLatch(1);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> polling = executor.submit(() -> {
                do {
                    silentRunner.runPhase(phaseName, rangeCount, pollTask);
                } while (!phaseEnd.await(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
                return null;
            });
            try {
                runPhase(phaseName, rangeCount, range -> {
                    if (!polling.isDone()) {
                        task.processRange(range);
                    }
                });
            } finally {
                phaseEnd.countDown();
            }
            polling.get();
        } catch (ExecutionException e) {
            throw unwrapFailure(e);
        }
    }

    private static IOException unwrapFailure(ExecutionException wrapper) {
        return wrapper.getCause() instanceof IOException failure ? failure : new IOException(wrapper.getCause());
    }

    private void awaitCompletions(String phaseName, int rangeCount, CompletionService<Integer> completions)
            throws InterruptedException, ExecutionException {
        long reportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
        for (int finishedCount = 0; finishedCount < rangeCount; ) {
            Future<Integer> finished = completions.poll(reportNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (finished != null) {
                finishedCount += finished.get();
            }
            if (finishedCount == rangeCount || System.nanoTime() - reportNanos >= 0) {
                progress.printf("%s: %d of %d ranges%n", phaseName, finishedCount, rangeCount);
                reportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
            }
        }
    }
}
