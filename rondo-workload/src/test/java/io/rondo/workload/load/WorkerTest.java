package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rondo.workload.report.BenchReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private static final Response RESPONSE = new Response(true, List.of(), null);
    private static final Operation READ = Operation.of(OperationType.read("read"), SimpleStatement.newInstance(""));

    private final Schedule schedule =
            Schedule.startNow(LoadOptions.closedLoop(1, Duration.ZERO, Duration.ofSeconds(1)));
    private final StallDetector stallDetector = new StallDetector(schedule.measurementStartNanos());
    private final List<Measurements> measurements = List.of(new Measurements(schedule, stallDetector));
    private final AtomicInteger sentCount = new AtomicInteger();

    @Test
    void openLoopChargesAStallToTheRequestsThatWereDueDuringIt() {
        BenchReport.OperationSummary total =
                runWorker(1, 1000, () -> replyAfter(sentCount.getAndIncrement() == 0 ? 900 : 0));

        assertThat(sentCount.get()).isBetween(800, 1200);
        assertThat(total.latency().p50Millis()).isGreaterThan(300);
        assertThat(stallDetector.getLongestStallNanos(schedule.endNanos())).isGreaterThan(900_000_000L);
    }

    @Test
    void openLoopCountsItsUnsentBacklogAsErrors() {
        BenchReport.OperationSummary total = runWorker(1, 1000, () -> replyAfter(500));

        assertThat(total.errorCount()).isBetween(800L, 1200L);
        assertThat(total.latency().p50Millis()).isGreaterThan(2000);
        assertThat(Measurements.countErrors(measurements)).containsOnlyKeys("Unsent");
    }

    @Test
    void closedLoopKeepsItsConcurrencyAndTimesErrors() {
        BenchReport.OperationSummary total = runWorker(
                7,
                0,
                () -> replyAfter(1100).thenApply(_ -> {
                    throw new DriverTimeoutException("timeout");
                }));

        assertThat(Measurements.countErrors(measurements)).isEqualTo(Map.of("DriverTimeout", 7L));
        assertThat(total.successCount()).isZero();
        assertThat(total.latency().p50Millis()).isGreaterThan(1090);
    }

    private BenchReport.OperationSummary runWorker(
            int concurrency, int ratePerSecond, Supplier<CompletionStage<Response>> server) {
        try (ExecutorService eventLoop = Executors.newSingleThreadExecutor()) {
            Worker worker = new Worker(
                    new Worker.Transport(eventLoop, _ -> server.get()),
                    () -> READ,
                    schedule,
                    measurements.getFirst(),
                    BenchListener.NONE,
                    concurrency,
                    ratePerSecond);
            try (Pacer pacer = new Pacer(List.of(worker))) {
                pacer.start();
                worker.getCompletion().join();
            }
        }
        return Measurements.summarizeTotal(measurements, 1);
    }

    private static CompletionStage<Response> replyAfter(long delayMillis) {
        return new CompletableFuture<Response>().completeOnTimeout(RESPONSE, delayMillis, TimeUnit.MILLISECONDS);
    }
}
