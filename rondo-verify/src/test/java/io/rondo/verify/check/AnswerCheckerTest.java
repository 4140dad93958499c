package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.check.HistoryBuilder.createStatus;
import static io.rondo.verify.history.Request.ABSENT;
import static io.rondo.verify.history.Result.ABORTED;
import static io.rondo.verify.history.Result.APPLIED;
import static io.rondo.verify.history.Result.MALFORMED;
import static io.rondo.verify.history.Result.NOT_APPLIED;
import static io.rondo.verify.history.Result.REFUSED;
import static io.rondo.verify.history.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Model;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
    private final HistoryBuilder history = new HistoryBuilder(Model.REGISTER);

    @Test
    void acceptsRefusedResendOfAppliedWrite() {
        history.addPlainWrite(
                "x", createAttempt(0, 1, UNKNOWN), createAttempt(2, 3, REFUSED), createStatus(4, 5, APPLIED));
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsStatusThatChanges() {
        history.addPlainWrite(
                "x", createAttempt(0, 1, UNKNOWN), createStatus(2, 3, ABORTED), createStatus(4, 5, APPLIED));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.FINAL_STATUS);
    }

    @Test
    void rejectsResendThatExecutesAgain() {
        long first = history.addPlainWrite("x", createAttempt(0, 1, APPLIED));
        long second = history.addPlainWrite("x", createAttempt(4, 5, APPLIED));
        history.addCompareAndSet(
                "x",
                ABSENT,
                createAttempt(2, 3, NOT_APPLIED, Map.of("x", first)),
                createAttempt(6, 7, NOT_APPLIED, Map.of("x", second)));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.FINAL_STATUS);
    }

    @Test
    void rejectsAbortedWriteThatIsVisible() {
        long aborted = history.addPlainWrite("x", createAttempt(0, 1, UNKNOWN), createStatus(2, 3, ABORTED));
        history.addRead(4, 5, Map.of("x", aborted));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.FINAL_STATUS);
    }

    @Test
    void rejectsAppliedStatusWhoseWriteIsMissing() {
        history.addPlainWrite("x", createAttempt(0, 1, UNKNOWN), createStatus(2, 3, APPLIED));
        history.addRead(4, 5, Map.of("x", ABSENT));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsAppliedStatusAfterOnlyDefiniteErrors() {
        history.addPlainWrite("x", createAttempt(0, 1, REFUSED), createStatus(2, 3, APPLIED));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.DEFINITE_ERRORS);
    }

    @Test
    void rejectsRequestIdThatIsNeverResolved() {
        history.addPlainWrite("x", createAttempt(0, 1, UNKNOWN), createStatus(2, 3, UNKNOWN));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.RECOVERY);
    }

    @Test
    void rejectsMalformedAnswer() {
        history.addPlainWrite("x", createAttempt(0, 1, MALFORMED));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.VALID_ANSWERS);
    }
}
