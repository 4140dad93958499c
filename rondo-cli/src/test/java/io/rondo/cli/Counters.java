package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Rows that writers increment by compare-and-set, with the highest value that each has had acknowledged. */
final class Counters {
    static final int ROW_COUNT = 64;

    private static final int WRITER_COUNT = 8;

    private final AtomicIntegerArray acknowledgedValues = new AtomicIntegerArray(ROW_COUNT);
    private final AtomicIntegerArray attemptedValues = new AtomicIntegerArray(ROW_COUNT);
    private final AtomicIntegerArray incrementCounts = new AtomicIntegerArray(ROW_COUNT);
    private final Set<List<Integer>> wins = ConcurrentHashMap.newKeySet();
    private List<CompletableFuture<Void>> writers = List.of();

    Counters(CqlSession session) {
        session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 1}");
        session.execute("CREATE TABLE game.counters (id int PRIMARY KEY, value int)");
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute("INSERT INTO game.counters (id, value) VALUES (?, 0)", id);
        }
    }

    /** Runs {@code action} under load, after the load has had some effect, and returns the errors that writers got. */
    List<DriverException> runUnderLoad(CqlSession session, Runnable action) {
        PreparedStatement increment = session.prepare("UPDATE game.counters SET value = ? WHERE id = ? IF value = ?");
        List<DriverException> errors = Collections.synchronizedList(new ArrayList<>());
        AtomicBoolean isRunning = new AtomicBoolean(true);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            writers = Stream.generate(() -> CompletableFuture.runAsync(
                            () -> {
                                while (isRunning.get()) {
                                    try {
                                        incrementRandomRow(session, increment);
                                    } catch (DriverException e) {
                                        errors.add(e);
                                        LockSupport.parkNanos(10_000_000);
                                    }
                                }
                            },
                            executor))
                    .limit(WRITER_COUNT)
                    .toList();
            try {
                awaitProgress();
                action.run();
            } finally {
                isRunning.set(false);
            }
            writers.forEach(CompletableFuture::join);
        }
        return errors;
    }

    /** Waits until the running load has had further writes acknowledged. */
    void awaitProgress() {
        int expectedCount = wins.size() + 4 * ROW_COUNT;
        await().atMost(TestCluster.TIMEOUT).until(() -> {
            writers.forEach(writer -> writer.getNow(null));
            return wins.size() >= expectedCount;
        });
    }

    /** Reads every row through {@code coordinator}, or any node if it is null. */
    void assertNothingLost(CqlSession session, Node coordinator) {
        for (int id = 0; id < ROW_COUNT; id++) {
            Row row = session.execute(SimpleStatement.newInstance("SELECT value FROM game.counters WHERE id = ?", id)
                            .setNode(coordinator))
                    .one();
            assertThat(row).as("row %d", id).isNotNull();
            assertThat(row.getInt(0)).as("row %d", id).isBetween(acknowledgedValues.get(id), attemptedValues.get(id));
        }
    }

    /** The number of writes that were sent for row {@code id}, its INSERT included. */
    int countWrites(int id) {
        return 1 + incrementCounts.get(id);
    }

    private void incrementRandomRow(CqlSession session, PreparedStatement increment) {
        int id = ThreadLocalRandom.current().nextInt(ROW_COUNT);
        int expected = acknowledgedValues.get(id);
        attemptedValues.accumulateAndGet(id, expected + 1, Math::max);
        incrementCounts.incrementAndGet(id);
        ResultSet result = session.execute(increment.bind(expected + 1, id, expected));
        boolean isApplied = result.wasApplied();
        int observed = isApplied ? expected + 1 : result.one().getInt("value");
        assertThat(observed).as("row %d", id).isGreaterThan(expected);
        if (isApplied) {
            assertThat(wins.add(List.of(id, expected)))
                    .as("the only winner on row %d from %d", id, expected)
                    .isTrue();
        }
        acknowledgedValues.accumulateAndGet(id, observed, Math::max);
    }
}
