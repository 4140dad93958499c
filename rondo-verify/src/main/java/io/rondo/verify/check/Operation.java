package io.rondo.verify.check;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One execution, as far as all attempts of its request reveal it. If it took effect, it did so at an instant between
 * {@code startMicros} and {@code endMicros}.
 *
 * @param result {@code READ}, {@code APPLIED}, {@code NOT_APPLIED}, {@code ABORTED}, {@code UNKNOWN}, or
 *     {@code REFUSED} for a write whose every attempt got a definite error
 */
record Operation(Request request, Result result, long startMicros, long endMicros, Map<String, Long> observed) {
    static final long NEVER = Long.MAX_VALUE;

    /** One operation for a write, and one for each answered attempt of a read. */
    static Stream<Operation> listOperations(Request request) {
        if (!request.isRead()) {
            return Stream.of(resolveWrite(request));
        }
        return request.attempts().stream()
                .filter(attempt -> attempt.result() == Result.READ)
                .map(attempt -> new Operation(
                        request, Result.READ, attempt.startMicros(), attempt.endMicros(), attempt.observed()));
    }

    private static Operation resolveWrite(Request request) {
        List<Attempt> answers = request.attempts().stream()
                .filter(attempt -> attempt.result().isFinal())
                .toList();
        long startMicros = request.attempts().stream()
                .filter(Attempt::mayHaveExecuted)
                .mapToLong(Attempt::startMicros)
                .min()
                .orElse(NEVER);
        if (startMicros == NEVER) {
            return new Operation(request, Result.REFUSED, NEVER, NEVER, Map.of());
        }
        if (answers.isEmpty()) {
            return new Operation(request, Result.UNKNOWN, startMicros, NEVER, Map.of());
        }
        long endMicros = answers.stream().mapToLong(Attempt::endMicros).min().orElseThrow();
        Map<String, Long> observed = answers.stream()
                .map(Attempt::observed)
                .filter(values -> !values.isEmpty())
                .findFirst()
                .orElse(Map.of());
        return new Operation(request, answers.getFirst().result(), startMicros, endMicros, observed);
    }

    long getId() {
        return request.id();
    }

    boolean mayHaveApplied() {
        return result == Result.APPLIED || result == Result.UNKNOWN;
    }

    /** Reports that {@code reader} saw the value of this write, although the write was answered as not applied. */
    void reportVisible(Operation reader, String key, Findings findings) {
        Promise promise = result == Result.REFUSED
                ? Promise.DEFINITE_ERRORS
                : request.requestId() == null ? Promise.LINEARIZABILITY : Promise.FINAL_STATUS;
        findings.addViolation(promise, "key " + key + " holds the value of a write that was " + result, this, reader);
    }
}
