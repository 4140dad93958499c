package io.rondo.cql.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.StorageUsage;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each request of the sweeper takes one round trip. */
final class SweepRateTest {
    private final TestSession session =
            new TestSession("CREATE TABLE items (player int, item int, PRIMARY KEY (player, item))");
    private final CheckedDatabase database = session.getDatabase();
    private final List<Runnable> pendingRequests = new ArrayList<>();
    private final Sweeper sweeper =
            new Sweeper(new DelayedDatabase(), CheckedDatabase.RANGES, 1, database, _ -> true, session::getSchema);
    private int maxPendingCount;

    @Test
    void keepsUpWithMoreRowsThanOneCommandInFlightDeletes() {
        int rowsPerSecond = 1500;
        for (int second = 1; second <= 16; second++) {
            IntStream.range((second - 1) * rowsPerSecond, second * rowsPerSecond)
                    .forEach(player -> insertItem(player, 0, 1));
            runSecond(new StorageUsage(0, (long) second * rowsPerSecond, DiskPressure.NONE));
        }

        assertThat(database.getRowCount()).isLessThan(5 * rowsPerSecond);
    }

    @Test
    void hasOneRequestInFlightWithoutWrites() {
        IntStream.range(0, 5000).forEach(player -> insertItem(player, 0, 1));
        IntStream.range(0, 40).forEach(_ -> runSecond(StorageUsage.EMPTY));

        assertThat(database.getRowCount()).isZero();
        assertThat(maxPendingCount).isOne();
    }

    @Test
    void staysAtLowConcurrencyWhileCommandsAreSlow() {
        IntStream.range(0, 5000).forEach(player -> insertItem(player, 0, 1));
        for (long second = 1; second <= 200; second++) {
            database.advanceSeconds(1);
            runStep(new StorageUsage(0, second * 1_000_000, DiskPressure.NONE), 1);
        }

        assertThat(database.getRowCount()).isLessThan(2500);
        assertThat(maxPendingCount).isLessThan(20);
    }

    @ParameterizedTest
    @CsvSource({"1300, NONE", "1000, MODERATE", "1000, HIGH"})
    void growthOrPressureStartsAPassWithoutPauses(long tableMebibytes, DiskPressure pressure) {
        IntStream.range(0, 2000).forEach(player -> insertItem(player, 0, player < 100 ? 1 : 0));
        runStep(new StorageUsage(1000 << 20, 0, DiskPressure.NONE), 100);
        database.advanceSeconds(30);
        runStep(new StorageUsage(1100 << 20, 0, DiskPressure.NONE), 100);
        assertThat(database.getRowCount()).isEqualTo(2000);

        runStep(new StorageUsage(tableMebibytes << 20, 0, pressure), 100);

        assertThat(database.getRowCount()).isEqualTo(1900);
        assertThat(pendingRequests).isEmpty();
    }

    private void insertItem(int player, int item, int ttlSeconds) {
        session.run(
                "INSERT INTO items (player, item) VALUES (%d, %d) USING TTL %d".formatted(player, item, ttlSeconds));
    }

    private void runSecond(StorageUsage usage) {
        database.advanceSeconds(1);
        IntStream.range(0, 10).forEach(_ -> runStep(usage, 1));
    }

    private void runStep(StorageUsage usage, int roundTripCount) {
        sweeper.runStep(usage);
        for (int count = 0; count < roundTripCount; count++) {
            List<Runnable> requests = List.copyOf(pendingRequests);
            pendingRequests.clear();
            maxPendingCount = Math.max(maxPendingCount, requests.size());
            requests.forEach(Runnable::run);
        }
    }

    private final class DelayedDatabase implements Database {
        @Override
        public void submit(Command command, Callback<byte[]> callback) {
            pendingRequests.add(() -> database.submit(command, callback));
        }

        @Override
        public void read(List<Span> spans, Callback<ReadResult> callback) {
            pendingRequests.add(() -> database.read(spans, callback));
        }
    }
}
