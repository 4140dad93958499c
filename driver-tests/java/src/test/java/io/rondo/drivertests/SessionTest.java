package io.rondo.drivertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.driver.api.core.type.codec.CodecNotFoundException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.plugin.ExactlyOnceSession;
import io.rondo.plugin.TransactionStatus;
import io.rondo.plugin.UnknownOutcomeException;
import io.rondo.plugin.internal.RequestIds;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reactor.core.publisher.Flux;

class SessionTest extends PluginTestBase {
    private static final String CREDIT = "update wallets SET coins = coins + 1 WHERE player = ?";
    private static final String DEBIT = "UPDATE wallets SET coins -= 7 WHERE player = :player";

    @AutoClose
    private final ExactlyOnceSession session = ExactlyOnceSession.wrap(openProxySession());

    @Test
    void eachFormOfAWriteAppliesOnceAfterATimeout() {
        String player = createWallet("late", 0);
        BoundStatement bound = session.prepare(CREDIT).bind(player);
        int expectedCoins = 0;
        for (Statement<?> statement : List.<Statement<?>>of(
                SimpleStatement.newInstance("\uFEFF /* a\n * b */ -- c\r\n// d\n\t" + CREDIT, player),
                SimpleStatement.newInstance("BEGIN TRANSACTION " + CREDIT + "; COMMIT TRANSACTION", player),
                bound,
                BatchStatement.newInstance(BatchType.LOGGED, bound))) {
            session.execute(statement);
            session.executeAsync(statement).toCompletableFuture().join();
            Flux.from(session.executeReactive(statement)).blockLast();

            expectedCoins += 3;
            assertThat(readCoins(player)).isEqualTo(expectedCoins);
        }
    }

    @Test
    void sharedStatementGetsAnIdForEachExecution() {
        String player = createWallet("late", 0);
        Statement<?> sent = (Statement<?>)
                session.execute(CREDIT, player).getExecutionInfo().getRequest();

        IntStream.range(1, 100)
                .parallel()
                .mapToObj(_ -> session.executeAsync(sent).toCompletableFuture())
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(readCoins(player)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DEBIT + " IF coins >= 7",
                "BEGIN TRANSACTION LET w = (SELECT coins FROM wallets WHERE player = :player); SELECT w.coins; IF w.coins >= 7 THEN "
                        + DEBIT + "; END IF COMMIT TRANSACTION"
            })
    void resendReturnsTheFirstResult(String query) {
        BoundStatement debit = session.prepare(query).bind().setString("player", createWallet("late", 10));

        assertThat(session.execute(debit).wasApplied()).isTrue();
        ResultSet result = session.execute(debit);

        assertThat(result.wasApplied()).isFalse();
        assertThat(result.one().getInt(1)).isEqualTo(3);
    }

    @Test
    void countersGeneratedKeysPagingAndSchemaStatementsWork() {
        session.execute("CREATE TABLE visits (page text PRIMARY KEY, total counter)");
        session.execute("UPDATE visits SET total = total + 1 WHERE page = 'fault:late:'");
        assertThat(session.execute("SELECT total FROM visits").one().getLong(0)).isEqualTo(1);

        session.execute("CREATE TABLE events (id uuid PRIMARY KEY, note text)");
        for (int index = 0; index < 5; index++) {
            session.execute("INSERT INTO events (id, note) VALUES (uuid(), 'fault:late:')");
        }
        assertThat(session.execute(SimpleStatement.newInstance("SELECT id FROM events")
                                .setPageSize(2))
                        .all())
                .hasSize(5);
        session.execute("TRUNCATE events");
        assertThat(session.execute("SELECT id FROM events").all()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM wallets", "/* UPDATE */ DROP TABLE IF EXISTS absent"})
    void otherStatementsAreNotResent(String query) {
        assertThrows(WriteTimeoutException.class, () -> session.execute(query + " -- fault:late:java"));
    }

    @Test
    void driverSendsNoCopyOfAMetadataChangeThatIsMarkedAsIdempotent() {
        Statement<?> drop = SimpleStatement.newInstance("/* fault:closed: */ drop TABLE IF EXISTS absent")
                .setIdempotent(true);

        assertThrows(ClosedConnectionException.class, () -> session.execute(drop));
    }

    @Test
    void applicationKeepsItsRequestIdAndPayload() {
        String player = createWallet("", 0);
        String creditWithClause = CREDIT.replace("SET", "USING REQUEST_ID " + Uuids.timeBased() + " SET");
        Statement<?> creditWithPayload =
                RequestIds.attachId(SimpleStatement.newInstance(CREDIT, player), Uuids.timeBased());
        for (int index = 0; index < 2; index++) {
            session.execute(creditWithClause, player);
            session.execute(creditWithPayload);
        }
        assertThat(readCoins(player)).isEqualTo(2);

        String tracedPlayer = createWallet("payload", 0);
        session.execute(SimpleStatement.newInstance(CREDIT, tracedPlayer)
                .setCustomPayload(Map.of("trace", ByteBuffer.allocate(1))));
        assertThat(readCoins(tracedPlayer)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"silent, APPLIED, 1", "lost, ABORTED, 0"})
    void unknownOutcomeHasATransactionIdAndAStatus(String fault, TransactionStatus expectedStatus, int expectedCoins) {
        String player = createWallet(fault, 0);

        UnknownOutcomeException error = catchUnknownOutcome(SimpleStatement.newInstance(CREDIT, player));

        String transactionId = error.getTransactionId().orElseThrow();
        assertThat(transactionId).endsWith(":" + error.getRequestId());
        assertThat(error).hasMessageContaining(transactionId).hasCauseInstanceOf(WriteTimeoutException.class);
        assertThat(error.getStatus()).isEqualTo(expectedStatus);
        assertThat(session.getStatus(transactionId)).isEqualTo(expectedStatus);
        assertThat(readCoins(player)).isEqualTo(expectedCoins);
    }

    @Test
    void statusIsAvailableAlthoughNoNodeReportedTheTransactionId() {
        UnknownOutcomeException error =
                catchUnknownOutcome(SimpleStatement.newInstance(CREDIT, createWallet("isolated", 0)));

        assertThat(error.getTransactionId()).isEmpty();
        assertThat(error.getStatus()).isEqualTo(TransactionStatus.APPLIED);
    }

    @Test
    void refusalOfTheDriversOwnResendIsAnUnknownOutcome() {
        Statement<?> credit =
                SimpleStatement.newInstance(CREDIT, createWallet("closed", 0)).setIdempotent(true);

        assertThat(catchUnknownOutcome(credit).getStatus()).isEqualTo(TransactionStatus.APPLIED);
    }

    @Test
    void requestIdHasTheTimeOfTheCluster() {
        UnknownOutcomeException error =
                catchUnknownOutcome(SimpleStatement.newInstance(CREDIT, createWallet("lost", 0)));

        long ageMillis = System.currentTimeMillis() - (error.getRequestId().getMostSignificantBits() >>> 16);
        assertThat(Duration.ofMillis(ageMillis)).isCloseTo(Duration.ofHours(1), Duration.ofMinutes(10));
    }

    @Test
    void closingTheSessionEndsTheResends() {
        String player = createWallet("silent", 0);
        CompletableFuture<AsyncResultSet> write = ExactlyOnceSession.wrap(session, Duration.ofHours(1))
                .executeAsync(CREDIT, player)
                .toCompletableFuture();
        while (readCoins(player) == 0) {
            assertThat(write).isNotDone();
        }

        session.close();

        assertThat(write)
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withCauseInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void definiteErrorsAreThoseOfTheDriver() {
        assertThrows(OverloadedException.class, () -> session.execute(CREDIT, createWallet("refused", 0)));
        assertThrows(InvalidQueryException.class, () -> session.execute("DELETE FROM absent WHERE k = 1"));
        assertThrows(CodecNotFoundException.class, () -> session.execute(CREDIT, new Object()));
        assertThatThrownBy(() -> session.execute(CREDIT, createWallet("late", Integer.MAX_VALUE)))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageMatching("(?i).*overflow.*");
    }

    private UnknownOutcomeException catchUnknownOutcome(Statement<?> statement) {
        return assertThrows(
                UnknownOutcomeException.class,
                () -> ExactlyOnceSession.wrap(session, Duration.ofMillis(50)).execute(statement));
    }
}
