package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.ReadBudget;
import io.rondo.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    @Test
    void grantsToTheOldestReadFirst() {
        ReadBudget budget = new ReadBudget(100, Duration.ofDays(1), Runnable::run);
        ReadBudget.Reservation first = budget.createReservation();
        ReadBudget.Reservation second = budget.createReservation();
        assertThat(first.resize(50)).isCompletedWithValue(true);
        assertThat(second.resize(50)).isCompletedWithValue(true);
        var thirdGrant = budget.createReservation().resize(1);

        var firstGrant = first.resize(1000);
        assertThat(firstGrant).isNotDone();
        second.release();
        assertThat(firstGrant).isCompletedWithValue(true);
        assertThat(thirdGrant).isNotDone();
        first.release();
        assertThat(thirdGrant).isCompletedWithValue(true);
    }

    /** Both timeouts run on one timer thread, in the order of their deadlines. */
    @Test
    void queuedReadIsRefusedBeforeTheJavaDriverTimesOut() {
        ReadBudget budget = ReadBudget.createDefault(Runnable::run);
        assertThat(budget.createReservation().tryResize(Long.MAX_VALUE)).isTrue();
        CompletableFuture<String> driverTimeout =
                new CompletableFuture<String>().completeOnTimeout("timeout", 2, TimeUnit.SECONDS);

        Object answer = CompletableFuture.anyOf(
                        driverTimeout, budget.createReservation().resize(1))
                .join();

        KnownBug.expectFailure("K23", () -> assertThat(answer).isEqualTo(false));
    }

    @Test
    void readThatTimesOutBlocksNoOther() {
        ReadBudget budget = new ReadBudget(100, Duration.ofMillis(1), Runnable::run);
        assertThat(budget.createReservation().resize(60).join()).isTrue();
        ReadBudget.Reservation refused = budget.createReservation();

        assertThat(refused.resize(60).join()).isFalse();
        refused.release();
        assertThat(budget.createReservation().resize(40).join()).isTrue();
    }
}
