package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.check.HistoryBuilder.createStatus;
import static io.rondo.verify.history.Result.ABORTED;
import static io.rondo.verify.history.Result.APPLIED;
import static io.rondo.verify.history.Result.NOT_APPLIED;
import static io.rondo.verify.history.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Model;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BalanceCheckerTest {
    private final HistoryBuilder history = new HistoryBuilder(Model.BALANCE);

    @BeforeEach
    void fillWallet() {
        history.addWrite(Map.of(), Map.of("coins@a", 10L), createAttempt(0, 1, APPLIED));
    }

    @Test
    void acceptsEitherSideOfConcurrentTransfer() {
        addTransfer(3, createAttempt(2, 9, APPLIED));
        addSnapshot(3, 10, 0);
        addSnapshot(5, 7, 3);
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsPartialTransfer() {
        addTransfer(3, createAttempt(2, 9, APPLIED));
        addSnapshot(3, 7, 0);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.CONSERVATION);
    }

    @Test
    void rejectsResentTransferThatAppliesTwice() {
        addTransfer(3, createAttempt(2, 3, UNKNOWN), createAttempt(4, 5, APPLIED));
        addSnapshot(6, 4, 6);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void rejectsLostTransfer() {
        addTransfer(3, createAttempt(2, 3, UNKNOWN), createStatus(4, 5, APPLIED));
        addSnapshot(6, 10, 0);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void rejectsAbortedTransferThatApplies() {
        addTransfer(3, createAttempt(2, 3, UNKNOWN), createStatus(4, 5, ABORTED));
        addSnapshot(6, 7, 3);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void rejectsOverdraft() {
        addTransfer(11, createAttempt(2, 3, APPLIED));
        addSnapshot(4, -1, 11);
        assertThat(history.findViolatedPromises()).containsExactly(Promise.CONSERVATION);
    }

    @Test
    void rejectsFailedConditionOnlyIfTheAmountWasSufficient() {
        addTransfer(11, createAttempt(2, 3, NOT_APPLIED));
        assertThat(history.findViolatedPromises()).isEmpty();
        addTransfer(10, createAttempt(4, 5, NOT_APPLIED));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    private void addTransfer(long amount, Attempt... attempts) {
        history.addWrite(Map.of(), Map.of("coins@a", -amount, "coins@b", amount), attempts);
    }

    private void addSnapshot(long start, long sourceAmount, long targetAmount) {
        history.addSnapshot(
                start, start + 1, Map.of("coins", 10L), Map.of("coins@a", sourceAmount, "coins@b", targetAmount));
    }
}
