package io.rondo.verify.check;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;

/** Checks the answers to one request against each other. The data checkers compare them with the rows. */
final class AnswerChecker {
    private AnswerChecker() {}

    static void checkAnswers(Request request, Findings findings) {
        for (Attempt attempt : request.attempts()) {
            findings.countChecked(Promise.VALID_ANSWERS, 1);
            if (attempt.result() == Result.REJECTED || attempt.result() == Result.MALFORMED) {
                findings.addViolation(Promise.VALID_ANSWERS, attempt.error(), List.of(request.id()));
            }
        }
        if (!request.isRead()) {
            checkOneFinalAnswer(request, findings);
            checkDefiniteErrors(request, findings);
        }
        if (request.requestId() != null || request.phase() == Request.Phase.FINAL) {
            findings.countChecked(Promise.RECOVERY, 1);
            Attempt last = request.attempts().getLast();
            // The audit repeats every request ID that met an error, so the last attempt of each must succeed.
            if (!last.result().isFinal()) {
                findings.addViolation(
                        Promise.RECOVERY,
                        "no answer from node %d after all faults ended: %s".formatted(last.node(), last.error()),
                        List.of(request.id()));
            }
        }
    }

    private static void checkOneFinalAnswer(Request request, Findings findings) {
        List<Attempt> answers = request.attempts().stream()
                .filter(attempt -> attempt.result().isFinal())
                .toList();
        if (answers.size() < 2) {
            return;
        }
        findings.countChecked(Promise.FINAL_STATUS, 1);
        List<Result> results = answers.stream().map(Attempt::result).distinct().toList();
        List<?> rows = answers.stream()
                .map(Attempt::observed)
                .filter(observed -> !observed.isEmpty())
                .distinct()
                .toList();
        if (results.size() > 1 || rows.size() > 1) {
            findings.addViolation(
                    Promise.FINAL_STATUS,
                    "one request ID has different answers: " + results + " " + rows,
                    List.of(request.id()));
        }
    }

    /** An answer that proves an execution needs an earlier attempt that did not get a definite error. */
    private static void checkDefiniteErrors(Request request, Findings findings) {
        if (request.attempts().stream()
                .noneMatch(attempt -> attempt.type() != Attempt.Type.STATUS && !attempt.mayHaveExecuted())) {
            return;
        }
        findings.countChecked(Promise.DEFINITE_ERRORS, 1);
        for (Attempt answer : request.attempts()) {
            if ((answer.result() == Result.APPLIED || answer.result() == Result.NOT_APPLIED)
                    && request.attempts().stream()
                            .noneMatch(sent -> sent.mayHaveExecuted() && sent.startMicros() <= answer.endMicros())) {
                findings.addViolation(
                        Promise.DEFINITE_ERRORS,
                        "the status is " + answer.result() + ", but every attempt before it got a definite error",
                        List.of(request.id()));
                return;
            }
        }
    }
}
