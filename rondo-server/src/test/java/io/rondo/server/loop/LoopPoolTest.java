package io.rondo.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopPoolTest {
    private static final int LOOP_COUNT = 4;

    private final CompletableFuture<EventLoop> failedLoop = new CompletableFuture<>();
    private final LoopPool pool = new LoopPool();
    private final List<EventLoop> loops = IntStream.range(0, LOOP_COUNT)
            .mapToObj(index -> new EventLoop("loop-" + index, pool, _ -> failedLoop.complete(EventLoop.getCurrent())))
            .toList();
    private final int[] taskCounts = new int[LOOP_COUNT];
    private final Set<String> hostNamesOfLastLoop = ConcurrentHashMap.newKeySet();

    @BeforeEach
    void startLoops() {
        loops.forEach(EventLoop::start);
    }

    @AfterEach
    void stopLoops() throws InterruptedException {
        for (EventLoop loop : loops) {
            loop.stop();
        }
    }

    @Test
    void eachTaskRunsOnceAndAloneWhileTheThreadCountChanges() {
        int roundCount = 0;
        do {
            List<CompletableFuture<Boolean>> chains = IntStream.range(0, LOOP_COUNT)
                    .mapToObj(index -> {
                        CompletableFuture<Boolean> end = new CompletableFuture<>();
                        forwardTask(index, 100 * LOOP_COUNT, end);
                        return end;
                    })
                    .toList();
            while (!chains.stream().allMatch(CompletableFuture::isDone) && !failedLoop.isDone()) {
                pool.setActiveThreadCount(1 + ThreadLocalRandom.current().nextInt(LOOP_COUNT));
                LockSupport.parkNanos(200_000);
            }
            assertThat(failedLoop).isNotDone();
        } while (++roundCount < 10 || hostNamesOfLastLoop.size() < 3);

        assertThat(taskCounts).containsOnly(roundCount * 100 * LOOP_COUNT);
    }

    @Test
    void blockedThreadLosesItsOtherGuests() {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try {
            runAsGuest(loops.get(1), release::join);

            assertThat(loops.get(2).supply(() -> true)).succeedsWithin(Duration.ofSeconds(30));
            assertThat(loops.get(3).supply(() -> true)).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            release.complete(true);
        }
    }

    @Test
    void exceptionFromTaskOfGuestEndsThatLoopAndNotItsHost() {
        AtomicBoolean hasFlushed = new AtomicBoolean();

        runAsGuest(loops.get(2), () -> {
            loops.get(2).runAtFlush(() -> hasFlushed.set(true));
            throw new IllegalStateException("defect");
        });

        assertThat(failedLoop).succeedsWithin(Duration.ofSeconds(30)).isSameAs(loops.get(2));
        await().until(loops.get(2).getIo()::isTerminated);
        assertThat(hasFlushed).isFalse();
        assertThat(loops.getFirst().supply(() -> true)).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void idleLoopsReturnToTheirOwnThreads() {
        pool.allowSharing();

        pool.setActiveThreadCount(2);

        await().until(() -> pool.getActiveThreadCount() == LOOP_COUNT);
    }

    /** Returns once {@code task} has started on the first thread. */
    private void runAsGuest(EventLoop loop, Runnable task) {
        Thread host;
        do {
            pool.setActiveThreadCount(1);
            CompletableFuture<Thread> started = new CompletableFuture<>();
            loop.execute(() -> {
                started.complete(Thread.currentThread());
                if (Thread.currentThread() == loops.getFirst().getThread()) {
                    task.run();
                }
            });
            host = started.join();
        } while (host != loops.getFirst().getThread());
    }

    /** Alternates between the three ways to queue a task. The counts are not atomic, so two threads in one loop would lose some. */
    private void forwardTask(int index, int remainingCount, CompletableFuture<Boolean> end) {
        EventLoop loop = loops.get(index);
        Runnable task = () -> {
            int taskCount = taskCounts[index];
            assertThat(loop.isCurrent() && loop.getIo().inEventLoop()).isTrue();
            if (index == LOOP_COUNT - 1) {
                hostNamesOfLastLoop.add(Thread.currentThread().getName());
            }
            taskCounts[index] = taskCount + 1;
            if (remainingCount == 1) {
                end.complete(true);
            } else {
                loop.runAtFlush(() -> forwardTask((index + 1) % LOOP_COUNT, remainingCount - 1, end));
            }
        };
        switch (remainingCount % 3) {
            case 0 -> loop.execute(task);
            case 1 -> loop.getIo().execute(task);
            default -> {
                var _ = loop.getIo().schedule(task, 20, TimeUnit.MICROSECONDS);
            }
        }
    }
}
