package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulerTest {

    private final ManualClock clock = new ManualClock(0);
    private final Scheduler scheduler = new Scheduler(clock);
    private final List<Long> firedDeadlines = new ArrayList<>();

    @Test
    void oldAndNewTimersFireInDeadlineOrder() {
        scheduleAt(30);
        scheduleAt(10);
        advanceTo(10);
        scheduleAt(40);
        scheduleAt(20);
        assertThat(scheduler.getNextDeadlineMicros()).isEqualTo(20);

        advanceTo(39);

        assertThat(firedDeadlines).containsExactly(10L, 20L, 30L);
        assertThat(scheduler.getNextDeadlineMicros()).isEqualTo(40);
    }

    @Test
    void cancelledTimersDoNotFire() {
        scheduleAt(10).cancel();
        Scheduler.Timer later = scheduleAt(20);
        advanceTo(10);
        later.cancel();

        advanceTo(20);

        assertThat(firedDeadlines).isEmpty();
        assertThat(scheduler.getNextDeadlineMicros()).isEqualTo(Long.MAX_VALUE);
    }

    private Scheduler.Timer scheduleAt(long deadlineMicros) {
        return scheduler.schedule(deadlineMicros - clock.nowMicros, () -> firedDeadlines.add(deadlineMicros));
    }

    private void advanceTo(long nowMicros) {
        clock.nowMicros = nowMicros;
        scheduler.runDueTasks();
    }
}
