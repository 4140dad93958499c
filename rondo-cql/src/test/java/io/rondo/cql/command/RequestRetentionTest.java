package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.horizon.InheritedLoss;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.ring.Ranges;
import io.rondo.testing.KnownBug;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Request IDs when the client's clock, the date and the commit timestamps disagree. */
final class RequestRetentionTest {
    private static final String DEPOSIT = "UPDATE wallets SET coins += 100 WHERE player = 1";
    private static final long DAY_SECONDS = 86_400;
    private static final long YEAR_SECONDS = 365 * DAY_SECONDS;

    private final TestSession session = new TestSession("CREATE TABLE wallets (player int PRIMARY KEY, coins int)");
    private final CheckedDatabase database = session.getDatabase();

    @BeforeEach
    void insertWallet() {
        session.run("INSERT INTO wallets (player, coins) VALUES (1, 0)");
    }

    @ParameterizedTest
    @ValueSource(longs = {-YEAR_SECONDS, YEAR_SECONDS})
    void newIdAppliesOnceWhenClusterTimeDiffersFromTheDate(long offsetSeconds) {
        database.setCalendarOffsetSeconds(offsetSeconds);
        UUID id = session.createRequestId();
        session.runWithPayload(DEPOSIT, id);
        session.sweep();
        session.runWithPayload(DEPOSIT, id);

        assertThat(getCoins()).isEqualTo("100");
        assertThat(getStatus(id)).isEqualTo("'APPLIED'");
        assertThat(getStatus(session.createRequestId())).isEqualTo("'ABORTED'");
    }

    @Test
    void unexpectedlyLateTimestampRepeatsTheCommandWithTheHorizon() {
        database.setTimestampLeadSeconds(YEAR_SECONDS);
        database.getCommands().clear();
        session.runWithPayload(DEPOSIT, session.createRequestId());

        assertThat(database.getCommands())
                .extracting(command -> command.getTokens().length)
                .containsExactly(1, 2);
        assertThat(getCoins()).isEqualTo("100");
    }

    @Test
    void oldIdIsRefusedOnlyOnceItsOutcomeIsDeleted() {
        UUID id = session.createRequestId();
        session.runWithPayload(DEPOSIT, id);
        database.advanceSeconds(2 * DAY_SECONDS);
        session.runWithPayload(DEPOSIT, id);
        session.sweep();

        assertIsUnknown(id);
        assertThat(getCoins()).isEqualTo("100");
    }

    /** An expired outcome can put the input above its limit at the replicas that still store it. */
    @Test
    void oversizedInputHasTheResultOfARemovedOutcome() {
        UUID id = session.createRequestId();
        session.runWithPayload(DEPOSIT, id);
        database.advanceSeconds(2 * DAY_SECONDS);
        session.sweep();
        database.setInputOversized(true);

        assertThatThrownBy(() -> session.runWithPayload(DEPOSIT, id)).hasMessageContaining("retention");
    }

    @Test
    void oversizedInputOfANewIdIsReportedWhenClusterTimeIsAheadOfTheDate() {
        database.setCalendarOffsetSeconds(-YEAR_SECONDS);
        database.setInputOversized(true);

        assertThatThrownBy(() -> session.runWithPayload(DEPOSIT, session.createRequestId()))
                .hasMessageContaining("stored size");
    }

    @Test
    void deletedIdsOfFastClocksDoNotCoverThoseAfterTheCorrection() {
        session.runWithPayload(DEPOSIT, session.createRequestId());
        database.advanceSeconds(YEAR_SECONDS);
        UUID fastId = session.createRequestId();
        session.runWithPayload(DEPOSIT, fastId);
        database.advanceSeconds(2 * DAY_SECONDS);
        session.sweep();
        database.setCalendarOffsetSeconds(-YEAR_SECONDS);

        session.runWithPayload(DEPOSIT, session.createRequestId());
        assertIsUnknown(fastId);
        assertThat(getCoins()).isEqualTo("300");
    }

    @Test
    void newIdAppliesOnADateThatFastClocksOnceShowed() {
        database.advanceSeconds(YEAR_SECONDS);
        for (int index = 0; index < 4 * 24; index++) {
            session.runWithPayload(DEPOSIT, session.createRequestId());
            database.advanceSeconds(DAY_SECONDS / 24);
        }
        session.sweep();
        database.setCalendarOffsetSeconds(-YEAR_SECONDS);
        database.advanceSeconds(YEAR_SECONDS - 5 * DAY_SECONDS);
        session.runWithPayload(DEPOSIT, createIdOfCurrentDate());
        database.advanceSeconds(2 * DAY_SECONDS + 1);

        KnownBug.expectFailure(
                "K25",
                () -> assertThat(String.valueOf(
                                catchThrowable(() -> session.runWithPayload(DEPOSIT, createIdOfCurrentDate()))))
                        .doesNotContain("outcome is unknown"));
    }

    @Test
    void inheritedLossMakesAbsentOutcomesUnknownOnItsTokens() {
        UUID keptId = session.createRequestId();
        session.runWithPayload(DEPOSIT, keptId);
        UUID lostId = session.createRequestId();
        UUID unaffectedId = session.createRequestId();
        Ranges ranges = new Ranges(2);
        int range = ranges.getRange(Murmur3Partitioner.getToken(Values.ofInt(1)));
        database.advanceSeconds(10);

        inheritLoss(ranges, 1 - range);
        assertThat(getStatus(unaffectedId)).isEqualTo("'ABORTED'");

        inheritLoss(ranges, range);
        assertThatThrownBy(() -> session.runWithPayload(DEPOSIT, lostId)).hasMessageContaining("outcome is unknown");
        assertThatThrownBy(() -> getStatus(lostId)).hasMessageContaining("outcome is unknown");
        assertThat(getStatus(keptId)).isEqualTo("'APPLIED'");
        session.runWithPayload(DEPOSIT, session.createRequestId());
        assertThat(getCoins()).isEqualTo("200");
    }

    private void inheritLoss(Ranges ranges, int lostRange) {
        InheritedLoss loss = new InheritedLoss(
                database.getCalendarMicros(), 0, ranges, BitSet.valueOf(new long[] {1L << lostRange}));
        InheritedHorizon horizon =
                InheritedHorizon.NONE.withLosses(List.of(loss)).toRestored(Horizon.EMPTY, 0);
        SchemaCodec codec = new SchemaCodec();
        session.setInheritedHorizon(codec.decode(codec.encode(Schema.EMPTY.toRestored(horizon, false)))
                .inheritedHorizon());
    }

    @Test
    void restoredHorizonRefusesRecentIdWithoutOutcome() {
        UUID keptId = session.createRequestId();
        UUID deletedId = session.createRequestId();
        session.runWithPayload(DEPOSIT, keptId);
        Horizon deleted = Horizon.ofInterval(0, database.getCalendarMicros() / 1000);
        session.setInheritedHorizon(InheritedHorizon.NONE.toRestored(deleted, 0));
        database.advanceSeconds(1);

        session.runWithPayload(DEPOSIT, keptId);
        assertIsUnknown(deletedId);
        session.runWithPayload(DEPOSIT, session.createRequestId());
        assertThat(getCoins()).isEqualTo("200");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idFromBeforeTheUpgradeIsRefusedByItsAge(boolean isRebased) {
        UUID id = session.createRequestId();
        session.runWithPayload(DEPOSIT, id);
        database.setTimestampLeadSeconds(YEAR_SECONDS);
        long token = Murmur3Partitioner.getToken(Values.ofInt(1));
        database.execute(new UnrecordedReclaimCommand(token, List.of(), new int[0], true));
        assertThat(database.getRowCount()).isOne();
        session.setInheritedHorizon(session.getSchema()
                .withUpgradeCompleted(database.getLatestMicros())
                .inheritedHorizon());
        if (isRebased) {
            database.rebaseTimestamps();
        }
        database.advanceSeconds(1);

        assertIsUnknown(id);
        session.runWithPayload(DEPOSIT, session.createRequestId());
        assertThat(getCoins()).isEqualTo("200");
    }

    @Test
    void idOfFastClientIsNeverAbortedAfterDataLoss() {
        database.setCalendarOffsetSeconds(600);
        List<UUID> lostIds = Stream.generate(session::createRequestId).limit(3).toList();
        database.setCalendarOffsetSeconds(0);
        database.setLossMicros(database.getClusterMicros());

        for (UUID lostId : lostIds) {
            assertIsUnknown(lostId);
            database.advanceSeconds(600);
        }
        session.runWithPayload(DEPOSIT, session.createRequestId());
        database.advanceSeconds(DAY_SECONDS);
        assertThat(getStatus(session.createRequestId())).isEqualTo("'ABORTED'");
        assertThat(getCoins()).isEqualTo("100");
    }

    @Test
    void newIdAppliesAfterDataLossThatAFastClockDated() {
        database.setLossMicros(database.getClusterMicros() + YEAR_SECONDS * 1_000_000);
        session.runWithPayload(DEPOSIT, session.createRequestId());

        assertThat(getCoins()).isEqualTo("100");
    }

    private UUID createIdOfCurrentDate() {
        return new UUID(((database.getCalendarMicros() / 1000) << 16) | 0x7000, Long.MIN_VALUE);
    }

    private void assertIsUnknown(UUID id) {
        assertThatThrownBy(() -> getStatus(id)).hasMessageContaining("outcome is unknown");
        assertThatThrownBy(() -> session.runWithPayload(DEPOSIT, id)).hasMessageContaining("outcome is unknown");
    }

    private String getStatus(UUID id) {
        return session.run("SELECT transaction_status(?) FROM wallets WHERE player = 1", Values.ofUuid(id))
                .getFirst();
    }

    private String getCoins() {
        return session.run("SELECT coins FROM wallets WHERE player = 1").getFirst();
    }
}
