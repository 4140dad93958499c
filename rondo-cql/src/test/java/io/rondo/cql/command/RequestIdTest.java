package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RequestIdTest {
    private static final String DEBIT = "UPDATE wallets SET coins = coins - 10 WHERE player = 1 IF coins >= 10";
    private static final long DAY_SECONDS = 86_400;

    private final TestSession session = new TestSession(
            "CREATE TABLE wallets (player int PRIMARY KEY, coins int, changed timeuuid)",
            "CREATE TABLE scores (player int PRIMARY KEY, coins int)");
    private final UUID id = session.createRequestId();

    @BeforeEach
    void insertWallet() {
        session.run("INSERT INTO wallets (player, coins) VALUES (1, 15)");
    }

    @Test
    void retryReturnsFirstResultAndAppliesOnce() {
        assertThat(session.runWithPayload(DEBIT, id)).containsExactly("true");
        assertThat(session.runWithPayload(DEBIT, id)).containsExactly("true");
        UUID secondId = session.createRequestId();
        assertThat(session.runWithPayload(DEBIT, secondId)).containsExactly("false, 5");
        session.run("UPDATE wallets SET coins = 50 WHERE player = 1");
        assertThat(session.runWithPayload(DEBIT, secondId)).containsExactly("false, 5");
        assertThat(getCoins()).isEqualTo("50");
        assertThat(getStatus(id, 1)).isEqualTo("'APPLIED'");
        assertThat(getStatus(secondId, 1)).isEqualTo("'NOT_APPLIED'");
    }

    @Test
    void largeResultIsStoredOnceAndStillRepeated() {
        session.define("CREATE TABLE notes (player int PRIMARY KEY, body blob)");
        int partitionCount = 50;
        byte[] body = new byte[1000];
        StringBuilder batch = new StringBuilder("BEGIN BATCH ");
        for (int player = 0; player < partitionCount; player++) {
            session.run("INSERT INTO notes (player, body) VALUES (?, ?)", Values.ofInt(player), body);
            batch.append("INSERT INTO notes (player) VALUES (%d) IF NOT EXISTS; ".formatted(player));
        }
        batch.append("APPLY BATCH");

        List<String> result = session.runWithPayload(batch.toString(), id);

        assertThat(session.getDatabase().countValueBytes()).isLessThan(3L * partitionCount * body.length);
        session.run("DELETE FROM notes WHERE player = 7");
        assertThat(session.runWithPayload(batch.toString(), id))
                .hasSize(partitionCount)
                .isEqualTo(result);
        assertThat(getStatus(id, partitionCount - 1)).isEqualTo("'NOT_APPLIED'");
    }

    @Test
    void retryMatchesAlthoughFunctionsAndSchemaChange() {
        String update = "UPDATE wallets USING REQUEST_ID ? SET coins += 1, changed = now() WHERE player = 1";
        session.run(update, Values.ofUuid(id));
        session.define("ALTER TABLE wallets ADD note text");
        session.run(update, Values.ofUuid(id));
        assertThat(getCoins()).isEqualTo("16");
    }

    @Test
    void reuseForAnotherRequestIsRefused() {
        String update = "UPDATE wallets USING REQUEST_ID ? SET coins = ? WHERE player = 1";
        session.run(update, Values.ofUuid(id), Values.ofInt(1));
        session.assertInvalid(update, "different", Values.ofUuid(id), Values.ofInt(2));
        session.assertInvalid(update + " IF EXISTS", "different", Values.ofUuid(id), Values.ofInt(1));
        assertThat(getCoins()).isEqualTo("1");
    }

    @Test
    void reuseIsRefusedIfAnyPartitionKeyIsShared() {
        String template =
                "BEGIN BATCH UPDATE wallets SET coins = 1 WHERE player = %d; UPDATE wallets SET coins = 1 WHERE player = %d; APPLY BATCH";

        session.runWithPayload(template.formatted(2, 3), id);

        for (String reuse : List.of(
                template.formatted(1, 2),
                template.formatted(3, 1),
                template.formatted(3, 2),
                "UPDATE wallets SET coins = 1 WHERE player = 2",
                "UPDATE wallets SET coins = 1 WHERE player IN (1, 2, 3)",
                "UPDATE scores SET coins = 1 WHERE player = 3",
                "BEGIN TRANSACTION UPDATE wallets SET coins = 1 WHERE player = 3; COMMIT TRANSACTION")) {
            assertThatThrownBy(() -> session.runWithPayload(reuse, id))
                    .as(reuse)
                    .hasMessageContaining("different statement");
        }
        assertThat(getCoins()).isEqualTo("15");

        session.runWithPayload("UPDATE wallets SET coins = 16 WHERE player = 1", id);
        assertThat(getCoins())
                .as("a request on other tokens has another transaction ID")
                .isEqualTo("16");
    }

    @Test
    void statusQueryFencesLateRequestOnEveryToken() {
        String batch =
                "BEGIN BATCH UPDATE wallets SET coins = 0 WHERE player = 1; UPDATE wallets SET coins = 15 WHERE player = 2; APPLY BATCH";
        assertThat(getStatus(id, 2)).isEqualTo("'ABORTED'");
        assertThatThrownBy(() -> session.runWithPayload(batch, id)).hasMessageContaining("ABORTED");
        assertThat(getStatus(id, 1)).isEqualTo("'ABORTED'");
        assertThat(getCoins()).isEqualTo("15");
        UUID appliedId = session.createRequestId();
        session.runWithPayload(batch, appliedId);
        assertThat(List.of(getStatus(appliedId, 1), getStatus(appliedId, 2))).containsOnly("'APPLIED'");
    }

    @Test
    void droppedRequestHasAnUnknownOutcomeAndNeverApplies() {
        runDropped(() -> session.runWithPayload(DEBIT, id));
        assertThatThrownBy(() -> getStatus(id, 1)).hasMessageContaining("outcome is unknown");
        assertThatThrownBy(() -> session.runWithPayload(DEBIT, id)).hasMessageContaining("outcome is unknown");
        assertThat(getCoins()).isEqualTo("15");
    }

    @Test
    void droppedRetryKeepsTheFirstOutcome() {
        session.runWithPayload(DEBIT, id);
        runDropped(() -> session.runWithPayload(DEBIT, id));
        assertThat(getStatus(id, 1)).isEqualTo("'APPLIED'");
    }

    @Test
    void droppedStatusQueryStillFencesTheRequest() {
        runDropped(() -> getStatus(id, 1));
        assertThatThrownBy(() -> session.runWithPayload(DEBIT, id)).hasMessageContaining("ABORTED");
    }

    @Test
    void evaluationErrorIsFinal() {
        String update = "UPDATE wallets SET coins += 1 WHERE player = 2";
        assertThatThrownBy(() -> session.runWithPayload(update, id)).hasMessageContaining("null");
        session.run("UPDATE wallets SET coins = 0 WHERE player = 2");
        assertThatThrownBy(() -> session.runWithPayload(update, id)).hasMessageContaining("null");
        assertThat(getStatus(id, 2)).isEqualTo("'NOT_APPLIED'");
    }

    @Test
    void transactionsTableAnswersByTokenAndUuid() {
        session.runWithPayload(DEBIT, id);
        String transactionId = Murmur3Partitioner.getToken(Values.ofInt(1)) + ":" + id;
        String query = "SELECT id, status FROM system.transactions WHERE id = ?";
        assertThat(session.run(query, Values.ofText(transactionId)))
                .containsExactly("'" + transactionId + "', 'APPLIED'");
        session.assertInvalid(query, "<token>", Values.ofText(id.toString()));
        session.assertInvalid(query, "No partition", Values.ofText(Long.MIN_VALUE + ":" + id));
        session.assertInvalid("SELECT * FROM system.transactions", "partition key");
    }

    @Test
    void afterRetentionOnlyReportedStatusesAreKnown() {
        UUID unreportedId = session.createRequestId();
        UUID abortedId = session.createRequestId();
        session.runWithPayload(DEBIT, id);
        session.runWithPayload(DEBIT, unreportedId);
        List<String> statuses = List.of(getStatus(id, 1), getStatus(abortedId, 1));
        session.getDatabase().advanceSeconds(DAY_SECONDS + 1);
        session.sweep();

        assertThat(session.getDatabase().getRowCount())
                .as("the wallet, two statuses and the horizon of each range")
                .isEqualTo(3 + CheckedDatabase.RANGES.dataRangeCount());
        assertThat(List.of(getStatus(id, 1), getStatus(abortedId, 1)))
                .isEqualTo(statuses)
                .containsExactly("'APPLIED'", "'ABORTED'");
        assertThatThrownBy(() -> getStatus(unreportedId, 1)).hasMessageContaining("retention");
        for (UUID expiredId : List.of(id, unreportedId, abortedId)) {
            assertThatThrownBy(() -> session.runWithPayload(DEBIT, expiredId)).hasMessageContaining("retention");
        }
    }

    @Test
    void refusesIdsThatCannotGuaranteeSingleApplication() {
        UUID futureId = new UUID(id.getMostSignificantBits() + ((2 * DAY_SECONDS * 1000) << 16), 0);
        assertThatThrownBy(() -> session.runWithPayload(DEBIT, futureId)).hasMessageContaining("ahead");
        assertThatThrownBy(() -> session.runWithPayload(DEBIT, UUID.randomUUID()))
                .hasMessageContaining("time-based");
        assertThatThrownBy(
                        () -> session.runWithPayload("DELETE FROM wallets USING REQUEST_ID now() WHERE player = 1", id))
                .hasMessageContaining("two different");
        session.define("CREATE TABLE events (id uuid PRIMARY KEY)");
        session.assertInvalid("INSERT INTO events (id) VALUES (uuid()) USING REQUEST_ID now()", "partition key");
        assertThat(getCoins()).isEqualTo("15");
    }

    private String getStatus(UUID requestId, int player) {
        return session.run(
                        "SELECT transaction_status(?) FROM wallets WHERE player = ?",
                        Values.ofUuid(requestId),
                        Values.ofInt(player))
                .getFirst();
    }

    private void runDropped(Runnable request) {
        session.getDatabase().dropNextCommand();
        assertThatThrownBy(request::run).isInstanceOf(CqlException.class);
    }

    private String getCoins() {
        return session.run("SELECT coins FROM wallets WHERE player = 1").getFirst();
    }
}
