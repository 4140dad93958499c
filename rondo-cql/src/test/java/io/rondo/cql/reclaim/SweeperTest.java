package io.rondo.cql.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.Failure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SweeperTest {
    private final TestSession session =
            new TestSession("CREATE TABLE items (player int, item int, PRIMARY KEY (player, item))");
    private final CheckedDatabase database = session.getDatabase();
    private final Sweeper sweeper = new Sweeper(
            database,
            CheckedDatabase.RANGES,
            database,
            range -> true,
            () -> session.getSchema().getRetiredTableIds());

    @Test
    void deletesExpiredOutcomesOfColdAndHotTokens() {
        for (int index = 0; index < 8000; index++) {
            insertItem(index < 2000 ? index : 0, 0, "REQUEST_ID now()");
        }
        database.advanceSeconds(86_000);
        sweep();
        assertThat(database.getRowCount()).isEqualTo(2000 + 8000);
        insertItem(0, 0, "REQUEST_ID now()");
        database.advanceSeconds(3600);
        sweep();
        assertThat(database.getRowCount()).isEqualTo(2000 + 1);
    }

    @Test
    void deletesExpiredRowsAndRetiredTables() {
        IntStream.range(0, 5000).forEach(item -> insertItem(item < 100 ? item : 0, item, "TTL " + item % 2));
        database.advanceSeconds(3600);
        sweep();
        assertThat(database.getRowCount()).isEqualTo(2500);
        session.define("DROP TABLE items");
        session.define("CREATE TABLE items (player int, item int, PRIMARY KEY (player, item))");
        insertItem(0, 0, "TTL 0");
        database.advanceSeconds(3600);
        sweep();
        assertThat(database.getRowCount()).isOne();
        assertThat(session.run("SELECT * FROM items")).containsExactly("0, 0");
    }

    @Test
    void readsNothingBetweenPassesAndSurvivesFailures() {
        insertItem(0, 0, "TTL 1");
        sweep();
        assertThat(database.getReadCount()).isZero();
        database.advanceSeconds(3600);
        database.setFailure(Failure.UNAVAILABLE);
        sweep();
        database.setFailure(null);
        database.advanceSeconds(3600);
        sweep();
        assertThat(database.getReadCount()).isEqualTo(CheckedDatabase.RANGES.dataRangeCount());
        assertThat(database.getRowCount()).isZero();
    }

    private void insertItem(int player, int item, String using) {
        session.run("INSERT INTO items (player, item) VALUES (%d, %d) USING %s".formatted(player, item, using));
    }

    private void sweep() {
        IntStream.range(0, 200).forEach(_ -> sweeper.sweepNextPage());
    }
}
