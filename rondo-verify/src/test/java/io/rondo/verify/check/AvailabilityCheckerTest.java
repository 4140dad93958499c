package io.rondo.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Fault;
import io.rondo.verify.history.Fault.Effect;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 and 2 fail from second 10 to second 20. Partition 1 is on nodes 1, 2, 3; partition 2 on nodes 1, 5, 6. */
class AvailabilityCheckerTest {
    private static final long SECOND_MICROS = 1_000_000;

    @ParameterizedTest
    @CsvSource({
        // effect, partition, coordinator, second, result, violated promise
        "DOWN,     1, 3, 15, REFUSED,",
        "DOWN,     1, 3, 11, UNKNOWN,",
        "DOWN,     1, 3, 15, UNKNOWN, REFUSAL",
        "DOWN,     1, 3, 11, READ,    REFUSAL",
        "DOWN,     1, 1, 15, UNKNOWN,",
        "DOWN,     2, 3, 15, READ,",
        "DOWN,     2, 3, 15, REFUSED, AVAILABILITY",
        "DOWN,     1, 3, 21, REFUSED,",
        "DOWN,     1, 3, 24, REFUSED, AVAILABILITY",
        "ISOLATED, 1, 1, 15, READ,",
        "ISOLATED, 2, 1, 15, READ,    REFUSAL",
        "ISOLATED, 2, 1, 15, UNKNOWN, REFUSAL",
        "DEGRADED, 1, 3, 15, UNKNOWN,",
        "NONE,     1, 1, 15, UNKNOWN, AVAILABILITY"
    })
    void judgesAttemptByTheFaultsInEffect(
            Effect effect, long partition, int coordinator, long second, Result result, Promise expected) {
        long startMicros = second * SECOND_MICROS;
        Attempt attempt =
                new Attempt(Attempt.Type.DRIVER, coordinator, startMicros, startMicros + 1, result, Map.of(), "");
        Request request = new Request(
                1,
                Model.REGISTER,
                Request.Phase.LOAD,
                "read",
                null,
                List.of(partition),
                Map.of(),
                Map.of(),
                List.of(attempt));
        Fault fault = new Fault(
                "test",
                effect,
                Set.of(1, 2),
                10 * SECOND_MICROS,
                10 * SECOND_MICROS,
                20 * SECOND_MICROS,
                20 * SECOND_MICROS);
        History history = new History(
                "test",
                1,
                false,
                Map.of(1, "z1", 2, "z2", 3, "z3", 4, "z1", 5, "z2", 6, "z3"),
                Map.of(1L, Set.of(1, 2, 3), 2L, Set.of(1, 5, 6)),
                List.of(fault),
                List.of(),
                List.of(request));
        Findings findings = new Findings();

        new AvailabilityChecker(history, findings).checkRequests();

        assertThat(findings.getViolationCounts().keySet()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
    }
}
