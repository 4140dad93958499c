package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
    @Test
    void concurrentFailuresNeverCountAsSuccesses() {
        Measurements measurements = new Measurements(new Schedule(0, 0, 1), new StallDetector(0));
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<?> worker = CompletableFuture.runAsync(() -> {
            while (!isDone.get()) {
                measurements.recordError(OperationType.BULK_READ, 0, 0, "timeout");
            }
        });
        try {
            for (int intervalCount = 0; intervalCount < 100 && !worker.isDone(); ) {
                var second =
                        Measurements.takeRecentLatencies(List.of(measurements)).summarize(0);
                assertThat(second.successCount()).isZero();
                intervalCount += second.errorCount() > 0 ? 1 : 0;
            }
        } finally {
            isDone.set(true);
        }
        worker.join();
    }
}
