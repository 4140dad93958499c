package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.history.Request.ABSENT;
import static io.rondo.verify.history.Result.APPLIED;
import static io.rondo.verify.history.Result.REFUSED;
import static io.rondo.verify.history.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Model;
import io.rondo.verify.history.Result;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletionCheckerTest {
    private final HistoryBuilder history = new HistoryBuilder(Model.DELETION);
    private final long version = history.addPlainWrite("x", createAttempt(0, 1, APPLIED));

    @Test
    void acceptsTimedOutDeleteThatAppliesLate() {
        addDelete(UNKNOWN);
        history.addRead(4, 5, Map.of("x", version));
        history.addRead(6, 7, Map.of("x", ABSENT));
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsDeletedRowThatReturns() {
        addDelete(APPLIED);
        history.addRead(4, 5, Map.of("x", version));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.DELETION);
    }

    @Test
    void rejectsRowThatReturnsAfterAReadMissedIt() {
        addDelete(UNKNOWN);
        history.addRead(4, 5, Map.of("x", ABSENT));
        history.addRead(6, 7, Map.of("x", version));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.DELETION);
    }

    @Test
    void rejectsRowThatVanishesAfterRefusedDelete() {
        addDelete(REFUSED);
        history.addRead(4, 5, Map.of("x", ABSENT));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.DELETION);
    }

    @Test
    void acceptsRowThatExpiresButRejectsItsReturn() {
        HistoryBuilder leases = new HistoryBuilder(Model.EXPIRY);
        long lease = leases.addPlainWrite("x", createAttempt(0, 1, APPLIED));
        leases.addRead(2, 3, Map.of("x", ABSENT));
        assertThat(leases.findViolatedPromises()).isEmpty();
        leases.addRead(4, 5, Map.of("x", lease));
        assertThat(leases.findViolatedPromises()).containsExactly(Promise.DELETION);
    }

    private void addDelete(Result result) {
        history.addWrite(Map.of(), Map.of("x", ABSENT), createAttempt(2, 3, result));
    }
}
