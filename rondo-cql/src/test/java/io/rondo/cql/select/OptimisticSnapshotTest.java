package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.plan.PeakBytes;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OptimisticSnapshotTest {
    private static final int PLAYER_COUNT = 20;

    private final TestSession session = new TestSession("CREATE TABLE wallets (player int PRIMARY KEY, coins int)");
    private final CheckedDatabase database = session.getDatabase();

    /** A transfer precedes each of the first {@code transferCount} reads. */
    @ParameterizedTest
    @CsvSource({"0, 0", "10, 0", "30, 0", "1000, 1"})
    void conservesCoinsAndNeedsATransactionOnlyUnderConstantWrites(int transferCount, int expectedTransactionCount) {
        IntStream.range(0, PLAYER_COUNT)
                .forEach(player ->
                        session.run("INSERT INTO wallets (player, coins) VALUES (%d, 100)".formatted(player)));
        database.setReadListener(readCount -> {
            if (readCount <= transferCount) {
                session.run("""
                        BEGIN BATCH USING REQUEST_ID now()
                          UPDATE wallets SET coins -= %1$d WHERE player = %2$d;
                          UPDATE wallets SET coins += %1$d WHERE player = %3$d;
                        APPLY BATCH""".formatted(readCount, readCount % PLAYER_COUNT, (readCount + 7) % PLAYER_COUNT));
            }
        });
        String players =
                IntStream.range(0, PLAYER_COUNT).mapToObj(Integer::toString).collect(Collectors.joining(", "));

        assertThat(session.run("SELECT sum(coins) FROM wallets WHERE player IN (" + players + ")"))
                .containsExactly("2000");
        assertThat(database.getCommands())
                .filteredOn(ReadCommand.class::isInstance)
                .hasSize(expectedTransactionCount);
    }

    @Test
    void comparesRebasedAndPlainTimestampsAsClusterTime() {
        Map<Long, ReadResult> resultsByToken = Map.of(
                1L, createResult(Timestamp.REBASE_OFFSET_MICROS + 100, Timestamp.REBASE_OFFSET_MICROS + 300),
                2L, createResult(200, 400));
        List<Span> spans = List.of(Span.ofKey(Keys.getTokenStart(1)), Span.ofKey(Keys.getTokenStart(2)));
        List<Long> boundsMicros = new ArrayList<>();

        OptimisticSnapshot.read(
                new FixedDatabase(resultsByToken),
                new CheckedDatabase(),
                spans,
                new PeakBytes(_ -> {}),
                new Callback<>() {
                    @Override
                    public void onSuccess(ReadResult result) {
                        boundsMicros.add(Timestamp.toClusterMicros(result.committedMicros()));
                        boundsMicros.add(Timestamp.toClusterMicros(result.observedMicros()));
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        throw new AssertionError(failure);
                    }
                });

        assertThat(boundsMicros).containsExactly(100L, 400L);
    }

    private static ReadResult createResult(long committedMicros, long observedMicros) {
        return new ReadResult(
                List.of(Page.EMPTY), committedMicros, observedMicros, Timestamp.createBound(committedMicros));
    }

    private record FixedDatabase(Map<Long, ReadResult> resultsByToken) implements Database {
        @Override
        public void submit(Command command, Callback<byte[]> callback) {
            throw new AssertionError("Unexpected command " + command);
        }

        @Override
        public void read(List<Span> spans, Callback<ReadResult> callback) {
            callback.onSuccess(resultsByToken.get(spans.getFirst().getFirstToken()));
        }
    }
}
