package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.history.Request.ABSENT;
import static io.rondo.verify.history.Result.APPLIED;
import static io.rondo.verify.history.Result.NOT_APPLIED;
import static io.rondo.verify.history.Result.REFUSED;
import static io.rondo.verify.history.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Model;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegisterCheckerTest {
    private final HistoryBuilder history = new HistoryBuilder(Model.REGISTER);

    @Test
    void acceptsTimedOutWriteThatAppliesLate() {
        long late = history.addPlainWrite("x", createAttempt(0, 1, UNKNOWN));
        long first = history.addPlainWrite("x", createAttempt(2, 3, APPLIED));
        history.addRead(4, 5, Map.of("x", first));
        history.addRead(6, 7, Map.of("x", late));
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsLostAcknowledgedWrite() {
        history.addPlainWrite("x", createAttempt(0, 1, APPLIED));
        history.addRead(2, 3, Map.of("x", ABSENT));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsPlainWriteHiddenByEarlierConditionalWrite() {
        long conditional = history.addCompareAndSet("x", ABSENT, createAttempt(0, 1, APPLIED));
        history.addPlainWrite("x", createAttempt(2, 3, APPLIED));
        history.addRead(4, 5, Map.of("x", conditional));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsWriteThatAppliesTwice() {
        long repeated = history.addPlainWrite("x", createAttempt(0, 1, UNKNOWN));
        history.addCompareAndSet("x", repeated, createAttempt(2, 3, APPLIED));
        history.addRead(4, 5, Map.of("x", repeated));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsStaleValueInFailedCondition() {
        long old = history.addPlainWrite("x", createAttempt(0, 1, APPLIED));
        long current = history.addCompareAndSet("x", old, createAttempt(2, 3, APPLIED));
        history.addCompareAndSet("x", current, createAttempt(4, 5, NOT_APPLIED, Map.of("x", old)));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsTwoWinnersEvenIfOneTimedOut() {
        history.addCompareAndSet("x", ABSENT, createAttempt(0, 9, APPLIED));
        long second = history.addCompareAndSet("x", ABSENT, createAttempt(0, 9, UNKNOWN));
        history.addRead(10, 11, Map.of("x", second));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.ONE_WINNER);
    }

    @Test
    void rejectsVisibleRefusedWrite() {
        history.addRead(2, 3, Map.of("x", history.addPlainWrite("x", createAttempt(0, 1, REFUSED))));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.DEFINITE_ERRORS);
    }

    @Test
    void rejectsVersionOfAnotherRow() {
        history.addRead(2, 3, Map.of("y", history.addPlainWrite("x", createAttempt(0, 1, APPLIED))));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.VALID_ANSWERS);
    }

    @Test
    void rejectsFailureOfConditionThatHeld() {
        history.addCompareAndSet("x", ABSENT, createAttempt(0, 1, NOT_APPLIED, Map.of("x", ABSENT)));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.VALID_ANSWERS);
    }
}
