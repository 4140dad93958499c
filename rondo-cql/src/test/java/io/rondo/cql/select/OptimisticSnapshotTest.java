package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
}
