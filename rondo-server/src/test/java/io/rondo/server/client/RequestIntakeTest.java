package io.rondo.server.client;

import static io.rondo.server.client.RequestIntake.REQUESTS_PER_ITERATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.server.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestIntakeTest {
    private static final long TIMEOUT_MICROS = 1000;
    private static final int REQUEST_COUNT = 4 * REQUESTS_PER_ITERATION;

    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("intake", completion::completeExceptionally);
    private final List<Integer> started = new ArrayList<>();
    private final List<Integer> refused = new ArrayList<>();
    private final List<Integer> startedCountsAtPolls = new ArrayList<>();
    private long nowMicros;

    @AfterEach
    void stopLoop() throws InterruptedException {
        loop.stop();
    }

    @Test
    void burstStartsInArrivalOrderAndTheEngineIsPolledInBetween() {
        submitRequests(Long.MAX_VALUE, 0);

        assertThat(started).isEqualTo(listIndexes(0, REQUEST_COUNT));
        assertThat(startedCountsAtPolls)
                .contains(REQUESTS_PER_ITERATION, 2 * REQUESTS_PER_ITERATION, 3 * REQUESTS_PER_ITERATION);
    }

    @Test
    void newestStartFirstOnceOthersHaveExpired() {
        submitRequests(Long.MAX_VALUE, TIMEOUT_MICROS);

        assertThat(refused).isEqualTo(listIndexes(REQUESTS_PER_ITERATION, REQUEST_COUNT / 2));
        assertThat(started.subList(REQUESTS_PER_ITERATION, started.size()))
                .isEqualTo(listIndexes(REQUEST_COUNT / 2, REQUEST_COUNT).reversed());
    }

    @Test
    void newestStartFirstBeforeAnyExpires() {
        submitRequests(Long.MAX_VALUE, TIMEOUT_MICROS - 1);

        assertThat(started.subList(REQUESTS_PER_ITERATION, started.size()))
                .isEqualTo(listIndexes(REQUESTS_PER_ITERATION, REQUEST_COUNT).reversed());
    }

    @Test
    void oldestAreRefusedAtTheMemoryLimit() {
        submitRequests(11_000, 0);

        assertThat(refused).isEqualTo(listIndexes(REQUESTS_PER_ITERATION, REQUEST_COUNT - 10));
    }

    /** Submits requests of 1,000 bytes in one iteration, the second half {@code gapMicros} after the first. */
    private void submitRequests(long maxBytes, long gapMicros) {
        RequestIntake intake = new RequestIntake(loop, () -> nowMicros, TIMEOUT_MICROS, maxBytes);
        loop.start();
        loop.execute(() -> {
            loop.addPoller(() -> {
                if (!completion.isDone()) {
                    startedCountsAtPolls.add(started.size());
                }
                return Long.MAX_VALUE;
            });
            for (int index : listIndexes(0, REQUEST_COUNT)) {
                nowMicros = index < REQUEST_COUNT / 2 ? 0 : gapMicros;
                if (intake.tryStart()) {
                    started.add(index);
                } else {
                    intake.addRequest(createWaiter(index), 1000, nowMicros + TIMEOUT_MICROS);
                }
            }
        });
        completion.orTimeout(1, TimeUnit.MINUTES).join();
    }

    private RequestIntake.Waiter createWaiter(int index) {
        return new RequestIntake.Waiter() {
            @Override
            public void start() {
                recordCall(started, index);
            }

            @Override
            public void refuse() {
                recordCall(refused, index);
            }
        };
    }

    private void recordCall(List<Integer> calls, int index) {
        calls.add(index);
        if (started.size() + refused.size() == REQUEST_COUNT) {
            completion.complete(true);
        }
    }

    private static List<Integer> listIndexes(int start, int end) {
        return IntStream.range(start, end).boxed().toList();
    }
}
