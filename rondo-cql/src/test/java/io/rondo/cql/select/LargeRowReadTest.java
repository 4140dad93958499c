package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.StoredValue;
import io.rondo.cql.command.BoundedDatabase;
import io.rondo.cql.command.PruneCommand;
import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LargeRowReadTest {
    private static final int ROW_BYTES = 4_000_000;
    private static final String ONE_PARTITION = "k = 0 AND c IN (%s)";
    private static final String MANY_PARTITIONS = "k IN (%s) AND c = 0";
    private static final String MANY_SLICES = "k IN (%s)";

    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c int, n int, v blob, PRIMARY KEY (k, c))");

    @ParameterizedTest
    @ValueSource(strings = {ONE_PARTITION, MANY_PARTITIONS, MANY_SLICES})
    void limitFetchesOnlyTheFirstOfFewLargeRows(String restriction) {
        String select = insertRows(restriction, 16);

        assertThat(session.run(select + " LIMIT 1")).containsExactly("0");
        assertThat(session.getDatabase().getFetchedBytes()).isLessThan(7L * ROW_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {ONE_PARTITION, MANY_PARTITIONS, MANY_SLICES})
    void pagesReturnEachLargeRowOnce(String restriction) {
        assertThat(session.runPaged(insertRows(restriction, 40), 5000)).isEqualTo(formatNumbers(40));
    }

    @Test
    void readAheadOfAScanFetchesNoLargeRows() {
        IntStream.range(0, 40)
                .filter(key -> Murmur3Partitioner.getToken(Values.ofInt(key)) > 0)
                .forEach(key -> insertRow(key, 0));

        assertThat(session.run("SELECT n FROM t LIMIT 1")).hasSize(1);
        // The first row is fetched once without a reservation, and once with it.
        assertThat(session.getDatabase().getFetchedBytes()).isLessThan(3L * ROW_BYTES);
    }

    @Test
    void reclamationHasAnInputLimit() {
        List<Span> spans = List.of(Span.ofKey(Keys.getTokenStart(1)));
        BoundedDatabase database = new BoundedDatabase(session.getDatabase(), ROW_BYTES);

        for (Command command : List.of(
                new ReclaimCommand(spans, List.of(), List.of(), 0, true), new PruneCommand(spans, new int[0]))) {
            CompletableFuture<byte[]> result = new CompletableFuture<>();
            database.submit(command, StoredValue.createCallback(result, Failure.TIMEOUT));

            assertThat(result).isCompleted();
            assertThat(session.getDatabase().getCommands().getLast().getMaxInputBytes())
                    .isEqualTo(ROW_BYTES);
        }
    }

    /** Returns the query for those rows. */
    private String insertRows(String restriction, int rowCount) {
        boolean isOnePartition = restriction.equals(ONE_PARTITION);
        IntStream.range(0, rowCount)
                .forEach(index -> insertRow(isOnePartition ? 0 : index, isOnePartition ? index : 0));
        return "SELECT n FROM t WHERE " + restriction.formatted(String.join(", ", formatNumbers(rowCount)));
    }

    private void insertRow(int key, int clustering) {
        session.run(
                "INSERT INTO t (k, c, n, v) VALUES (%d, %d, %d, ?)".formatted(key, clustering, key + clustering),
                new byte[ROW_BYTES]);
    }

    private static List<String> formatNumbers(int count) {
        return IntStream.range(0, count).mapToObj(String::valueOf).toList();
    }
}
