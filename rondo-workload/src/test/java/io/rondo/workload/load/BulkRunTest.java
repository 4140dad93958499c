package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BulkRunTest {
    private final Set<Integer> answeredIndexes = ConcurrentHashMap.newKeySet();

    @Test
    void runsAllOtherOperationsWhenMoreFailThanThereAreClients() {
        assertThatExceptionOfType(IncompleteStepException.class)
                .isThrownBy(() -> runEvenIndexes(Duration.ofSeconds(3), index -> index % 20 == 0))
                .satisfies(failure -> assertThat(failure.getRemainingCount()).isEqualTo(500));

        assertThat(answeredIndexes).hasSize(4500);
    }

    @Test
    void repeatsFailedOperations() {
        Set<Integer> failedIndexes = ConcurrentHashMap.newKeySet();

        runEvenIndexes(BulkRun.RETRY_TIMEOUT, index -> index % 20 == 0 && failedIndexes.add(index));

        assertThat(answeredIndexes).hasSize(5000);
    }

    private void runEvenIndexes(Duration retryTimeout, IntPredicate timesOut) {
        try (ExecutorService eventLoop = Executors.newSingleThreadExecutor()) {
            Worker.Transport transport = new Worker.Transport(
                    eventLoop,
                    operation -> timesOut.test(Integer.parseInt(((SimpleStatement) operation.statement()).getQuery()))
                            ? CompletableFuture.failedFuture(new DriverTimeoutException("timeout"))
                            : CompletableFuture.completedFuture(new Response(true, List.of(), null)));
            new BulkRun("check", 10_000, retryTimeout, BenchListener.NONE)
                    .run(List.of(new BulkRun.Source(transport, index -> index % 2 == 0 ? createRead(index) : null)));
        }
    }

    private Operation createRead(int index) {
        return Operation.of(
                OperationType.BULK_READ,
                SimpleStatement.newInstance(Integer.toString(index)),
                _ -> answeredIndexes.add(index));
    }
}
