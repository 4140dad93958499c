package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.history.Request.ABSENT;
import static io.rondo.verify.history.Result.APPLIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Fault;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExpiryCheckerTest {
    private static final long SECOND = 1_000_000;

    private final HistoryBuilder history = new HistoryBuilder(Model.EXPIRY);
    private final long version =
            history.addWrite(Map.of(Request.TTL_KEY, 10L), Map.of("x", 1L), createAttempt(0, SECOND, APPLIED));

    @Test
    void acceptsExpiryAtAnyInstantOfTheInsertPlusTtl() {
        addRead(10, version);
        addRead(11, ABSENT);
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsEarlyExpiry() {
        addRead(9, ABSENT);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXPIRY);
    }

    @Test
    void rejectsRowThatOutlivesItsTtl() {
        addRead(12, version);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXPIRY);
    }

    @Test
    void fullStopExcusesOnlyItsDuration() {
        addRead(30, version);
        assertThat(findViolatedPromises(Fault.Effect.DOWN)).doesNotContain(Promise.EXPIRY);
        assertThat(findViolatedPromises(Fault.Effect.NONE)).contains(Promise.EXPIRY);
        addRead(40, version);
        assertThat(findViolatedPromises(Fault.Effect.DOWN)).contains(Promise.EXPIRY);
    }

    @Test
    void rejectsRefusalOfValidRequestAfterClockFault() {
        history.addPlainWrite("y", createAttempt(30 * SECOND, 31 * SECOND, Result.REJECTED));
        assertThat(findViolatedPromises(Fault.Effect.NONE)).contains(Promise.VALID_ANSWERS);
    }

    private void addRead(long seconds, long observedVersion) {
        history.addRead(seconds * SECOND, seconds * SECOND + 1, Map.of("x", observedVersion));
    }

    /** With a fault of all nodes from 2 s to 22 s. */
    private Set<Promise> findViolatedPromises(Fault.Effect effect) {
        Fault fault = new Fault("test", effect, Set.of(1, 2, 3), 2 * SECOND, 2 * SECOND, 22 * SECOND, 22 * SECOND);
        return HistoryChecker.checkHistory(history.buildHistory(List.of(fault)))
                .violationCounts()
                .keySet();
    }
}
