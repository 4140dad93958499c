package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.Plan;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.ClockGaps;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExpiryTest {
    private final TestSession session = new TestSession(
            "CREATE TABLE leases (name text, slot int, owner text, tags set<int>, PRIMARY KEY (name, slot))");
    private final CheckedDatabase database = session.getDatabase();

    @Test
    void firstReadToSeeExpiryCommitsAndLaterReadsDoNot() {
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 0, 'x') USING TTL 10");
        database.getCommands().clear();
        database.advanceSeconds(4);
        assertThat(session.run("SELECT owner, ttl(owner) FROM leases WHERE name = 'a'"))
                .containsExactly("'x', 6");
        assertThat(database.getCommands()).isEmpty();
        database.advanceSeconds(6);
        assertThat(session.run("SELECT * FROM leases WHERE name = 'a'")).isEmpty();
        assertThat(session.run("SELECT * FROM leases WHERE name = 'a'")).isEmpty();
        assertThat(database.getCommands()).hasSize(1);
        assertThat(session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 0, 'y') IF NOT EXISTS"))
                .containsExactly("true");
    }

    @Test
    void clockGapCountsOnlyForCellsBeforeTheOutage() {
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 0, 'x') USING TTL 100");
        database.advanceSeconds(1);
        long outageMicros = database.getClusterMicros();
        database.advanceSeconds(1);
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 1, 'x') USING TTL 100");
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 2, 'x') USING TTL 5");
        database.advanceSeconds(10);

        database.addGap(outageMicros, 3600);

        assertThat(session.run("SELECT slot, ttl(owner) FROM leases")).containsExactly("1, 90");
        assertThat(session.run("UPDATE leases SET tags = {1} WHERE name = 'a' AND slot = 1 IF owner = 'x'"))
                .containsExactly("true");
        database.advanceSeconds(89);
        assertThat(session.run("SELECT slot, owner FROM leases WHERE name = 'a'"))
                .containsExactly("1, 'x'");
        database.advanceSeconds(1);
        assertThat(session.run("SELECT slot, owner FROM leases WHERE name = 'a'"))
                .containsExactly("1, null");
    }

    @Test
    void gapThatTakesEffectAfterItsEndShortensNoLease() {
        database.appendGap(ClockGaps.Gap.createAnnouncement(1, database.getClusterMicros(), 4_000_000));
        ClockGaps.Gap gap = database.getGaps().createAnnouncedGap(2, database.getClusterMicros());
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 1, 'x') USING TTL 8");
        database.advanceSeconds(5);
        session.run("INSERT INTO leases (name, slot, owner) VALUES ('a', 2, 'x') USING TTL 3");

        database.appendGap(gap);

        database.advanceSeconds(2);
        assertThat(session.run("SELECT slot FROM leases")).containsExactly("1", "2");
        database.advanceSeconds(1);
        assertThat(session.run("SELECT slot FROM leases")).isEmpty();
    }

    @Test
    void readSeesExpiryWhileNoReplicaCanStoreATransaction() {
        session.run("INSERT INTO leases (name, slot) VALUES ('a', 0) USING TTL 10");
        database.advanceSeconds(10);
        database.setCommandFailure(Failure.DISK_FULL);

        assertThat(session.run("SELECT * FROM leases WHERE name = 'a'")).isEmpty();
    }

    @Test
    void cellsAndElementsExpireSeparately() {
        session.run("INSERT INTO leases (name, slot, tags) VALUES ('a', 0, {1})");
        session.run("UPDATE leases USING TTL 5 SET owner = 'x', tags = tags + {2} WHERE name = 'a' AND slot = 0");
        assertThat(session.run("SELECT writetime(owner) FROM leases"))
                .containsExactly(Long.toString(database.getClusterMicros()));
        database.advanceSeconds(5);
        assertThat(session.run("SELECT owner, tags FROM leases")).containsExactly("null, [1]");
    }

    @Test
    void limitCountsOnlyLiveRows() {
        for (int slot = 0; slot < 1000; slot++) {
            session.run("INSERT INTO leases (name, slot) VALUES ('a', %d) USING TTL %d"
                    .formatted(slot, slot < 998 ? 1 : 0));
        }
        database.advanceSeconds(2);
        assertThat(session.run("SELECT slot FROM leases WHERE name = 'a' LIMIT 1"))
                .containsExactly("998");
        assertThat(database.getReadCount()).isLessThan(12);
        assertThat(session.runPaged("SELECT slot FROM leases", 1)).containsExactly("998", "999");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE name = 'a'", "WHERE name = 'a' ORDER BY slot DESC", ""})
    void queryDeletesTheExpiredRowsThatItSkips(String restriction) {
        insertLiveRowAmongExpiredOnes();

        assertThat(session.run("SELECT slot FROM leases " + restriction + " LIMIT 1"))
                .containsExactly("30000");
        assertThat(database.getRowCount()).isLessThan(35_000);
        assertThat(session.run("SELECT slot FROM leases WHERE name = 'a'")).containsExactly("30000");
    }

    @Test
    void firstQueryAfterAnExpirySkipsNoRowsInATransaction() {
        insertLiveRowAmongExpiredOnes();
        database.getCommands().clear();

        assertThat(session.run("SELECT slot FROM leases WHERE name = 'a' LIMIT 1"))
                .containsExactly("30000");
        assertThat(database.getCommands())
                .filteredOn(Command::isReadOnly)
                .flatMap(Command::getReads)
                .isNotEmpty()
                .allMatch(span -> span.end() == null);
    }

    @Test
    void transactionDeletesTheExpiredRowsThatItSkips() {
        insertLiveRowAmongExpiredOnes();

        session.run("BEGIN TRANSACTION LET oldest = (SELECT slot FROM leases WHERE name = 'a' LIMIT 1);"
                + " SELECT oldest.slot; COMMIT TRANSACTION");
        assertThat(database.getRowCount()).isEqualTo(30_001);
    }

    /** Each of those transactions reads its rows again, which makes the query four times slower than its reads. */
    @Test
    void limitDoesNotWaitForADeletionOfEachFetchOfExpiredRows() {
        assertThat(countDeletionsBeforeLastRead("name = 'a'")).isLessThanOrEqualTo(1);
    }

    @Test
    void limitOverSeveralSpansDoesNotWaitForADeletionOfEachFetchOfExpiredRows() {
        assertThat(countDeletionsBeforeLastRead("name IN ('a', 'b')")).isLessThanOrEqualTo(1);
    }

    private int countDeletionsBeforeLastRead(String restriction) {
        insertLiveRowAmongExpiredOnes();
        database.getCommands().clear();
        AtomicInteger commandCountAtLastRead = new AtomicInteger();
        database.setReadListener(
                _ -> commandCountAtLastRead.set(database.getCommands().size()));

        assertThat(session.run("SELECT slot FROM leases WHERE " + restriction + " LIMIT 1"))
                .containsExactly("30000");

        return commandCountAtLastRead.get();
    }

    @Test
    void queryContinuesAfterAFailedFetchOfExpiredRows() {
        insertLiveRowAmongExpiredOnes();
        database.setMaxReadRowCount(20_000);

        assertThat(session.run("SELECT slot FROM leases WHERE name = 'a' LIMIT 1"))
                .containsExactly("30000");
    }

    private void insertLiveRowAmongExpiredOnes() {
        Plan insert = session.prepare("INSERT INTO leases (name, slot) VALUES ('a', ?) USING TTL ?");
        for (int slot = 0; slot <= 60_000; slot++) {
            session.run(insert, Values.ofInt(slot), Values.ofInt(slot == 30_000 ? 0 : 1));
        }
        database.advanceSeconds(2);
    }

    @Test
    void tableDefaultAppliesUnlessOverridden() {
        session.define("CREATE TABLE sessions (id int PRIMARY KEY) WITH default_time_to_live = 5");
        session.run("INSERT INTO sessions (id) VALUES (1)");
        session.run("INSERT INTO sessions (id) VALUES (2) USING TTL 0");
        database.advanceSeconds(6);
        assertThat(session.run("SELECT * FROM sessions")).containsExactly("2");
    }
}
