package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The near-linear checkers give the verdict of a search over all orders, on random valid and invalid histories. */
class ExhaustiveSearchTest {
    private static final int HISTORY_COUNT = 20_000;
    private static final int TIME_RANGE = 30;

    @Test
    void registerCheckerIsExact() {
        compareVerdicts(random -> createVersionedHistory(Model.REGISTER, List.of("x"), random));
    }

    @Test
    void serializabilityCheckerIsExact() {
        compareVerdicts(random -> createVersionedHistory(Model.TRANSACTION, List.of("x", "y", "z"), random));
    }

    @Test
    void deletionCheckerIsExact() {
        compareVerdicts(ExhaustiveSearchTest::createDeletionHistory);
    }

    private static void compareVerdicts(Function<Random, HistoryBuilder> generator) {
        Random random = new Random(1);
        int validCount = 0;
        for (int index = 0; index < HISTORY_COUNT; index++) {
            HistoryBuilder history = generator.apply(random);
            List<Operation> operations = history.buildHistory(List.of()).requests().stream()
                    .flatMap(Operation::listOperations)
                    .toList();
            boolean valid = hasValidOrder(operations, Map.of());
            assertThat(history.findViolatedPromises().isEmpty())
                    .as("%s", operations)
                    .isEqualTo(valid);
            validCount += valid ? 1 : 0;
        }
        assertThat(validCount).isBetween(HISTORY_COUNT / 20, HISTORY_COUNT - HISTORY_COUNT / 20);
    }

    private static HistoryBuilder createVersionedHistory(Model model, List<String> allKeys, Random random) {
        HistoryBuilder history = new HistoryBuilder(model);
        Map<String, List<Long>> versions = new HashMap<>();
        allKeys.forEach(key -> versions.put(key, new ArrayList<>(List.of(Request.ABSENT))));
        for (int count = 3 + random.nextInt(4); count > 0; count--) {
            long start = random.nextInt(TIME_RANGE);
            long end = start + random.nextInt(TIME_RANGE);
            Map<String, Long> values = new HashMap<>();
            for (int keyCount = 0; keyCount < 2; keyCount++) {
                String key = allKeys.get(random.nextInt(allKeys.size()));
                values.put(
                        key,
                        versions.get(key).get(random.nextInt(versions.get(key).size())));
            }
            if (random.nextBoolean()) {
                history.addRead(start, end, values);
                continue;
            }
            Map<String, Long> written = new HashMap<>();
            for (String key : values.keySet()) {
                if (written.isEmpty() || random.nextBoolean()) {
                    written.put(key, history.getNextId());
                    versions.get(key).add(history.getNextId());
                }
            }
            boolean plain = model == Model.REGISTER && random.nextBoolean();
            history.addWrite(plain ? Map.of() : values, written, createAttempt(start, end, chooseWriteResult(random)));
        }
        return history;
    }

    private static HistoryBuilder createDeletionHistory(Random random) {
        HistoryBuilder history = new HistoryBuilder(Model.DELETION);
        Result insertResult = chooseWriteResult(random);
        long version = history.addPlainWrite("x", createAttempt(5, 10, insertResult));
        if (insertResult == Result.APPLIED && random.nextBoolean()) {
            history.addWrite(Map.of(), Map.of("x", Request.ABSENT), createAttempt(18, 24, chooseWriteResult(random)));
        }
        for (int count = 0; count < 3; count++) {
            long start = random.nextInt(TIME_RANGE);
            history.addRead(
                    start, start + random.nextInt(8), Map.of("x", random.nextBoolean() ? version : Request.ABSENT));
        }
        return history;
    }

    private static Result chooseWriteResult(Random random) {
        return List.of(Result.APPLIED, Result.APPLIED, Result.APPLIED, Result.UNKNOWN, Result.UNKNOWN, Result.REFUSED)
                .get(random.nextInt(6));
    }

    private static boolean hasValidOrder(List<Operation> remaining, Map<String, Long> state) {
        if (remaining.stream().noneMatch(operation -> operation.result().isFinal())) {
            return true;
        }
        for (Operation next : remaining) {
            if (next.result() != Result.REFUSED
                    && remaining.stream().noneMatch(other -> other.endMicros() < next.startMicros())
                    && matchesState(next.request().expected(), state)
                    && matchesState(next.observed(), state)) {
                List<Operation> rest = new ArrayList<>(remaining);
                rest.remove(next);
                Map<String, Long> nextState = new HashMap<>(state);
                nextState.putAll(next.request().written());
                if (hasValidOrder(rest, nextState)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean matchesState(Map<String, Long> values, Map<String, Long> state) {
        return values.entrySet().stream()
                .allMatch(entry -> entry.getValue().equals(state.getOrDefault(entry.getKey(), Request.ABSENT)));
    }
}
