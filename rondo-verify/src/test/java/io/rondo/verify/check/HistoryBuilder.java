package io.rondo.verify.check;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Fault;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Builds small histories. Request IDs count from 1, times are in microseconds. */
final class HistoryBuilder {
    private final Model model;
    private final List<Request> requests = new ArrayList<>();

    HistoryBuilder(Model model) {
        this.model = model;
    }

    static Attempt createAttempt(long start, long end, Result result) {
        return createAttempt(start, end, result, Map.of());
    }

    static Attempt createAttempt(long start, long end, Result result, Map<String, Long> observed) {
        return new Attempt(Attempt.Type.DRIVER, 1, start, end, result, observed, "");
    }

    static Attempt createStatus(long start, long end, Result result) {
        return new Attempt(Attempt.Type.STATUS, 1, start, end, result, Map.of(), "");
    }

    long getNextId() {
        return requests.size() + 1L;
    }

    /** Adds a write, which has a request ID if it has several attempts, and returns its version. */
    long addWrite(Map<String, Long> expected, Map<String, Long> written, Attempt... attempts) {
        long id = getNextId();
        UUID requestId = attempts.length > 1 ? new UUID(0, id) : null;
        requests.add(new Request(
                id, model, Request.Phase.LOAD, "test", requestId, List.of(1L), expected, written, List.of(attempts)));
        return id;
    }

    long addPlainWrite(String key, Attempt... attempts) {
        return addWrite(Map.of(), Map.of(key, getNextId()), attempts);
    }

    long addCompareAndSet(String key, long expected, Attempt... attempts) {
        return addWrite(Map.of(key, expected), Map.of(key, getNextId()), attempts);
    }

    void addRead(long start, long end, Map<String, Long> observed) {
        addSnapshot(start, end, Map.of(), observed);
    }

    void addSnapshot(long start, long end, Map<String, Long> totals, Map<String, Long> observed) {
        addWrite(totals, Map.of(), createAttempt(start, end, Result.READ, observed));
    }

    History buildHistory(List<Fault> faults) {
        return new History("test", 1, false, Map.of(), Map.of(), faults, List.of(), requests);
    }

    /** The violated promises, without those that a history of a few requests and no faults cannot keep. */
    Set<Promise> findViolatedPromises() {
        Set<Promise> promises = new HashSet<>(HistoryChecker.checkHistory(buildHistory(List.of()))
                .violationCounts()
                .keySet());
        promises.removeAll(Set.of(Promise.PROGRESS, Promise.AVAILABILITY));
        return promises;
    }
}
