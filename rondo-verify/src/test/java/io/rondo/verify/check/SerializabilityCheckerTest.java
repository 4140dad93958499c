package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static io.rondo.verify.history.Request.ABSENT;
import static io.rondo.verify.history.Result.APPLIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Model;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SerializabilityCheckerTest {
    private static final Map<String, Long> BOTH_ABSENT = Map.of("x", ABSENT, "y", ABSENT);

    private final HistoryBuilder history = new HistoryBuilder(Model.TRANSACTION);

    @Test
    void acceptsLongSerialHistory() {
        long version = ABSENT;
        for (long time = 0; time < 200_000; time += 2) {
            version = history.addCompareAndSet("x", version, createAttempt(time, time + 1, APPLIED));
        }
        assertThat(history.findViolatedPromises()).isEmpty();
    }

    @Test
    void rejectsPartialTransaction() {
        history.addWrite(BOTH_ABSENT, Map.of("x", 1L, "y", 1L), createAttempt(0, 9, APPLIED));
        history.addRead(1, 2, Map.of("x", 1L, "y", ABSENT));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.SERIALIZABILITY);
    }

    @Test
    void rejectsWriteSkew() {
        history.addWrite(BOTH_ABSENT, Map.of("x", 1L), createAttempt(0, 9, APPLIED));
        history.addWrite(BOTH_ABSENT, Map.of("y", 2L), createAttempt(0, 9, APPLIED));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.SERIALIZABILITY);
    }

    @Test
    void rejectsSerialOrderThatContradictsRealTime() {
        history.addCompareAndSet("x", ABSENT, createAttempt(1, 2, APPLIED));
        long later = history.addCompareAndSet("y", ABSENT, createAttempt(3, 4, APPLIED));
        history.addRead(0, 9, Map.of("x", ABSENT, "y", later));
        assertThat(history.findViolatedPromises()).containsExactly(Promise.SERIALIZABILITY);
    }
}
