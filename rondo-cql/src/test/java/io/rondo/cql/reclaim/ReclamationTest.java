package io.rondo.cql.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReclamationTest {
    private final TestSession session = new TestSession(
            "CREATE TABLE items (player int, item int, name text, lease int, PRIMARY KEY (player, item))");
    private final CheckedDatabase database = session.getDatabase();
    private final RowRewriter rewriter = createRewriter(true);
    private LocalExpiry expiry = createExpiry(session::getSchema);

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
        assertThat(database.getRowCount()).isEqualTo(2000 + 1 + CheckedDatabase.RANGES.dataRangeCount());
    }

    @Test
    void deletesWriteHistoriesAfterAnHour() {
        for (int index = 0; index < 300; index++) {
            session.setDriverTimestamp(database.getClusterMicros() + index);
            insertItem(index < 100 ? index : 0, 0, "TTL 0");
        }
        database.advanceSeconds(3000);
        sweep();
        assertThat(database.getRowCount()).as("rows, heads and one tail").isEqualTo(100 + 100 + 1);

        database.advanceSeconds(3600);
        sweep();
        assertThat(database.getRowCount()).isEqualTo(100);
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
    void removesTheCellsOfDroppedColumnsAndNoOthers() {
        session.define("CREATE TABLE players (id int PRIMARY KEY, coins int, address blob)");
        session.run("UPDATE players USING TTL 9000 SET coins = 5 WHERE id IN (1, 2)");
        session.run("UPDATE players SET address = ? WHERE id IN (1, 2, 3)", new byte[1000]);
        session.define("ALTER TABLE players DROP address");
        session.define("ALTER TABLE players ADD address blob");
        session.run("UPDATE players SET address = 0x01 WHERE id = 2");
        String query = "SELECT id, coins, writetime(coins), ttl(coins), address FROM players";
        database.advanceSeconds(3600);
        List<String> expected = session.run(query);
        sweep();

        assertThat(database.countValueBytes()).isLessThan(100);
        assertThat(database.getRowCount()).isEqualTo(2);
        assertThat(session.run(query)).hasSize(2).isEqualTo(expected);
    }

    /** Only a read that starts after a schema change waits for every statement that was planned before it. */
    @Test
    void ignoresColumnThatIsDroppedDuringTheRead() {
        session.define("CREATE TABLE players (id int PRIMARY KEY, coins int)");
        IntStream.range(0, 200).forEach(id -> session.run("UPDATE players SET coins = 5 WHERE id = " + id));
        database.advanceSeconds(3600);
        database.getCommands().clear();
        database.setReadListener(_ -> {
            database.setReadListener(_ -> {});
            session.define("ALTER TABLE players DROP coins");
        });

        rewriter.runStep();
        assertThat(database.getCommands()).isEmpty();
        rewriter.runStep();
        assertThat(database.getCommands()).isNotEmpty();
    }

    @Test
    void removesExpiredCellsOfLiveRows() {
        session.define("CREATE TABLE players (id int PRIMARY KEY, coins int, ticket blob)");
        session.run("UPDATE players USING TTL 9000 SET coins = 5 WHERE id = 1");
        session.run("UPDATE players USING TTL 1 SET ticket = ? WHERE id = 1", new byte[1000]);
        String query = "SELECT coins, writetime(coins), ttl(coins), ticket FROM players";
        database.advanceSeconds(3600);
        List<String> expected = session.run(query);
        sweep();

        assertThat(database.countValueBytes()).isLessThan(100);
        assertThat(session.run(query)).hasSize(1).isEqualTo(expected);
    }

    /** A bound waits only for the statements that precede the schema of its pass. */
    @Test
    void keepsATableThatIsDroppedAfterTheBound() {
        insertItem(0, 0, "TTL 0");
        insertItem(1, 0, "TTL 1");
        database.advanceSeconds(2);
        compact();
        session.define("DROP TABLE items");
        database.setFailure(Failure.UNAVAILABLE);
        compact();
        assertThat(database.getRowCount()).isOne();

        database.setFailure(null);
        compact();
        assertThat(database.getRowCount()).isZero();
    }

    @Test
    void keepsADroppedTableUntilEveryMajorityStoresItsFence() {
        IntStream.range(0, 200).forEach(player -> insertItem(player, 0, "TTL 0"));
        Schema previous = session.getSchema();
        session.define("DROP TABLE items");
        Schema schema = session.getSchema().withFenceAfter(previous, 7);
        AtomicLong storedVersion = new AtomicLong(6);
        CoveredSchema covered = new CoveredSchema(
                () -> schema, version -> CompletableFuture.completedFuture(version <= storedVersion.get()));
        expiry = createExpiry(covered);

        database.advanceSeconds(3600);
        compact();
        assertThat(database.getRowCount()).isEqualTo(200);

        storedVersion.set(7);
        compact();
        assertThat(database.getRowCount()).isZero();
    }

    @Test
    void removesNothingWithoutABoundAndSurvivesFailures() {
        insertItem(0, 0, "TTL 1");
        sweep();

        database.advanceSeconds(3600);
        database.setFailure(Failure.UNAVAILABLE);
        sweep();
        assertThat(database.getRowCount()).isOne();
        database.setFailure(null);
        sweep();
        assertThat(database.getRowCount()).isZero();
    }

    @Test
    void removesExpiredRowsWithoutReadsOrCommands() {
        IntStream.range(0, 5000).forEach(player -> insertItem(player, 0, "TTL 1"));
        database.advanceSeconds(2);
        database.getCommands().clear();
        compact();

        assertThat(database.getRowCount()).isZero();
        assertThat(database.getCommands()).isEmpty();
        assertThat(database.getReadCount()).isZero();
    }

    @Test
    void transactionsDeleteAllGarbageBelowTheFeatureLevel() {
        session.setFeatureLevel(FeatureLevel.LEGACY);
        session.define("CREATE TABLE players (id int PRIMARY KEY)");
        session.run("INSERT INTO players (id) VALUES (1)");
        session.define("DROP TABLE players");
        RowRewriter upgradingRewriter = createRewriter(false);
        IntStream.range(0, 200).forEach(_ -> upgradingRewriter.runStep());
        IntStream.range(0, 5000).forEach(item -> insertItem(item < 100 ? item : 0, item, "TTL 1"));
        insertItem(0, -1, "REQUEST_ID now()");
        database.advanceSeconds(90_000);

        IntStream.range(0, 200).forEach(_ -> upgradingRewriter.runStep());

        assertThat(database.getRowCount()).as("one item and one horizon").isEqualTo(2);
    }

    /** A replica that has compacted a row must supply the same input as one that has not. */
    @Test
    void filteringInStepsGivesTheBytesOfFilteringOnce() {
        session.define("CREATE TABLE players (id int PRIMARY KEY, badges map<int, int>)");
        for (int ttlSeconds : List.of(50, 0, 10, 700, 30)) {
            session.run("UPDATE players USING TTL %d SET badges[%1$d] = 1 WHERE id = 1".formatted(ttlSeconds));
            database.advanceSeconds(1);
        }
        List<Row> rows = database.getRows();
        List<Row> compactedRows = rows;
        for (int step = 0; step < 100; step++) {
            database.advanceSeconds(10);
            GarbageFilter filter = GarbageFilter.ofTime(database.getClusterMicros(), ClockGaps.NONE);
            compactedRows = filter.filterRows(compactedRows);
            assertThat(compactedRows).usingRecursiveComparison().isEqualTo(filter.filterRows(rows));
        }
        assertThat(StoredRow.decodeAll(compactedRows.getFirst().value()).getCellCount())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRowsThatWereWrittenAfterTheRead(boolean hidesExpiredRows) {
        database.setHidesExpiredRows(hidesExpiredRows);
        IntStream.range(0, 300).forEach(item -> insertItem(0, 2 * item, "TTL 1"));
        database.advanceSeconds(2);
        ReclaimCommand command = ReclaimCommand.ofRows(ReclaimCommand.coverRun(database.getRows()));
        insertItem(0, 200, "TTL 0");
        insertItem(0, 401, "TTL 0");
        database.execute(command);

        assertThat(session.run("SELECT item FROM items")).containsExactly("200", "401");
        assertThat(database.getRowCount()).isLessThan(5);
    }

    @Test
    void startsTtlOfCellsFromTheFutureAfterRebase() {
        insertItem(0, 1, "TTL 86400");
        database.setTimestampLeadSeconds(365 * 86_400);
        insertItem(0, 2, "TTL 60");
        database.rebaseTimestamps();
        insertItem(0, 3, "TTL 60");
        assertThat(session.run("SELECT item FROM items")).containsExactly("1", "2", "3");
        database.advanceSeconds(3600);
        sweep();
        database.advanceSeconds(61);

        assertThat(session.run("SELECT item FROM items")).containsExactly("1");
    }

    @Test
    void keepsTheWriteTimeOfALaterDatedCellWithoutTtl() {
        database.setTimestampLeadSeconds(365 * 86_400);
        session.run("INSERT INTO items (player, item, name) VALUES (0, 0, 'sword')");
        database.rebaseTimestamps();
        List<String> expected = session.run("SELECT writetime(name) FROM items");
        session.run("UPDATE items USING TTL 60 SET lease = 1 WHERE player = 0 AND item = 0");
        database.getCommands().clear();
        sweep();
        assertThat(database.getCommands()).isEmpty();

        database.advanceSeconds(3600);
        sweep();
        assertThat(StoredRow.hasTtl(database.getRows().getFirst().value())).isFalse();
        assertThat(session.run("SELECT writetime(name) FROM items")).isEqualTo(expected);
    }

    private void insertItem(int player, int item, String using) {
        session.run("INSERT INTO items (player, item) VALUES (%d, %d) USING %s".formatted(player, item, using));
    }

    private void sweep() {
        IntStream.range(0, 200).forEach(_ -> rewriter.runStep());
        compact();
    }

    private void compact() {
        for (int step = 0; step < 3; step++) {
            expiry.runStep(DiskPressure.NONE);
            database.removeGarbage(expiry);
        }
    }

    private RowRewriter createRewriter(boolean compactsGarbage) {
        return new RowRewriter(
                database, CheckedDatabase.RANGES, database, () -> compactsGarbage, _ -> true, session::getSchema);
    }

    private LocalExpiry createExpiry(Supplier<Schema> schemas) {
        return new LocalExpiry(database, database, CheckedDatabase.RANGES, database, schemas, 0);
    }
}
