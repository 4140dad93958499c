package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.ReadBudget;
import java.time.Duration;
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
