package io.rondo.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class OverwriteCheckerTest {
    private static final long WRITER = 1;
    private static final Payload PRELOADED = new Payload(2, 0);
    private static final Payload CONCURRENT = new Payload(3, 0);

    private final Violations violations = new Violations();
    private final OverwriteChecker checker =
            new OverwriteChecker(1, WRITER, Set.of(PRELOADED.writerId()), _ -> "the row", violations);

    @Test
    void reportsAValueThatALaterWriteReplaced() {
        Payload first = writeValue();
        writeValue();

        readValue(first);

        assertThat(violations.getExamples()).singleElement().asString().contains("Stale read", "generation 1");
    }

    @Test
    void reportsAValueOfAFinishedWriterOnlyAfterAWrite() {
        readValue(PRELOADED);
        writeValue();
        readValue(CONCURRENT);
        assertThat(violations.getCount()).isZero();

        readValue(PRELOADED);
        assertThat(violations.getCount()).isOne();
    }

    @Test
    void reportsAReadThatGoesBackWhileAWriteIsInFlight() {
        Payload first = writeValue();
        readValue(checker.beginWrite(0));

        readValue(first);

        assertThat(violations.getCount()).isOne();
    }

    @Test
    void reportsAValueThatWasNeverWritten() {
        readValue(new Payload(WRITER, 1));

        assertThat(violations.getExamples()).singleElement().asString().contains("has not been written");
    }

    @Test
    void keepsCheckingAfterAWriteWithAnUnknownOutcome() {
        checker.failWrite(0, checker.beginWrite(0), true);
        writeValue();
        Payload replaced = writeValue();
        writeValue();

        readValue(replaced);

        assertThat(violations.getCount()).isOne();
    }

    /** Each request starts, takes effect and ends at random times; an unanswered write takes effect after its end. */
    @Test
    void acceptsEveryHistoryOfALinearizableRegister() {
        Random random = new Random(1);
        Payload[] register = {PRELOADED};
        List<Runnable> steps = new ArrayList<>();
        IntConsumer startRequest = kind -> {
            if (kind < 5) {
                int floor = checker.getFloor(0);
                steps.add(() -> {
                    Payload value = register[0];
                    steps.add(() -> checker.checkRead(0, floor, value));
                });
            } else if (kind == 5) {
                steps.add(() -> register[0] = CONCURRENT);
            } else {
                Payload payload = checker.beginWrite(0);
                steps.add(() -> {
                    switch (kind) {
                        case 6 -> checker.failWrite(0, payload, false);
                        case 7 -> {
                            checker.failWrite(0, payload, true);
                            steps.add(() -> register[0] = payload);
                        }
                        default -> {
                            register[0] = payload;
                            steps.add(() -> checker.acknowledgeWrite(0));
                        }
                    }
                });
            }
        };
        for (int step = 0; step < 500_000; step++) {
            if (random.nextInt(8) >= steps.size() * 2 || steps.isEmpty()) {
                startRequest.accept(random.nextInt(12));
            } else {
                steps.remove(random.nextInt(steps.size())).run();
            }
        }

        assertThat(violations.getExamples()).isEmpty();
        assertThat(checker.getFloor(0)).isGreaterThan(10_000);
    }

    private Payload writeValue() {
        Payload payload = checker.beginWrite(0);
        checker.acknowledgeWrite(0);
        return payload;
    }

    private void readValue(Payload payload) {
        checker.checkRead(0, checker.getFloor(0), payload);
    }
}
