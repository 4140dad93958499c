package io.rondo.verify.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs every checker. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static Report checkHistory(History history) {
        Findings findings = new Findings();
        Map<Model, List<Request>> requestsByModel =
                history.requests().stream().collect(groupingBy(Request::model, TreeMap::new, toList()));
        requestsByModel.forEach((model, requests) -> {
            List<Operation> operations =
                    requests.stream().flatMap(Operation::listOperations).toList();
            checkData(history, model, operations, findings);
            ProgressChecker.checkModel(history, model, operations, findings);
        });
        history.requests().forEach(request -> AnswerChecker.checkAnswers(request, findings));
        ProgressChecker.checkRun(history, findings);

        AvailabilityChecker availability = new AvailabilityChecker(history, findings);
        if (!history.external()) {
            availability.checkRequests();
            findings.countChecked(Promise.OPERATION, history.faults().size());
        }
        history.incidents().forEach(incident -> findings.addViolation(Promise.OPERATION, incident));

        Map<Result, Long> attemptCounts = history.requests().stream()
                .flatMap(request -> request.attempts().stream())
                .collect(groupingBy(Attempt::result, TreeMap::new, counting()));
        return new Report(
                history.scenario(),
                history.seed(),
                history.faults().size(),
                history.requests().size(),
                attemptCounts,
                availability.getUnservedCount(),
                findings.getCheckedCounts(),
                findings.getViolationCounts(),
                findings.getExamples());
    }

    private static void checkData(History history, Model model, List<Operation> operations, Findings findings) {
        switch (model) {
            case REGISTER -> RegisterChecker.checkRegisters(operations, findings);
            case DELETION -> DeletionChecker.checkRows(operations, findings);
            case EXPIRY -> {
                DeletionChecker.checkRows(operations, findings);
                ExpiryChecker.checkLifetimes(history, operations, findings);
            }
            case TRANSACTION -> SerializabilityChecker.checkTransactions(operations, findings);
            case BALANCE -> BalanceChecker.checkBalances(operations, findings);
        }
    }
}
