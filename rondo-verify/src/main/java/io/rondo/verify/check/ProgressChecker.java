package io.rondo.verify.check;

import io.rondo.verify.history.Fault;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;

/** Fails a run that would pass the other checkers because too little happened in it. */
final class ProgressChecker {
    static final int MIN_OPERATION_COUNT = 20;

    private ProgressChecker() {}

    static void checkRun(History history, Findings findings) {
        findings.countChecked(Promise.PROGRESS, 1);
        if (!history.external() && history.faults().isEmpty()) {
            findings.addViolation(Promise.PROGRESS, "no fault was injected");
        }
        if (history.requests().stream().noneMatch(request -> request.phase() == Request.Phase.FINAL)) {
            findings.addViolation(Promise.PROGRESS, "there is no final read");
        }
    }

    /** Only operations that started after the first fault count. */
    static void checkModel(History history, Model model, List<Operation> operations, Findings findings) {
        long firstFaultMicros =
                history.faults().stream().mapToLong(Fault::injectedMicros).min().orElse(0);
        for (Result result : List.of(Result.READ, Result.APPLIED)) {
            long count = operations.stream()
                    .filter(operation -> operation.request().phase() == Request.Phase.LOAD
                            && operation.result() == result
                            && operation.startMicros() >= firstFaultMicros)
                    .count();
            if (count < MIN_OPERATION_COUNT) {
                findings.addViolation(
                        Promise.PROGRESS,
                        "%d %s operations are %s under faults, expected at least %d"
                                .formatted(count, model, result, MIN_OPERATION_COUNT));
            }
        }
    }
}
