package io.rondo.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EventLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final EventLoop first = new EventLoop("first", failure::complete);
    private final EventLoop second = new EventLoop("second", failure::complete);

    @AfterEach
    void stopLoops() throws InterruptedException {
        first.stop();
        second.stop();
    }

    @Test
    void iterationRunsTasksThenPollsThenFlushes() {
        List<String> steps = new CopyOnWriteArrayList<>();
        first.addPoller(() -> {
            steps.add("poll");
            return Long.MAX_VALUE;
        });
        first.execute(() -> {
            steps.add("task 1");
            first.runAtClientFlush(() -> steps.add("client flush"));
            first.runAtFlush(() -> steps.add("flush"));
        });
        assertThat(first.offer(() -> steps.add("task 2"))).isTrue();
        first.start();

        await().until(() -> steps.contains("client flush"));
        assertThat(steps).startsWith("task 1", "task 2", "poll", "flush", "client flush");
    }

    @Test
    void taskThatArrivesDuringAnIterationPrecedesItsFlush() {
        List<String> steps = new CopyOnWriteArrayList<>();
        first.execute(() -> {
            first.runAtFlush(() -> steps.add("flush"));
            CompletableFuture.runAsync(
                            () -> first.execute(() -> steps.add("late task")), task -> new Thread(task).start())
                    .join();
        });

        first.start();

        await().until(() -> steps.size() == 2);
        assertThat(steps).containsExactly("late task", "flush");
    }

    @Test
    @Timeout(60)
    void losesNoWakeupBetweenLoops() {
        first.start();
        second.start();
        CompletableFuture<Integer> result = new CompletableFuture<>();

        first.execute(() -> forwardTask(0, 20_000, result));

        assertThat(result.join()).isEqualTo(20_000);
    }

    @Test
    void pollsAtDeadlineAndNotWhileIdle() throws InterruptedException {
        AtomicInteger pollCount = new AtomicInteger();
        CountDownLatch isDue = new CountDownLatch(1);
        long deadlineMicros = EventLoop.getMonotonicMicros() + 300_000;
        first.addPoller(() -> {
            pollCount.incrementAndGet();
            if (EventLoop.getMonotonicMicros() < deadlineMicros) {
                return deadlineMicros;
            }
            isDue.countDown();
            return Long.MAX_VALUE;
        });
        first.addPoller(() -> Long.MAX_VALUE);
        first.start();

        assertThat(isDue.await(30, TimeUnit.SECONDS)).isTrue();
        Thread.sleep(100);
        assertThat(pollCount).hasValueLessThan(10);
    }

    @Test
    void exceptionFromTaskIsFatal() {
        RuntimeException defect = new IllegalStateException("defect");
        first.start();

        first.execute(() -> {
            throw defect;
        });

        assertThat(failure).succeedsWithin(Duration.ofSeconds(30)).isSameAs(defect);
        await().until(first.getIo()::isTerminated);
    }

    @Test
    void refusesInputsBeyondQueueLimit() {
        assertThat(IntStream.range(0, 1_000_000)
                        .filter(_ -> first.offer(() -> {}))
                        .count())
                .isEqualTo(1 << 16);
    }

    private void forwardTask(int count, int limit, CompletableFuture<Integer> result) {
        if (count == limit) {
            result.complete(count);
        } else {
            (EventLoop.getCurrent() == first ? second : first).execute(() -> forwardTask(count + 1, limit, result));
        }
    }
}
