package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.TaskScheduler;
import io.rondo.cql.plan.ReadBudget;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    private static final TaskScheduler SCHEDULER = TaskScheduler.of(Runnable::run);
    private static final Duration TIMEOUT = Duration.ofDays(1);

    @Test
    void grantsToTheOldestReadFirst() {
        ReadBudget budget = new ReadBudget(100, SCHEDULER);
        ReadBudget.Reservation first = budget.createReservation();
        ReadBudget.Reservation second = budget.createReservation();
        assertThat(first.resize(50, TIMEOUT)).isCompletedWithValue(true);
        assertThat(second.resize(50, TIMEOUT)).isCompletedWithValue(true);
        var thirdGrant = budget.createReservation().resize(1, TIMEOUT);

        var firstGrant = first.resize(1000, TIMEOUT);
        assertThat(firstGrant).isNotDone();
        second.release();
        assertThat(firstGrant).isCompletedWithValue(true);
        assertThat(thirdGrant).isNotDone();
        first.release();
        assertThat(thirdGrant).isCompletedWithValue(true);
    }

    @Test
    void readThatTimesOutBlocksNoOther() {
        ReadBudget budget = new ReadBudget(100, SCHEDULER);
        assertThat(budget.createReservation().resize(60, TIMEOUT).join()).isTrue();
        ReadBudget.Reservation refused = budget.createReservation();

        assertThat(refused.resize(60, Duration.ofMillis(1)).join()).isFalse();
        refused.release();
        assertThat(budget.createReservation().resize(40, TIMEOUT).join()).isTrue();
    }
}
