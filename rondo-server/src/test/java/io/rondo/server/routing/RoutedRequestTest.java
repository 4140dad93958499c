package io.rondo.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.loop.LoopRuntime;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.RequestKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RoutedRequestTest {
    @Test
    void exceptionOnResultEndsRequestWithTimeout() throws InterruptedException {
        assertFailure(Long.MAX_VALUE / 2, Failure.TIMEOUT);
    }

    @Test
    void requestThatHasExpiredInTheQueueDoesNotStart() throws InterruptedException {
        assertFailure(0, Failure.EVENT_LOOP_BACKLOG);
    }

    private static void assertFailure(long deadlineMicros, Failure expected) throws InterruptedException {
        CompletableFuture<Failure> reportedFailure = new CompletableFuture<>();
        Callback<String> callback = new Callback<>() {
            @Override
            public void onSuccess(String result) {
                throw new IllegalStateException("Injected defect on " + result);
            }

            @Override
            public void onFailure(Failure failure) {
                reportedFailure.complete(failure);
            }
        };
        EventLoop loop = new EventLoop("test-loop", reportedFailure::completeExceptionally);
        loop.start();
        try {
            var route = new RoutedRequest.Route(LoopRuntime.SYSTEM, loop, new LoopMetrics(), new ResultsInTransit(1));
            new RoutedRequest<>(route, RequestKind.READ, 1, deadlineMicros, callback) {
                @Override
                void start(long homeToken, long requestDeadlineMicros) {
                    onSuccess("result");
                }
            }.send();

            assertThat(reportedFailure).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(expected);
        } finally {
            loop.stop();
        }
    }
}
